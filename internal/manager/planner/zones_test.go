package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// inZones divides a cluster's machines, in order, into zones of the given sizes.
func inZones(c *simulate.Cluster, sizes ...int) *simulate.Cluster {
	next := 0
	for zone, size := range sizes {
		for range size {
			c.Machines[next].Zone = fmt.Sprint("zone", zone)
			next++
		}
	}
	return c
}

func setDown(c *simulate.Cluster, zone string, down bool) {
	for _, m := range c.Machines {
		m.Down = down && m.Zone == zone
	}
}

// wantSpread requires each module to be in as many of three zones as it has replicas for.
func wantSpread(t *testing.T, c *simulate.Cluster) {
	t.Helper()
	for _, module := range c.Workload.Modules {
		zones, machines := map[string]int{}, holders(c, module.Name)
		for _, m := range machines {
			zones[m.Zone]++
		}
		if len(zones) < 3 && (module.MaxShare == nil || len(zones) < len(machines)) {
			t.Errorf("%s runs in %v", module.Name, zones)
		}
	}
}

func TestEachZoneHoldsEveryModuleThatItCan(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{8, 8, 8}, {30, 18, 12}, {67, 67, 66}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			c := inZones(newCluster(larkspur(t), sizes[0]+sizes[1]+sizes[2], 1), sizes...)
			if sizes[0] > 2*sizes[2] {
				c.Planner.ScaleEffort(10 * quick) // A brief search does not suit zones as uneven as these.
			}
			wantSpread(t, serve(t, c, 90*time.Second))
		})
	}
}

func TestAFleetThatIsGivenZonesIsSpreadOverThemOnce(t *testing.T) {
	t.Parallel()
	c := serve(t, newCluster(larkspur(t), 60, 1), 90*time.Second)
	byKind := slices.SortedStableFunc(slices.Values(c.Machines), func(a, b *simulate.Machine) int { return slices.Compare(a.Running(), b.Running()) })
	for i, m := range byKind {
		m.Zone = fmt.Sprint("zone", i/20)
	}
	c.Run(3 * time.Minute)
	wantSpread(t, c)
	starts := c.Planner.Summary().Starts
	c.Run(2 * time.Minute)
	if later := c.Planner.Summary().Starts; later != starts {
		t.Errorf("the starts went on from %+v to %+v", starts, later)
	}
}

func TestAZonesLossAndReturnMoveNothingWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 60, 1), 20, 20, 20), 2*time.Minute)
	before := c.Planner.Summary()
	setDown(c, before.ZoneLoss.Zone, true)
	c.Run(2 * time.Minute)
	if forecast := before.ZoneLoss; !forecast.Survives || c.Last.Failed > 0 || c.Last.Peak > 1.25*forecast.CPU || c.Last.Peak < 0.8*forecast.CPU {
		t.Errorf("the forecast was %+v, and the fleet has %+v", forecast, c.Last)
	}
	setDown(c, "", false)
	c.Run(time.Minute)
	// The zone's copies of the two modules with a MaxShare start again, since the smaller fleet had no allowance for them.
	if after := c.Planner.Summary(); after.Starts.Move != before.Starts.Move || after.Starts.Repair > 4 {
		t.Errorf("the starts went from %+v to %+v", before.Starts, after.Starts)
	}
}

func TestAFleetOfTheSizeThatIsAskedForWouldSurvive(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 30, 1), 10, 10, 10), time.Minute)
	c.Rate *= 2.4
	c.Run(time.Minute)
	loss := c.Planner.Summary().ZoneLoss
	if loss.Survives || loss.MachinesNeeded <= 30 || loss.MachinesNeeded > 48 {
		t.Fatalf("the busiest machine has %.2f, and the forecast is %#v", c.Last.Peak, loss)
	}
	for i := 30; i < loss.MachinesNeeded; i++ {
		c.AddMachine().Zone = fmt.Sprint("zone", i%3)
	}
	c.Run(2 * time.Minute)
	if loss := c.Planner.Summary().ZoneLoss; !loss.Survives {
		t.Errorf("with %d machines, the forecast is %#v", len(c.Machines), loss)
	}
}

