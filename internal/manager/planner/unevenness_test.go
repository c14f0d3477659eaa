package planner_test

import (
	"slices"
	"testing"
	"time"
)

// An autoscaler stops its oldest machines, which are mostly of one kind.
func TestALayoutThatIsBrieflyUnevenDoesNotMultiplyTheNumberNeeded(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 30, 1), 10, 10, 10), time.Minute)
	before, routers := c.Planner.Summary().ZoneLoss.MachinesNeeded, holders(c, "routing")
	for _, m := range routers[:len(routers)-2] {
		m.Draining = true
	}
	var needed []int
	for range 20 {
		c.Run(time.Second)
		needed = append(needed, c.Planner.Summary().ZoneLoss.MachinesNeeded)
	}
	if slices.Max(needed) > max(before+3, 30) {
		t.Errorf("%d machines were needed, and then %v", before, needed)
	}
}

func TestDrainingEveryMachineOfAKindFailsNoRequest(t *testing.T) {
	t.Parallel()
	for _, module := range []string{"routing", "pricing", "sanctions"} {
		c := serve(t, inZones(newCluster(larkspur(t), 30, 1), 10, 10, 10), time.Minute)
		leaving := holders(c, module)
		for _, m := range leaving {
			m.Draining = true
		}
		for second := range 60 {
			if c.Run(time.Second); c.Last.Failed > 0 {
				t.Fatalf("%d s after the %d machines of %s were drained, %.2f of the requests fail: %q", second, len(leaving), module, c.Last.Failed, c.Planner.TakeNotes())
			}
		}
		if running := leaving[0].Running(); len(running) > 0 {
			t.Errorf("a machine of %s still runs %v", module, running)
		}
	}
}
