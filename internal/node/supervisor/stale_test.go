package supervisor

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

func TestADamagedBinaryIsFetchedAgainBeforeARestart(t *testing.T) {
	f := newFixture(t)
	f.order(f.version(1, control.Alone, 1))
	first := f.await(1, running(1))
	path := must.Get(f.config.Blobs.Path(f.hash))
	must.Pass(t, os.Remove(path))
	must.Pass(t, os.WriteFile(path, []byte("damaged"), 0o700))
	must.Pass(t, syscall.Kill(first.PID, syscall.SIGKILL))
	second := f.await(1, func(p control.ProcessStatus) bool { return p.PID != first.PID && len(p.Running) == 1 || p.Crashes > 1 })
	if second.Crashes != 1 {
		t.Errorf("the damaged binary was run: %+v", second)
	}
}

func TestAModuleNeverRunsWithoutItsLabel(t *testing.T) {
	f := newFixture(t)
	f.config.Machine.Labels = []string{"gpu"}
	orders := f.version(1, control.Alone, 0, 1, 2)
	orders.Release.Program.Modules = []control.Module{{}, {Label: "pci"}, {Label: "gpu"}}
	f.order(orders)
	p := f.await(1, func(p control.ProcessStatus) bool { return len(p.Running) > 0 })
	if len(p.Running) != 2 || p.Running[0].Module != 0 || p.Running[1].Module != 2 {
		t.Errorf("it runs %+v", p.Running)
	}
}

func TestAnEvictedVersionMakesWayForAnotherOfItsNumber(t *testing.T) {
	f := newFixture(t)
	f.order(f.version(1, control.Alone, lingerer))
	old := f.await(1, running(1))
	f.Evict(1)
	f.order(f.version(1, control.Alone, 1))
	if f.await(1, running(1)).PID == old.PID {
		t.Fatal("the old process has taken the new orders")
	}
	must.Eventually(t, "the old process is gone", func() bool { return syscall.Kill(old.PID, 0) != nil })
}

func TestALimitedModuleIsNotLeasedAgainOnceItHasMoved(t *testing.T) {
	f := newFixture(t)
	limited, free := f.version(1, control.Draining, 0, 1), f.version(2, control.Serving, 0, 1)
	limited.Release.Program.Modules = []control.Module{{}, {MaxReplicas: 1}}
	f.order(limited, free)
	p := f.await(1, running(2))
	f.await(2, running(2))
	leased := func(version control.Version) bool { return f.told(version).LeasedUntil != 0 }

	f.Doubt(true)
	if f.SetRights(lease.Rights{Until: 12345}); leased(1) || !leased(2) {
		t.Errorf("in doubt, the limited module is leased: %v; the other: %v", leased(1), leased(2))
	}
	if f.Doubt(false); !leased(1) {
		t.Error("a module that has stayed is not leased")
	}

	pause(t, p.PID)
	f.Doubt(true)
	limited.Slots = []control.Slot{{Name: "main", Modules: []int{0}}}
	f.order(limited, free)
	if f.Doubt(false); leased(1) {
		t.Error("the process is leased before it has stopped the module")
	}
	must.Pass(t, syscall.Kill(p.PID, syscall.SIGCONT))
	must.Eventually(t, "the process is leased", func() bool { return leased(1) })
}

func TestAProcessThatWasToldToOpenALimitedModuleCountsAsItsHolder(t *testing.T) {
	f := newFixture(t)
	orders := f.version(1, control.Alone, 0)
	orders.Release.Program.Modules = []control.Module{{}, {MaxReplicas: 1}}
	f.order(orders)
	f.SetRights(lease.Rights{Until: 12345})
	pid := f.await(1, running(1)).PID
	f.mu.Lock()
	c := f.versions[1].slots["main"].process.channel
	f.mu.Unlock()

	pause(t, pid)
	orders.Slots = []control.Slot{{Name: "main", Modules: []int{0, 1}}}
	f.order(orders)
	// The process may have been paused between two watches, so the test takes the orders in its place.
	must.Have(c.watch(t.Context(), 0))(t)
	f.Doubt(true)
	orders.Slots = []control.Slot{{Name: "main", Modules: []int{0}}}
	f.order(orders)
	if f.Doubt(false); f.told(1).LeasedUntil != 0 {
		t.Error("the process is leased, and may be about to open the module")
	}
	must.Pass(t, syscall.Kill(pid, syscall.SIGCONT))
	must.Eventually(t, "the slot is leased", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.leasedUntil(f.versions[1], f.versions[1].slots["main"]) != 0
	})
}

func TestALimitedModuleThatHasMovedIsNotLeasedAsItCloses(t *testing.T) {
	for _, closingBeforeTheLapse := range []bool{false, true} {
		f := newFixture(t)
		f.closeTimeout = 200 * time.Millisecond
		orders := f.version(1, control.Alone, 0, sticker)
		orders.Release.Program.Modules = make([]control.Module, sticker+1)
		orders.Release.Program.Modules[sticker].MaxReplicas = 1
		f.order(orders)
		old := f.await(1, running(2))
		f.Doubt(!closingBeforeTheLapse)
		orders.Slots = []control.Slot{{Name: "main", Modules: []int{0}}}
		f.order(orders)
		f.await(1, func(p control.ProcessStatus) bool { return len(p.Busy) == 1 })
		f.Doubt(true)
		f.SetRights(lease.Rights{Until: 12345})
		f.Doubt(false)
		must.Eventually(t, "the slot is leased", func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return f.leasedUntil(f.versions[1], f.versions[1].slots["main"]) != 0
		})
		if syscall.Kill(old.PID, 0) == nil {
			t.Fatal("the process is leased while the module closes")
		}
		if next := f.await(1, func(p control.ProcessStatus) bool { return p.PID != old.PID && len(p.Running) == 1 }); next.Crashes != 0 {
			t.Error("its end counts as a crash")
		}
	}
}

// pause returns once a process has stopped. All of its threads run on until the one that got the signal has had the CPU.
func pause(t *testing.T, pid int) {
	must.Pass(t, syscall.Kill(pid, syscall.SIGSTOP))
	must.Eventually(t, "the process is paused", func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))), ") T ")
	})
}