func TestALabelThatOnlyOneZoneHasIsNamed(t *testing.T) {
	t.Parallel()
	c := inZones(newCluster(larkspur(t), 24, 1), 8, 8, 8)
	c.Machines[9].Labels, c.Release.Program.Modules[moduleIndex(c, "spot")].Label = []string{"gpu"}, "gpu"
	replan(c, nil)
	loss := serve(t, c, 30*time.Second).Planner.Summary().ZoneLoss
	if loss.Survives || loss.Zone != "zone1" || !slices.Equal(loss.Homeless, []string{"spot"}) {
		t.Errorf("the forecast is %#v", loss)
	}
	if loss := serve(t, newCluster(larkspur(t), 9, 1), time.Second).Planner.Summary().ZoneLoss; loss != nil {
		t.Errorf("a fleet with no zones has the forecast %#v", loss)
	}
}

func TestSurvivorsThatAreOutOfRoomRegroupAtOnceEvenInARollout(t *testing.T) {
	t.Parallel()
	wantPromptRegrouping(t, 1)
}

// With this seed the lost zone has every replica of a module, so a repair has begun before requests are seen to fail.
func TestSurvivorsThatAreOutOfRoomDoNotWaitForARepair(t *testing.T) {
	t.Parallel()
	wantPromptRegrouping(t, 5)
}

func wantPromptRegrouping(t *testing.T, seed uint64) {
	c := serve(t, newCluster(larkspur(t), 24, seed), 90*time.Second)
	c.Controls.Rollout, c.MayLose = true, true
	c.Rate *= 1.5
	inZones(c, 12, 12)
	doomed := holders(c, "network")[2:]
	for _, m := range doomed {
		m.Zone = "doomed"
	}
	c.Run(20 * time.Second)
	c.Planner.TakeNotes()
	before := c.Planner.Summary().Starts
	setDown(c, "doomed", true)
	c.Run(5 * time.Second)
	if after := c.Planner.Summary().Starts; after.Move == before.Move {
		t.Errorf("without %d machines, the starts went from %+v to %+v, and the fleet has %+v", len(doomed), before, after, c.Last)
	}
	c.Run(10 * time.Second)
	if c.Last.Failed > 0 {
		t.Errorf("after 15 s, %.2f of the requests fail", c.Last.Failed)
	}
	c.Run(10 * time.Second)
	if c.Last.Failed > 0 {
		t.Errorf("after 25 s, %.2f of the requests fail: %q", c.Last.Failed, c.Planner.TakeNotes())
	}
}

func TestAZoneThatMissesARolloutReturnsToItsPlaces(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 60, 1), 20, 20, 20), 2*time.Minute)
	before := holders(c, "network")
	setDown(c, "zone0", true)
	c.Controls.Silent = map[string]time.Duration{}
	for _, m := range c.Machines[:20] {
		c.Controls.Silent[m.Name] = time.Minute
	}
	c.Deploy(c.Workload, c.Planner.State())
	c.Planner.ScaleEffort(quick)
	serve(t, c, time.Minute)
	setDown(c, "", false)
	c.Controls.Silent = nil
	c.Run(15 * time.Second)
	if after := holders(c, "network"); !slices.Equal(after, before) {
		t.Errorf("network ran on %d machines, and now on %d that are not all the same", len(before), len(after))
	}
}

// The ledger may have only two replicas here, so it moves by way of one.
func TestARolloutDoesNotPauseAMoveWithAModuleInOneZone(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 24, 1), 8, 8, 8), 2*time.Minute)
	from, places := holders(c, "ledger"), map[string]string{}
	to := slices.DeleteFunc(slices.Clone(c.Machines), func(m *simulate.Machine) bool { return slices.Contains(from, m) })
	for i, m := range from {
		to[i].Zone = from[1-i].Zone
		places[m.Name], places[to[i].Name] = to[i].Name, m.Name
	}
	c.Planner.Exchange(places)
	for range 400 {
		if len(holders(c, "ledger")) > 1 {
			c.Run(simulate.Tick)
		}
	}
	if len(holders(c, "ledger")) > 1 {
		t.Fatal("the ledger did not move:", c.Planner.TakeNotes())
	}
	c.Controls.Rollout = true
	c.Run(30 * time.Second)
	if now := holders(c, "ledger"); len(now) != 2 || now[0].Zone == now[1].Zone {
		t.Errorf("the move stands still: %s", c.Planner.Summary().Pending)
	}
}
