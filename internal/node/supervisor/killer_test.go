package supervisor

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestOnlyAKillNeitherForMemoryNorByTheNodeIsFromOutside(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const total = 1 << 30
	var kernels, used atomic.Int64
	f.hostMemory = func() (hostMemory, error) {
		return hostMemory{kills: kernels.Load(), totalKiB: total, availableKiB: total - used.Load()}, nil
	}
	f.order(f.version(1, control.Serving, 1))
	signal := func(pid int) { must.Pass(t, syscall.Kill(pid, syscall.SIGKILL)) }
	for crashes, step := range []struct {
		killer  string
		kill    func(pid int)
		outside int
	}{
		{"the kernel", func(pid int) { kernels.Add(1); signal(pid) }, 0},
		{"the node", func(int) { f.change(func() { f.versions[1].slots["main"].process.kill() }) }, 0},
		{"an operator", signal, 1},
		// Once the process has gone, the host has just enough again.
		{"earlyoom", func(pid int) { used.Store(total - total/leastAvailable - 1); signal(pid) }, 1},
	} {
		step.kill(f.await(1, running(1)).PID)
		after := f.await(1, func(p control.ProcessStatus) bool { return p.Crashes > crashes })
		if after.OutsideKills != step.outside {
			t.Fatalf("after a kill by %s there are %d from outside, want %d", step.killer, after.OutsideKills, step.outside)
		}
	}
}

func TestTheKernelCountsItsKills(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a node runs only on Linux")
	}
	if host := must.Get(readHostMemory()); host.availableKiB <= 0 || host.availableKiB > host.totalKiB {
		t.Errorf("the host has %+v", host)
	}
}

func TestModulesThatStartTogetherAreKilledOnceTheyHoldMoreThanAVersionMay(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.change(func() { f.config.Machine.ModuleMemory = hoard/2 - minMemoryHeadroom })
	blue, green := f.version(1, control.Alone, 1), f.version(2, control.Starting, hoarder, spinner)
	f.order(blue, green)
	if measured := f.await(2, running(1)); measured.Crashes > 0 {
		t.Errorf("a module was killed while it was being measured: %+v", measured)
	}
	green.Slots = []control.Slot{{Name: "main", Modules: []int{hoarder, spinner}, Together: true}}
	f.order(blue, green)
	if killed := f.await(2, func(p control.ProcessStatus) bool { return p.Outgrown }); killed.Crashes > 0 || killed.Problem != "" {
		t.Errorf("it counts as a crash: %+v", killed)
	}
	if after := f.await(1, running(1)); after.Crashes > 0 {
		t.Errorf("blue was killed too: %+v", after)
	}
}

func TestAStartingVersionIsKilledWhenTheHostsMemoryRunsOut(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var available atomic.Int64
	available.Store(exhaustedKiB)
	f.hostMemory = func() (hostMemory, error) { return hostMemory{availableKiB: available.Load()}, nil }
	f.order(f.version(1, control.Alone, 1), f.version(2, control.Starting, 1))
	blue := f.await(1, running(1))
	if green := f.await(2, running(1)); green.Crashes > 0 {
		t.Errorf("green was killed while there was room: %+v", green)
	}
	available.Add(-1)
	f.await(2, func(p control.ProcessStatus) bool { return p.Problem == errNoRoom.Error() })
	if after := f.await(1, running(1)); after.PID != blue.PID {
		t.Errorf("blue was killed too: %+v", after)
	}
}
