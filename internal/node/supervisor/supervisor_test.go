package supervisor

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway/overload"
	"github.com/placewell/placewell/internal/node/logbook"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Modules that make the test binary misbehave when it runs as a process.
const (
	crasher  = 13
	lingerer = 14
	spinner  = 15 // it never finishes starting
	hoarder  = 16 // it holds hoard bytes
	closer   = 17 // like a real process, it lingers after one SIGTERM and ends at a second
	spawner  = 18 // it starts a helper, and gives its PID as the Problem
	sticker  = 19 // it never finishes stopping
	hoard    = 140 << 20
)

var awaitSignal = sync.OnceValue(func() <-chan struct{} {
	asked, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	reset := make(chan struct{})
	context.AfterFunc(asked, func() {
		stop()
		close(reset)
	})
	return reset
})

var startHelper = sync.OnceValue(func() int {
	helper := exec.Command("sleep", "100")
	if err := helper.Start(); err != nil {
		panic(err)
	}
	return helper.Process.Pid
})

var holdHoard = sync.OnceFunc(func() {
	memory := must.Get(syscall.Mmap(-1, 0, hoard, syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON))
	for i := 0; i < hoard; i += os.Getpagesize() {
		memory[i] = 1
	}
})

func TestMain(m *testing.M) {
	if os.Getenv(control.RoleEnv) != control.RoleAgent {
		m.Run()
		return
	}
	ctx := context.Background()
	conn := must.Get(new(rpc.Dialer).Connect(ctx,
		must.Get(net.FileConn(os.NewFile(control.ControlFD, ""))), rpc.Target{Service: control.NodeService}))
	stuck := false
	for have := (control.Orders{}); ; {
		have = must.Get(control.WatchProcess.Call(ctx, conn, have.Sequence)).Over(have)
		var status control.ProcessStatus
		wanted := slices.Contains(have.Versions[0].Slots[0].Modules, sticker)
		if stuck = stuck || wanted; stuck && !wanted {
			status.Busy = []int{sticker}
		}
		for _, module := range have.Versions[0].Slots[0].Modules {
			switch module {
			case crasher:
				panic("unlucky")
			case lingerer:
				signal.Ignore(syscall.SIGTERM)
			case closer:
				asked := awaitSignal()
				go func() {
					<-asked
					must.Get(control.TellProcess.Call(ctx, conn, control.ProcessStatus{Problem: "closing"}))
				}()
			case spawner:
				status.Problem = fmt.Sprint(startHelper())
			case hoarder:
				holdHoard()
			case spinner:
				go func() {
					for {
						runtime.Gosched()
					}
				}()
				continue
			}
			status.Running = append(status.Running, control.ModuleStatus{Module: module, Memory: int64(have.Versions[0].Release.Version)})
		}
		must.Get(control.TellProcess.Call(ctx, conn, status))
	}
}

type fixture struct {
	*Supervisor
	t            *testing.T
	hash, source string
}

// newFixture returns a supervisor, and a manager's store that holds the test binary.
func newFixture(t *testing.T) fixture {
	authority := must.Get(pki.NewAuthority())
	source, server := must.Get(blob.Open(t.TempDir())), &rpc.Server{Credential: must.Get(authority.Issue(pki.Manager, "m"))}
	source.Serve(server)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	self := must.Get(os.Open(must.Get(os.Executable())))
	defer self.Close()
	s := New(Config{
		Machine: control.Machine{Name: "n", Address: listener.Addr().String(), Cores: 1}, Listen: listener.Addr().String(),
		Dialer: &rpc.Dialer{Credential: must.Get(authority.Issue(pki.Node, "n"))}, Credential: must.Get(authority.Issue(pki.Process, "n")),
		Blobs: must.Get(blob.Open(t.TempDir())), Logs: logbook.New(io.Discard), Changed: func() {},
		Queueing: func() overload.Reading { return overload.Reading{} },
	})
	t.Cleanup(s.Close)
	return fixture{s, t, must.Get(source.Put(self)), listener.Addr().String()}
}

func (f fixture) version(number control.Version, stage control.Stage, modules ...int) control.VersionOrders {
	return control.VersionOrders{
		Version: number, Stage: stage, Sources: []string{f.source}, Slots: []control.Slot{{Name: "main", Modules: modules}},
		Release: &control.Release{Version: number, Binary: f.hash, Program: control.Program{Release: release.Current}},
	}
}

