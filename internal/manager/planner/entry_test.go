package planner_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/trial/workload"
)

// atomicLarkspur's first route, the booking, is critical.
func atomicLarkspur(t testing.TB) *workload.Workload {
	t.Helper()
	w, err := workload.Load("../../../workloads/larkspur-atomic.json")
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// namingKeys has each route that calls a keyed module say so, as the trial's program does.
func namingKeys(c *simulate.Cluster) *simulate.Cluster {
	for i, r := range c.Workload.Routes {
		if method := r.KeyMethod(); method != nil {
			c.Release.Program.Routes[i].KeyModule = method.Module.Name
		}
	}
	return c
}

func TestWhereEverythingFitsRoutesEnterAtTheOwnersOfTheirKeys(t *testing.T) {
	t.Parallel()
	w := atomicLarkspur(t)
	w.Machine.ModuleMemoryMiB *= 8
	c := namingKeys(inZones(onPackets(w, 6, 1, 0), 2, 2, 2))
	c.Planner.ScaleEffort(0.15)
	warmUp(t, c)
	for i, r := range c.Release.Program.Routes {
		if _, ok := route.EntersAt(&c.Release.Program, c.Plan.Routes, i); !ok && c.Mix[i] >= 10 {
			t.Errorf("some owners in %s cannot run the busy route %s", r.KeyModule, r.Pattern)
		}
	}
	// Only two machines may run the ledger, which each booking calls.
	if booking, quote := c.Last.Remote[0], c.Last.Remote[1]; booking > 0.8 || quote > 0.15 {
		t.Errorf("a booking makes %.2f remote calls, and a quote %.2f", booking, quote)
	}
}

// No machine holds routing beside pricing, nor pricing beside both compliance and inventory, and
// the ledger's two machines cannot run every booking. So three calls are the least (journal/critical-layout.md).
func TestACriticalRouteGetsItsFewestCalls(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := namingKeys(inZones(onPackets(atomicLarkspur(t), 24, seed, 0), 8, 8, 8))
		c.Planner.ScaleEffort(0.15)
		c.Rate /= 4
		if serve(t, c, time.Minute); c.Last.Remote[0] > 3.15 {
			t.Errorf("seed %d: a booking makes %.2f remote calls", seed, c.Last.Remote[0])
		}
	}
}

// With inventory beside its handler a booking makes 3.1 calls and 0.95 hops, so a layout that gives that up must do better.
func TestARouteIsPlacedWithTheOwnersOfItsKeyUnlessThatCostsMore(t *testing.T) {
	t.Parallel()
	c := namingKeys(measuredCosts(newCluster(larkspur(t), 20, 1)))
	c.Planner.ScaleEffort(0.3)
	serve(t, c, time.Minute)
	const book, track = 0, 2
	if calls, hops := c.Last.Remote[book], c.Last.RouteHops[book]; calls > 3.1 || calls+hops > 4.05 {
		t.Errorf("a booking makes %.2f remote calls and %.2f hops", calls, hops)
	}
	if _, ok := route.EntersAt(&c.Release.Program, c.Plan.Routes, track); !ok {
		t.Error("some owners in events cannot run the route for tracking")
	}
}
