package planner_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// upsetInAnOutage returns a fleet 45 s after the last of three deaths or drains, which came while a zone was lost or withheld.
func upsetInAnOutage(t *testing.T, seed uint64) *simulate.Cluster {
	random := seeded(seed)
	each := 4 + random.IntN(3)
	w := generate(t, simulate.Spec{Seed: seed, Modules: 10 + random.IntN(20), Machines: 1.2 + 2*random.Float64()})
	c := inZones(newCluster(w, 3*each, seed), each, each, each)
	c.Rate /= 4
	serve(t, c, time.Duration(random.IntN(40))*time.Second)
	pause := func() { c.Run(time.Duration(1+random.IntN(40)) * simulate.Tick) }
	if !c.Planner.Moving() {
		c.Planner.Exchange(shuffledPlaces(c, random))
		pause()
	}
	c.MayLose, c.Controls.Rollout = true, random.IntN(2) == 0
	lost := random.IntN(3) > 0
	for _, m := range c.Machines[:each] {
		m.Down, m.Withheld = lost, !lost
	}
	for range 3 {
		if random.IntN(3) == 0 {
			replan(c, throughLog(t, c.Planner.State()))
		}
		pause()
		m := c.Machines[each+random.IntN(2*each)]
		if random.IntN(2) == 0 {
			m.Down = true
		} else {
			m.Draining = true
		}
	}
	c.Run(40 * time.Second)
	c.MayLose = false
	c.Run(5 * time.Second)
	return c
}

// The planner holds its layout while a zone is lost or withheld. That must hold up no repair and no drain.
func TestRepairsAndDrainsGoOnThroughAZonesOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*upsetSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := upsetInAnOutage(t, seed)
			wantDrained(t, c)
			if t.Failed() || c.Violation != nil || c.Planner.Problem() != nil {
				t.Errorf("the planner's problem is %v, after %q", c.Planner.Problem(), c.Planner.TakeNotes())
			}
		})
	}
}

// In these runs, machines that stay also want to give up the modules of one that drains.
func TestADrainingMachineIsTheFirstToGiveUpAModule(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{99, 184} {
		wantDrained(t, upsetInAnOutage(t, seed))
	}
}

// Under one seed in a hundred, the machines that are to take a module have no memory for it yet. A change of the search changes which.
func TestADrainDoesNotWaitForAModuleThatIsShortOfReplicas(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{285, 365} {
		wantDrained(t, upsetInAnOutage(t, seed))
	}
}

func TestNoRepairOrDrainWaitsForItsTurnInARegrouping(t *testing.T) {
	t.Parallel()
	for name, dies := range map[string]bool{"repair": true, "drain": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(larkspur(t), 24, 1)
			c.Rate /= 4
			serve(t, c, 90*time.Second)
			c.Planner.Exchange(shuffledPlaces(c, seeded(1)))
			c.Run(time.Second)
			struck := holders(c, "ledger")
			for _, m := range struck {
				m.Down, m.Draining = dies, !dies
			}
			c.MayLose = dies
			c.Run(16 * time.Second) // The ledger has a limit, so it waits 13 s for the leases of dead machines.
			if len(holders(c, "ledger")) == 0 {
				t.Error("the ledger has no replica")
			}
			wantDrained(t, c)
		})
	}
}

func wantDrained(t *testing.T, c *simulate.Cluster) {
	t.Helper()
	if err := checkDrained(c); err != nil {
		t.Error(err)
	}
}

func checkDrained(c *simulate.Cluster) (err error) {
	for _, m := range c.Machines {
		if m.Draining && !m.Down && len(m.Running()) > 0 {
			err = errors.Join(err, fmt.Errorf("%s is drained, and runs %v", m.Name, m.Running()))
		}
	}
	return err
}

func shuffledPlaces(c *simulate.Cluster, random *rand.Rand) map[string]string {
	places := map[string]string{}
	for i, other := range random.Perm(len(c.Machines)) {
		places[c.Machines[i].Name] = c.Machines[other].Name
	}
	return places
}
