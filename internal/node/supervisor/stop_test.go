package supervisor

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestAProcessThatIsReplacedAndDroppedGetsOneSignal(t *testing.T) {
	f := newFixture(t)
	f.closeTimeout = 200 * time.Millisecond
	orders := f.version(1, control.Alone, closer)
	f.order(orders)
	orders.Replace = []control.Replacement{{Process: f.await(1, running(1)).Incarnation, Drain: time.Hour}}
	f.mu.Lock()
	p := f.versions[1].slots["main"].process
	f.mu.Unlock()
	f.order(orders)
	must.Eventually(t, "it is closing", func() bool { return p.reported().Problem == "closing" })
	f.Close()
	if signal := p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal(); signal != syscall.SIGKILL {
		t.Errorf("it was ended by %q, before its time to close was over", signal)
	}
}

func TestHelpersEndWithTheirProcess(t *testing.T) {
	f := newFixture(t)
	f.order(f.version(1, control.Alone, spawner))
	p := f.await(1, running(1))
	must.Pass(t, syscall.Kill(p.PID, syscall.SIGKILL))
	must.Eventually(t, "the helper has ended", func() bool {
		stat, err := os.ReadFile("/proc/" + p.Problem + "/stat")
		return err != nil || strings.Contains(string(stat), ") Z ")
	})
}

func TestAVersionIsNotQuietWhileOneOfItsProcessesStops(t *testing.T) {
	f := newFixture(t)
	f.closeTimeout = time.Hour
	orders := f.version(1, control.Alone, closer)
	f.order(orders)
	p := f.await(1, running(1))
	orders.Slots, orders.Stage, orders.Settle = nil, control.Draining, true
	f.order(orders)
	if f.Status()[0].Quiet {
		t.Error("it is quiet, although its process may have detached calls")
	}
	must.Pass(t, syscall.Kill(p.PID, syscall.SIGKILL))
	must.Eventually(t, "it is quiet", func() bool { return f.Status()[0].Quiet })
}

func TestTheProcessesOfAClosingNodeAwaitNoModule(t *testing.T) {
	v := &version{orders: control.VersionOrders{Version: 1, Peers: &control.Peers{Awaited: []int{1}}}, ctx: t.Context(), ordered: t.Context()}
	f := newFixture(t)
	for _, want := range []int{1, 0} {
		f.mu.Lock()
		awaited := f.processOrders(v, &slot{ctx: t.Context()}).Versions[0].Peers.Awaited
		f.mu.Unlock()
		if f.Close(); len(awaited) != want {
			t.Errorf("%v are awaited, want %d", awaited, want)
		}
	}
}

func TestARetiredVersionIsHurriedOnlyForItsMemory(t *testing.T) {
	for name, then := range map[string]func(fixture){
		"a dropped version is exiting": func(f fixture) {
			f.order(f.version(2, control.Starting, lingerer))
			f.await(2, running(1))
			f.order(f.version(3, control.Starting, 0))
			f.await(3, running(1))
		},
		"the node stops": func(f fixture) {
			f.order(f.version(2, control.Alone, 0))
			f.await(2, running(1))
			f.change(func() { f.closed = true })
			must.Eventually(t, "the serving version has exited", func() bool { return len(f.Status()) == 1 })
		},
	} {
		f := newFixture(t)
		f.closeTimeout = time.Hour
		f.order(f.version(1, control.Alone, lingerer))
		p := f.await(1, running(1))
		f.mu.Lock()
		retired := f.versions[1]
		f.mu.Unlock()
		then(f)
		select {
		case <-retired.inTheWay:
			t.Errorf("it is hurried when %s", name)
		default:
		}
		_ = syscall.Kill(p.PID, syscall.SIGKILL) // It may have been killed already.
	}
}
