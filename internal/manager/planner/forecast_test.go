package planner_test

import (
	"fmt"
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

// brokenForecast loses the zone that a fleet can least spare, at a multiple of the usual rate. It returns whether
// the fleet was to survive that, and an error if it was, but requests then failed for lack of CPU.
func brokenForecast(t *testing.T, seed uint64, rate float64, sizes ...int) (survives bool, _ error) {
	c := warmed(t, fmt.Sprint("in zones ", sizes, seed), func() *simulate.Cluster {
		return serve(t, inZones(newCluster(larkspur(t), sizes[0]+sizes[1]+sizes[2], seed), sizes...), time.Minute)
	})
	c.Rate *= rate
	c.Run(40 * time.Second)
	loss := c.Planner.Summary().ZoneLoss
	if !loss.Survives {
		return false, nil
	}
	c.MayLose = true
	c.Planner.TakeNotes()
	setDown(c, loss.Zone, true)
	for second := range 50 {
		if c.Run(time.Second); c.Last.Failed > 0 {
			return true, fmt.Errorf("the fleet %v, but after %d s %.2f of the requests fail: %q", loss, second, c.Last.Failed, c.Planner.TakeNotes())
		}
	}
	return true, nil
}

func TestSurvivorsThatFailNothingMakeNoMoveThatWould(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		if survives, err := brokenForecast(t, seed+1, 1.3, 4, 4, 4); !survives || err != nil {
			t.Errorf("with seed %d the forecast is %v: %v", seed+1, survives, err)
		}
	}
}

func TestTheForecastCountsTheCallsThatARepairAdds(t *testing.T) {
	t.Parallel()
	if _, err := brokenForecast(t, 2, 1.1, 2, 2, 2); err != nil {
		t.Error(err)
	}
}

func TestTheForecastHoldsNearItsBoundInUnevenZones(t *testing.T) {
	t.Parallel()
	if survives, err := brokenForecast(t, 2, 1.3, 12, 8, 4); !survives || err != nil {
		t.Errorf("the forecast is %v: %v", survives, err)
	}
}

func TestTheForecastHoldsNearItsBoundOnSixMachines(t *testing.T) {
	t.Parallel()
	survivors := 0
	for _, seed := range []uint64{5, 9} {
		for _, rate := range []float64{0.4, 0.8, 1.1, 1.3} {
			survives, err := brokenForecast(t, seed, rate, 2, 2, 2)
			if err != nil {
				t.Errorf("with seed %d, at %v times the rate: %v", seed, rate, err)
			}
			if survives {
				survivors++
			}
		}
	}
	if survivors == 0 {
		t.Error("no load was light enough to survive")
	}
}

// Machines that open their modules are busy, so an autoscaler that counted that would never stop adding more.
func TestMachinesThatJoinDoNotRaiseTheNumberNeeded(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 12, 1), 4, 4, 4), time.Minute)
	before := c.Planner.Summary().ZoneLoss.MachinesNeeded
	for i := range 12 {
		c.AddMachine().Zone = fmt.Sprint("zone", i%3)
	}
	for second := range 20 {
		c.Run(time.Second)
		if now := c.Planner.Summary().ZoneLoss.MachinesNeeded; now > before {
			t.Fatalf("%d machines were needed, and %d s after more joined, %d are", before, second, now)
		}
	}
}
