package traffic

import (
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

func newEdge() (*Graph, *Edge) {
	g := New(&control.Program{Routes: make([]control.Route, 1), Methods: make([]control.Method, 2)})
	g.FirstWithin = 1
	return g, g.Route(0).HandlerEntry(0).To.Edge(1)
}

func TestEveryCallIsReportedOnce(t *testing.T) {
	const callers, calls = 4, 10_000
	g, e := newEdge()
	var group sync.WaitGroup
	for range callers {
		group.Go(func() {
			for range calls {
				e.Count()
			}
		})
	}
	var total uint64
	take := func() {
		for _, edge := range g.Take(1).Edges {
			total += edge.Calls
		}
	}
	for range 100 {
		take()
	}
	group.Wait()
	if take(); total != callers*calls {
		t.Errorf("reported %d calls", total)
	}
}

func TestSamplesDoNotGrowWithTheLoad(t *testing.T) {
	for _, calls := range []int{1, 10_000} {
		g, e := newEdge()
		samples := 0
		for range 50 {
			for range calls {
				if e.Count() {
					samples++
				}
			}
			g.Take(1)
		}
		if samples != 50 {
			t.Errorf("%d samples in 50 reports of %d calls", samples, calls)
		}
	}
}

func TestTheFirstSampleIsSeldomOfTheFirstRun(t *testing.T) {
	first := 0
	for range 1000 {
		e, runs := New(&control.Program{}).Route(control.NoRoute).HandlerEntry(0), 1
		for !e.Count() && runs <= 32 {
			runs++
		}
		if runs > 32 {
			t.Fatal("none of 32 runs was sampled")
		} else if runs == 1 {
			first++
		}
	}
	if first > 200 {
		t.Errorf("the first run was sampled %d times in 1000", first)
	}
}

func TestALargeLocalCallIsSeldomEncoded(t *testing.T) {
	g, e := newEdge()
	e.To.Start().Stop()
	e.SampleLocalBytes(10 << 20)
	for range 100 {
		if g.Take(1); e.Count() {
			t.Fatal("it was sampled again")
		}
	}
}

func TestALongRunHoldsOneThread(t *testing.T) {
	g, e := newEdge()
	meter := e.To.Start()
	if g.Take(1); e.Count() {
		t.Error("a second run was sampled")
	}
	if meter.Stop(); !e.Count() {
		t.Error("sampling did not resume")
	}
}

func TestSizesFollowAChange(t *testing.T) {
	var r ratio
	for _, size := range []uint64{10, 1000} {
		for range 1000 {
			r.add(size)
			r.scale(1)
		}
		if got := r.scale(1); got != size {
			t.Errorf("got %d, want %d", got, size)
		}
	}
}

// BenchmarkMeter compares what the meter and a stopwatch say of the same work,
// alone and followed by a wait.
func BenchmarkMeter(b *testing.B) {
	work := func() {
		for x, steps := uint64(1), 20_000; steps > 0 && x != 0; steps-- {
			x ^= x << 13
			x ^= x >> 7
		}
	}
	for name, run := range map[string]func(){
		"empty": func() {}, "work": work, "work+wait": func() { work(); time.Sleep(time.Millisecond) },
	} {
		b.Run(name, func(b *testing.B) {
			_, e := newEdge()
			for b.Loop() {
				meter := e.To.Start()
				run()
				meter.Stop()
			}
			b.ReportMetric(float64(e.To.cpu.Load())/float64(b.N), "metered-ns/op")
		})
	}
}

func TestRunsFromOutsideAndTheirOperationsAreReported(t *testing.T) {
	g, _ := newEdge()
	entry := g.Route(0).Entry(1)
	for range 5 {
		if entry.Count() {
			meter := entry.To.Start()
			meter.CountOperation()
			meter.CountOperation()
			meter.Stop()
		}
	}
	if costs := g.Take(1).Costs; len(costs) != 1 || costs[0].Entered != 5 || costs[0].Samples != 1 || costs[0].Operations != 2 {
		t.Errorf("the costs are %+v", costs)
	}
	if costs := g.Take(1).Costs; len(costs) != 0 {
		t.Errorf("reported again: %+v", costs)
	}
}
