package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// An autoscaler follows the forecast, so one that took a busy fleet for an idle one would remove most of it.
func TestANewLeaderMakesNoForecastUntilItKnowsTheLoad(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 12, 1), 4, 4, 4), 20*time.Second)
	c.Rate *= 2.4
	c.Run(10 * time.Second)
	replan(c, c.Planner.State())
	for range 5 * time.Second / simulate.Tick {
		c.Run(simulate.Tick)
		if loss := c.Planner.Summary().ZoneLoss; loss != nil && (loss.Survives || loss.MachinesNeeded <= 12) {
			t.Fatalf("the busiest machine has %.2f, and the forecast is %#v", c.Last.Peak, loss)
		}
	}
	if c.Planner.Summary().ZoneLoss == nil {
		t.Error("there is still no forecast")
	}
}

func TestAModuleThatFitsOnlyOneZonesMachinesIsNamed(t *testing.T) {
	t.Parallel()
	w := larkspur(t)
	large := w.Modules[len(w.Modules)-1]
	large.MemoryMiB = 1.5 * w.Machine.ModuleMemoryMiB
	c := inZones(newCluster(w, 24, 1), 8, 8, 8)
	for _, m := range c.Machines[8:16] {
		m.ModuleMemory *= 2
	}
	loss := serve(t, c, 3*time.Second).Planner.Summary().ZoneLoss
	if loss.Survives || loss.Zone != "zone1" || !slices.Equal(loss.Homeless, []string{large.Name}) {
		t.Errorf("the forecast is %#v", loss)
	}
}
