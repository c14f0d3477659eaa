package pulled

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Go ends the process if an iterator is used under another thread's lock than it was made under.

func TestAMeteredRunMayPullFromAnyIterator(t *testing.T) {
	graph := traffic.New(&control.Program{Modules: []control.Module{{}}, Methods: []control.Method{{}}})
	edge := graph.Route(control.NoRoute).Entry(0)
	shared, stop := iter.Pull(slices.Values([]int{1, 2}))
	defer stop()
	for range 10 {
		meter := edge.To.Start()
		for began := time.Now(); time.Since(began) < time.Millisecond; {
			shared()
		}
		meter.Stop()
	}
	if costs := graph.Take(1).Costs; len(costs) != 1 || costs[0].CPU <= 0 {
		t.Errorf("the costs are %+v", costs)
	}
}

func TestAnIteratorFromOpenMayBeUsedByRequests(t *testing.T) {
	h := host.New(host.Config{
		Modules: make([]control.Module, 1), Draining: context.Background(), OwnsProcess: true,
		Started: func(int, *host.Replica) {}, Close: func(int, *host.Replica) {}, Changed: func() {},
		Open: func(_ context.Context, _ int, r *host.Replica) error {
			r.Value, _ = iter.Pull(slices.Values([]int{1}))
			return nil
		},
	})
	defer h.Stop()
	h.Want(control.Slot{Modules: []int{0}, Sizes: []int64{1}}, false)
	must.Eventually(t, "the module is open", func() bool { return h.Replica(0) != nil })
	if got, _ := h.Replica(0).Value.(func() (int, bool))(); got != 1 {
		t.Errorf("it gave %d", got)
	}
}
