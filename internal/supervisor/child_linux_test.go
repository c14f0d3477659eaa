package supervisor

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/must"
)

func needPidfd(t *testing.T) {
	fd, err := unix.PidfdOpen(unix.Getpid(), unix.PIDFD_NONBLOCK)
	if err != nil {
		t.Skip(err)
	}
	unix.Close(fd)
}

func TestNoThreadWaitsForAProcess(t *testing.T) {
	needPidfd(t)
	f := newFixture(t)
	f.order(f.version(1, control.Alone, 1))
	f.await(1, func(control.ProcessStatus) bool {
		stacks := make([]byte, 1<<20)
		for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
			if strings.Contains(stack, "(*process).wait") && strings.Contains(stack, "[IO wait") {
				return true
			}
		}
		return false
	})
}

func TestAnEarlierExitIsSeenAndLeftToReap(t *testing.T) {
	needPidfd(t)
	child := exec.Command("sh", "-c", "exit 3")
	must.Pass(t, child.Start())
	must.Pass(t, unix.Waitid(unix.P_PID, child.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil))
	seen := make(chan struct{})
	go func() {
		defer close(seen)
		awaitExit(child.Process.Pid)
	}()
	select {
	case <-seen:
	case <-time.After(time.Minute):
		t.Fatal("it still waits")
	}
	if err := child.Wait(); child.ProcessState.ExitCode() != 3 {
		t.Errorf("reaping it gave %v", err)
	}
}