func (f fixture) order(versions ...control.VersionOrders) {
	f.Apply(control.Orders{Versions: versions, Managers: []string{f.source}})
}

// await returns the process of a version once it satisfies holds.
func (f fixture) await(number control.Version, holds func(control.ProcessStatus) bool) control.ProcessStatus {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		for _, v := range f.Status() {
			if i := slices.IndexFunc(v.Processes, holds); v.Version == number && i >= 0 {
				return v.Processes[i]
			}
		}
	}
	f.t.Fatalf("version %d is not as expected: %+v", number, f.Status())
	panic("unreachable")
}

func running(n int) func(control.ProcessStatus) bool {
	return func(p control.ProcessStatus) bool { return len(p.Running) == n }
}

func oomScore(p control.ProcessStatus) string {
	return strings.TrimSpace(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", p.PID)))))
}

func TestModulesChangeWithinOneProcess(t *testing.T) {
	f := newFixture(t)
	orders := f.version(7, control.Starting, 1)
	f.order(orders)
	first := f.await(7, running(1))
	if oomScore(first) != "1000" {
		t.Error("green is not the first to be killed for memory")
	}
	orders.Stage, orders.Slots = control.Serving, []control.Slot{{Name: "main", Modules: []int{1, 2}}}
	f.SetRights(lease.Rights{Newer: lease.Window{Version: 7}})
	f.order(orders)
	second := f.await(7, running(2))
	if second.Incarnation != first.Incarnation || second.Running[1].Memory != 7 || oomScore(second) == "1000" || f.CPU() <= cpuOf(0)/2 {
		t.Errorf("it went from %+v to %+v", first, second)
	}
	f.Close()
	if syscall.Kill(first.PID, 0) == nil || len(f.Status()) > 0 {
		t.Errorf("a process outlived Close: %+v", f.Status())
	}
}

func TestACrashIsExplainedAndRestarted(t *testing.T) {
	f := newFixture(t)
	f.order(f.version(1, control.Alone, crasher))
	f.await(1, func(p control.ProcessStatus) bool {
		return p.Crashes >= 2 && strings.Contains(p.Problem, "panic: unlucky")
	})
	f.order(f.version(1, control.Alone, 1))
	if p := f.await(1, running(1)); p.Problem != "" || p.Crashes < 2 || p.FailedStarts > 0 {
		t.Errorf("after recovering: %+v", p)
	}
}

func TestAStartThatFailsIsToldFromAKill(t *testing.T) {
	f := newFixture(t)
	f.config.Listen = "127.0.0.1:65535" // It has no port after it for a process.
	f.order(f.version(1, control.Alone, 1))
	p := f.await(1, func(p control.ProcessStatus) bool { return p.Crashes >= 2 })
	if p.FailedStarts != p.Crashes || !strings.Contains(p.Problem, "cannot start the binary") {
		t.Errorf("it reports %+v", p)
	}
}

func TestAThirdVersionThatFitsStartsAtOnce(t *testing.T) {
	f := newFixture(t)
	f.order(f.version(1, control.Draining, 1), f.version(2, control.Serving, 1), f.version(3, control.Starting, 1))
	for version := range control.Version(3) {
		f.await(version+1, running(1))
	}
}

func TestAThirdVersionThatDoesNotFitWaitsForTheFirstToExit(t *testing.T) {
	f := newFixture(t)
	large := f.version(1, control.Draining, lingerer)
	large.Slots[0].Heap = f.config.Machine.ModuleMemory + 1
	f.order(large, f.version(2, control.Serving, 1))
	oldest := f.await(1, running(1))
	f.await(2, running(1))
	f.order(f.version(2, control.Alone, 1, 2), f.version(3, control.Starting, 1))
	f.await(2, running(2))
	if s := f.Status(); len(s) != 2 || s[0].Version != 1 {
		t.Errorf("while version 1 runs: %+v", s)
	}
	if err := syscall.Kill(oldest.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	f.await(3, running(1))
}

func TestAPausedProcessIsOfferedNoWork(t *testing.T) {
	f := newFixture(t)
	f.order(f.version(1, control.Alone, 1))
	p := f.await(1, running(1))
	pause(t, p.PID)
	f.order(f.version(1, control.Alone, 1, 2))
	f.await(1, func(p control.ProcessStatus) bool { return len(p.Running) == 0 && len(p.Busy) > 0 })
	_ = syscall.Kill(p.PID, syscall.SIGCONT)
	f.await(1, running(2))
}
