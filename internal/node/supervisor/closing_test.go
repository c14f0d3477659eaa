package supervisor

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

func TestAVersionIsKilledForItsMemoryOnlyOnceItsTimeToWriteIsOver(t *testing.T) {
	f := newFixture(t)
	f.SetRights(lease.Rights{Until: 1 << 62, Floor: 1})
	large := f.version(1, control.Draining, lingerer)
	large.Slots[0].Heap = f.config.Machine.ModuleMemory + 1
	f.order(large, f.version(2, control.Serving, 1))
	f.await(1, running(1))
	f.order(f.version(2, control.Serving, 1), f.version(3, control.Starting, 1))
	f.mu.Lock()
	closing := f.versions[1]
	if closing.unleased.Err() != nil {
		t.Error("it is hurried while it may write")
	} else {
		closing.grace = 0
	}
	f.mu.Unlock()
	f.SetRights(lease.Rights{Until: 1 << 62, Floor: 2})
	f.await(3, running(1))
}

func TestAProcessThatIsDroppedIsAskedForItsOnlyReplica(t *testing.T) {
	f := newFixture(t)
	f.closeTimeout = time.Hour
	orders := f.version(1, control.Alone, 0, lingerer)
	orders.Release.Program.Modules = []control.Module{{MaxReplicas: 1}}
	f.order(orders)
	defer func(pid int) { must.Pass(t, syscall.Kill(pid, syscall.SIGKILL)) }(f.await(1, running(2)).PID)
	f.mu.Lock()
	p := f.versions[1].slots["main"].process
	f.mu.Unlock()
	for _, want := range [][]int{nil, {0}} {
		p.mu.Lock()
		if !slices.Equal(p.orders.Yield, want) {
			t.Errorf("it is asked for %v, want %v", p.orders.Yield, want)
		}
		p.mu.Unlock()
		orders.Slots = nil
		f.order(orders)
	}
}

func TestAnAttemptHoldsOnlyItsOwnVersion(t *testing.T) {
	with := func(attempting control.Version) *version {
		return &version{slots: map[string]*slot{"main": {process: &process{channel: &channel{told: control.ProcessStatus{Attempting: attempting}}}}}}
	}
	s := &Supervisor{versions: map[control.Version]*version{2: with(0), 3: with(1), 4: with(0)}}
	if !s.Attempting(2) || s.OldestAttempt(2) != 0 || s.OldestAttempt(3) != 1 || s.OldestAttempt(4) != 0 {
		t.Error("an attempt of version 1 holds another than the version that has adopted it")
	}
}
