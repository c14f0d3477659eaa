package supervisor

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/node/supervisor/budget"
	"github.com/placewell/placewell/internal/testing/need"
)

func needIdleClass(t *testing.T) {
	if !canLeaveIdle() {
		need.Missing(t, "this user may not bring a thread back from the idle class")
	}
}

// inClass reports whether a process is alive, with every thread in a class.
func inClass(pid int, class uint32) bool {
	threads := numberedEntries(fmt.Sprintf("/proc/%d/task", pid))
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(thread int) bool {
		attributes, err := unix.SchedGetAttr(thread, 0)
		return err == nil && attributes.Policy != class
	})
}

func TestAVersionIsInTheIdleClassOnlyWhileItCanWait(t *testing.T) {
	needIdleClass(t)
	t.Parallel()
	f := newFixture(t)
	var idlePercent atomic.Int64
	idlePercent.Store(50)
	f.budget = budget.New(1, 1, func() budget.Sample { return budget.Sample{Called: true, Idle: float64(idlePercent.Load()) / 100} })
	awaitClass := func(version control.Version, class uint32) {
		t.Helper()
		f.await(version, func(p control.ProcessStatus) bool { return inClass(p.PID, class) })
	}
	blue, green := f.version(1, control.Alone, 0), f.version(2, control.Starting, 0)
	f.order(blue, green)
	awaitClass(2, unix.SCHED_IDLE)
	awaitClass(1, unix.SCHED_NORMAL)

	for name, pressing := range map[string]func(bool){
		"the deploy is urgent": func(urgent bool) {
			green.Urgent = urgent
			f.order(blue, green)
		},
		"no CPU is idle": func(full bool) { idlePercent.Store(map[bool]int64{false: 50}[full]) },
	} {
		t.Log(name)
		pressing(true)
		awaitClass(2, unix.SCHED_NORMAL)
		pressing(false)
		awaitClass(2, unix.SCHED_IDLE)
	}

	t.Log("the lease tells of the cut before the orders do")
	f.SetRights(lease.Rights{Newer: lease.Window{Version: 2}, Standby: 1})
	awaitClass(2, unix.SCHED_NORMAL)
	f.change(func() {
		if len(f.background().patient) > 0 {
			t.Error("the version that closes may be starved, though its writes have deadlines")
		}
	})
}

func TestADaemonLeavesTheIdleClassWithTheProcessThatStartedIt(t *testing.T) {
	needIdleClass(t)
	t.Parallel()
	p := &process{incarnation: uint64(syscall.Getpid())<<32 | 1, cmd: exec.Command("sh", "-c", "read go; setsid sleep 100 >/dev/null & echo $!")}
	var output strings.Builder
	p.cmd.Stdout = &output
	input := must.Get(p.cmd.StdinPipe())
	must.Pass(t, p.cmd.Start())
	p.mark()
	input.Close()
	must.Pass(t, p.cmd.Wait())
	daemon := must.Get(strconv.Atoi(strings.TrimSpace(output.String())))
	defer func() { must.Pass(t, syscall.Kill(daemon, syscall.SIGKILL)) }()

	p.setIdle(true)
	entered := inClass(daemon, unix.SCHED_IDLE)
	spared := inClass(syscall.Getpid(), unix.SCHED_NORMAL)
	p.setIdle(false)
	if left := inClass(daemon, unix.SCHED_NORMAL); !entered || !left || !spared {
		t.Errorf("the daemon entered the class: %v, and left it: %v; an unmarked process kept its own: %v", entered, left, spared)
	}
}
