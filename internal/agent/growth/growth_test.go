package growth

import (
	"errors"
	"reflect"
	"runtime"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// These two stand for modules.
type (
	cache  struct{ entries []*[4 << 10]byte }
	caller struct{}
)

//go:noinline
func (c *cache) fill(mib int) {
	for range mib << 8 {
		c.entries = append(c.entries, new([4 << 10]byte))
	}
}

//go:noinline
func (*caller) call(c *cache, mib int) { c.fill(mib) }

// A backlog is goroutines that hold their requests until the test ends.
type backlog struct {
	t       *testing.T
	waiting sync.WaitGroup
}

// newBacklog leaves nothing to the next test, whose meter would count it.
func newBacklog(t *testing.T) *backlog {
	b := &backlog{t: t}
	t.Cleanup(b.waiting.Wait)
	runtime.GC()
	return b
}

func (b *backlog) add(calls, size int) {
	for range calls {
		request := make([]byte, size)
		b.waiting.Go(func() {
			<-b.t.Context().Done()
			runtime.KeepAlive(request)
		})
	}
}

func TestOnlyLastingGrowthIsReported(t *testing.T) {
	m := &Meter{Code: control.Code{}}
	for module, function := range []any{(*caller).call, (*cache).fill} {
		m.Code.Claim(module, runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())
	}
	check := func() control.ProcessStatus {
		running := func() control.ProcessStatus {
			return control.ProcessStatus{Running: []control.ModuleStatus{{Module: 0}, {Module: 1}}}
		}
		for range 1 + lastingChecks {
			m.Check(running())
		}
		status := running()
		m.Annotate(&status)
		return status
	}

	// The last collection saw a burst, which has ended.
	c := new(cache)
	c.fill(100)
	runtime.GC()
	c.entries = nil
	if got := check(); got.Grown > 0 {
		t.Errorf("after a burst: %+v", got)
	}

	new(caller).call(c, 100)
	runtime.GC()
	got := check()
	if got.Grown>>20 < 100 || got.Running[0].Grown > 0 || got.Running[1].Grown>>20 < 70 || got.Running[1].Grown > got.Grown {
		t.Errorf("with 100 MiB in a cache: %+v", got)
	}

	runtime.KeepAlive(c.entries)
	runtime.GC()
	if got := check(); got.Grown > 0 {
		t.Errorf("once it is empty: %+v", got)
	}
}

func TestABacklogIsNotGrowthUnlessItStays(t *testing.T) {
	m, waiting := &Meter{Code: control.Code{}}, newBacklog(t)
	grownAfter := func(checks int) int64 {
		status := control.ProcessStatus{Running: []control.ModuleStatus{{Module: 0}}}
		for range checks {
			m.Check(control.ProcessStatus{Running: []control.ModuleStatus{{Module: 0}}})
		}
		m.Annotate(&status)
		return status.Grown >> 20
	}
	grownAfter(5)
	waiting.add(400, 256<<10)
	runtime.GC()
	if soon, later := grownAfter(backlogChecks), grownAfter(lastingChecks); soon != 0 || later < 100 {
		t.Errorf("400 calls that hold 100 MiB count as %d MiB at first, and as %d just after", soon, later)
	}
}

func TestCallsThatMayStillFinishAreNotALeak(t *testing.T) {
	calls, waiting := 0, newBacklog(t)
	m := &Meter{Code: control.Code{}, Calls: func() int { return calls }}
	grownAfter := func(checks int) int64 {
		status := control.ProcessStatus{Running: []control.ModuleStatus{{Module: 0}}}
		runtime.GC()
		for range checks {
			m.Check(control.ProcessStatus{Running: []control.ModuleStatus{{Module: 0}}})
		}
		m.Annotate(&status)
		return status.Grown >> 20
	}
	wait := func(n int) {
		waiting.add(n, 32<<10)
		calls += n
	}
	grownAfter(5)
	wait(2000)
	first := grownAfter(2 * backlogChecks)
	wait(1000)
	if longer := grownAfter(backlogChecks); first != 0 || longer != 0 {
		t.Errorf("a backlog counts as %d MiB after a minute, and as %d once it is longer", first, longer)
	}
	c := new(cache)
	c.fill(100)
	if beside := grownAfter(lastingChecks); beside < 70 || beside > 130 {
		t.Errorf("a leak of 100 MiB beside it counts as %d", beside)
	}
	calls = 0
	if leaked := grownAfter(lastingChecks); leaked < 180 {
		t.Errorf("once the calls have outlasted their timeouts, all counts as %d MiB", leaked)
	}
	runtime.KeepAlive(c)
}

// The judge's watch ends after 10 s, unless a process has reported growth by then.
func TestALeakBesideASteadyBacklogIsReportedWithinAWatch(t *testing.T) {
	m, c, release := &Meter{}, new(cache), make(chan struct{})
	grownAfter := func(checks, leakedMiB int) int64 {
		for range checks {
			c.fill(leakedMiB)
			runtime.GC()
			m.Check(control.ProcessStatus{})
		}
		var status control.ProcessStatus
		m.Annotate(&status)
		return status.Grown >> 20
	}
	var waiting sync.WaitGroup
	for range 400 {
		waiting.Go(func() { <-release })
	}
	beside := grownAfter(10, 10)
	close(release)
	waiting.Wait()
	if after := grownAfter(2*lastingChecks, 0); after < 100 {
		t.Fatalf("a leak of 100 MiB counts as %d once the backlog has ended", after)
	}
	runtime.KeepAlive(c)
	var wrong error
	if beside == 0 {
		wrong = errors.New("no growth is reported while the same 400 requests wait")
	}
	knownbug.Expect(t, "backlog-hides-a-leak-from-the-judge", wrong)
}

func BenchmarkCheck(b *testing.B) {
	m, status := new(Meter), control.ProcessStatus{Running: make([]control.ModuleStatus, 15)}
	for b.Loop() {
		m.Check(status)
	}
}

func TestWhatTheRuntimeHoldsForCallsIsNotGrowth(t *testing.T) {
	const size = 100 << 20
	m, request := &Meter{Code: control.Code{}, InCalls: func() int64 { return size }}, make([]byte, size)
	runtime.GC()
	status := control.ProcessStatus{Running: []control.ModuleStatus{{Module: 0}}}
	for range 2 + lastingChecks {
		m.Check(status)
	}
	if m.Annotate(&status); status.Grown > 0 {
		t.Errorf("it has grown by %d MiB", status.Grown>>20)
	}
	runtime.KeepAlive(request)
}

// On a large machine, one step is more than lies between the size for replacement and the memory limit.
func TestARiseOfLessThanAStepIsReportedIfItStays(t *testing.T) {
	m := &Meter{}
	grownAfter := func(checks int) int64 {
		for range checks {
			runtime.GC()
			m.Check(control.ProcessStatus{})
		}
		var status control.ProcessStatus
		m.Annotate(&status)
		return status.Grown
	}
	held := make([]byte, 400<<20)
	first := grownAfter(1 + lastingChecks)

	passing := make([]byte, 16<<20)
	grownAfter(creepChecks / 2)
	runtime.KeepAlive(passing)
	if got := grownAfter(creepChecks); got != first {
		t.Errorf("a rise that passed changed the report from %d to %d MiB", first>>20, got>>20)
	}

	staying := make([]byte, 16<<20)
	if got := grownAfter(2 * creepChecks); got < first+12<<20 {
		t.Errorf("another 16 MiB changed the report from %d to %d MiB", first>>20, got>>20)
	}
	runtime.KeepAlive(held)
	runtime.KeepAlive(staying)
}
