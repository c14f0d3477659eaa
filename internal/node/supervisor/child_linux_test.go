package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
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

func TestWithNoBudgetGreenGetsOnlyASliceASecondUntilItsCut(t *testing.T) {
	var children [2]*process
	for i := range children {
		children[i] = &process{cmd: exec.Command("sleep", "600")}
		children[i].channel = &channel{process: children[i]}
		must.Pass(t, children[i].cmd.Start())
		defer func() { _, _ = children[i].cmd.Process.Kill(), children[i].cmd.Wait() }()
		// A child that is still loading would ring its alarm, and a signal for a channel of the bubble ends the program.
		must.Eventually(t, "the child sleeps", func() bool {
			return strings.Contains(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/stat", children[i].cmd.Process.Pid)))), "(sleep) S ")
		})
	}
	// Go sets up its signals at their first use, which must be outside the bubble.
	first := make(chan os.Signal, 1)
	signal.Notify(first, alarmSignal)
	signal.Stop(first)
	bubble.Test(t, func(t *testing.T) { // its time stands still, except in Sleep
		expect := func(p *process, change int) {
			t.Helper()
			synctest.Wait()
			for range 5000 {
				var info unix.Siginfo
				if unix.Waitid(unix.P_PID, p.cmd.Process.Pid, &info, change|unix.WNOHANG, nil) == nil && info.Signo != 0 {
					return
				}
				_, _ = unix.Poll(nil, 2) // in real milliseconds
			}
			t.Errorf("process %d has not had the change %#x", slices.Index(children[:], p), change)
		}
		credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Process, "n"))
		s := New(Config{Machine: control.Machine{Cores: 1}, Credential: credential, NoReserve: true, Changed: func() {}, Blobs: new(blob.Store)})
		s.budget = overloaded()
		time.Sleep(time.Minute)
		green := &version{
			orders: control.VersionOrders{Version: 2, Stage: control.Starting, Slots: []control.Slot{{Name: "0"}, {Name: "1"}}},
			slots:  map[string]*slot{}, ctx: t.Context(), ordered: t.Context(),
		}
		s.versions[2], s.orders.Versions = green, []control.VersionOrders{{Version: 1}, green.orders}
		for i, p := range children {
			starting := &slot{process: p, ctx: t.Context(), wanted: control.Slot{Modules: []int{i}}}
			s.change(func() { green.slots[strconv.Itoa(i)] = starting })
			expect(p, unix.WSTOPPED)
		}
		time.Sleep(startingStop)
		for _, p := range children {
			expect(p, unix.WCONTINUED)
		}
		time.Sleep(slice)
		for _, p := range children {
			expect(p, unix.WSTOPPED)
		}
		s.change(func() { s.orders.Versions[1].Stage = control.Serving })
		for _, p := range children {
			expect(p, unix.WCONTINUED)
		}
	})
}
