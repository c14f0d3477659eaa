package planner_test

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// Larkspur's phases.
const usualMix, burstMix, shiftedMix = 0, 2, 6

// settled returns Larkspur after its first regrouping, with no better layout in sight.
func settled(t *testing.T, machines int) *simulate.Cluster {
	c := serve(t, newCluster(larkspur(t), machines, 1), 80*time.Second)
	c.Planner.ScaleEffort(quick / 4)
	return c
}

func TestNoiseAndBurstsChangeNoShape(t *testing.T) {
	t.Parallel()
	c := simulate.New(larkspur(t), 40, 1)
	c.Planner.ScaleEffort(0.3)
	serve(t, c, time.Minute).Planner.ScaleEffort(quick)
	before := c.Planner.Summary().Starts
	for range 4 {
		c.SetPhase(burstMix)
		c.Run(10 * time.Second)
		c.SetPhase(usualMix)
		c.Run(20 * time.Second)
	}
	if after := c.Planner.Summary().Starts; after != before {
		t.Errorf("starts went from %+v to %+v", before, after)
	}
}

func TestAChangeOfLoadAloneChangesNoShape(t *testing.T) {
	t.Parallel()
	c := settled(t, 40)
	c.Planner.ScaleEffort(quick)
	before := c.Planner.Summary().Starts
	// Busier machines batch their packets, so each call costs them less.
	c.Rate, c.Network = 2*c.Rate, 0.7
	if c.Run(3 * time.Minute); c.Planner.Summary().Starts != before {
		t.Errorf("starts went from %+v to %+v: %q", before, c.Planner.Summary().Starts, c.Planner.TakeNotes())
	}
}

func TestALoadThatComesInPulsesSkewsNoCost(t *testing.T) {
	t.Parallel()
	costs := func(offset time.Duration, pause float64) []layout.Node {
		c := newCluster(larkspur(t), 8, 1)
		c.Rate, c.Network, c.Staggered = 8000, 0.5, true
		serve(t, c, time.Minute+offset)
		for range 30 {
			c.Rate = pause
			c.Run(2 * time.Second)
			c.Rate = 8000
			c.Run(4 * time.Second)
		}
		model, _ := c.Planner.Instance()
		return model.Traffic.Nodes
	}
	even := costs(0, 8000)
	for _, offset := range []time.Duration{0, time.Second} {
		for i, node := range costs(offset, 1) {
			if want := even[i].CPU; math.Abs(node.CPU-want) > 5+want/5 {
				t.Errorf("a run in module %d costs %.0f µs, and %.0f under an even load", node.Module, node.CPU, want)
			}
		}
	}
}

func TestALastingShiftIsFollowedUnlessFrozen(t *testing.T) {
	t.Parallel()
	for _, frozen := range []bool{false, true} {
		c := settled(t, 40)
		before := placement(c)
		c.Controls.Frozen = frozen
		c.Planner.ScaleEffort(quick)
		c.SetPhase(burstMix)
		c.Run(time.Minute)
		if moved := !reflect.DeepEqual(before, placement(c)); moved == frozen || moved != (c.Last.Busiest <= 1.25) {
			t.Errorf("frozen %v: moved is %v, and the busiest machine has %.2f times the mean", frozen, moved, c.Last.Busiest)
		}
	}
}

func TestOverloadFromAColdStartEndsQuickly(t *testing.T) {
	t.Parallel()
	c := newCluster(shuffled(t, larkspur(t)), 20, 1)
	c.Network, c.Rate = 3, c.Rate*0.7
	if serve(t, c, 2*time.Second); c.Last.Failed < 0.5 {
		t.Fatalf("the first layout should have been overloaded: %+v", c.Last)
	}
	// A saturated machine may be taken for silent, which must not hold the others up.
	c.Machines[3].Down = true
	if c.Run(20 * time.Second); c.Last.Failed > 0 {
		t.Errorf("after 20 s: %+v", c.Last)
	}
}

func TestAStepWithNoNewsKeepsThePlan(t *testing.T) {
	t.Parallel()
	c := settled(t, 20)
	c.Controls.Frozen = true
	c.Run(30 * time.Second)
	revision := c.Planner.Revision()
	plan, changed := c.Planner.Step(c.Now+1, c.Present(), c.Controls)
	if changed || plan.Routes != c.Plan.Routes || c.Planner.Revision() != revision {
		t.Errorf("changed is %v, and the routes went from %p to %p", changed, c.Plan.Routes, plan.Routes)
	}
}

func TestAMachineThatDiesAndReturnsMovesNoOther(t *testing.T) {
	t.Parallel()
	c := settled(t, 20)
	before := placement(c)
	for _, m := range []*simulate.Machine{c.Machines[0], holders(c, "ledger")[0]} {
		m.Crash()
		m.Down = true
		c.Run(20 * time.Second)
		m.Down = false
		c.Run(10 * time.Second)
		if after := placement(c); !reflect.DeepEqual(before, after) {
			t.Fatalf("after %s came back, the placement went from %v to %v", m.Name, before, after)
		}
	}
}

func TestALostModuleIsStartedAgainEvenWhileFrozen(t *testing.T) {
	t.Parallel()
	// A limited module has to wait until its old replicas' leases have run out.
	for name, wait := range map[string]time.Duration{"forecast": 8 * time.Second, "ledger": 18 * time.Second} {
		c := settled(t, 20)
		c.Controls.Frozen, c.MayLose = true, true
		lost := holders(c, name)
		for _, m := range lost {
			m.Down = true
		}
		if c.Run(wait); len(holders(c, name)) == 0 {
			t.Errorf("nothing runs %s: %s", name, c.Planner.Summary().Pending)
		}
	}
}

func TestDrainingAndJoiningLoseNoModule(t *testing.T) {
	t.Parallel()
	c := settled(t, 12)
	c.Controls.Frozen = true
	draining := holders(c, "ledger")
	for _, m := range draining {
		m.Draining = true
	}
	joiner := c.AddMachine()
	c.Run(40 * time.Second)
	if slices.ContainsFunc(draining, func(m *simulate.Machine) bool { return len(m.Running()) > 0 }) || len(joiner.Running()) == 0 {
		t.Errorf("the placement is %v, waiting for %q", placement(c), c.Planner.Summary().Pending)
	}
}

func TestAStalledMachineDoesNotHoldUpAVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(larkspur(t), 60, 1)
	c.Machines[0].Stalled = true
	if !c.RunUntilReady(20 * time.Second) {
		_, reason := c.Planner.Ready()
		t.Error(reason)
	}
}

// throughLog returns s as a new leader would read it.
func throughLog(t *testing.T, s *planner.State) (read *planner.State) {
	encoded, err := cbor.Marshal(s)
	if err == nil {
		err = cbor.Unmarshal(encoded, &read)
	}
	if err != nil {
		t.Fatal(err)
	}
	return read
}

func TestANewLeaderCarriesOn(t *testing.T) {
	t.Parallel()
	c := settled(t, 20)
	c.Controls.Frozen = true
	before, remote := placement(c), c.Last.Remote[0]
	for _, state := range []*planner.State{throughLog(t, c.Planner.State()), nil} {
		replan(c, state)
		c.Run(2 * time.Second)
		if ready, reason := c.Planner.Ready(); !ready || !reflect.DeepEqual(before, placement(c)) ||
			state != nil && c.Last.Remote[0] > remote+0.5 {
			t.Errorf("with state %v: ready %v %q, %+v, and the placement went from %v to %v",
				state != nil, ready, reason, c.Last, before, placement(c))
		}
	}
}

func TestNonsenseInReportsIsIgnored(t *testing.T) {
	t.Parallel()
	c := serve(t, newCluster(generate(t, simulate.Spec{Seed: 1, Modules: 12, Machines: 2}), 6, 1), 0)
	random := seeded(1)
	index := func() int { return random.IntN(24) - 3 }
	for range 30 {
		profile := control.Profile{Version: c.Release.Version}
		for range 40 {
			profile.Routes = append(profile.Routes, control.RouteTraffic{Route: index(), Requests: random.Uint64N(3)})
			profile.Edges = append(profile.Edges, control.Edge{
				Route: index(), From: index(), To: index(), Calls: random.Uint64N(300), Overlapped: random.Uint64N(300),
			})
			profile.Costs = append(profile.Costs, control.Cost{
				Route: index(), Method: index(), Samples: random.Uint64N(2), CPU: time.Duration(index()),
			})
		}
		c.Planner.Observe(c.Now, "stranger", control.Report{Profiles: []control.Profile{profile}})
		c.Run(time.Second)
	}
	if _, err := json.Marshal([]any{c.Plan, c.Planner.Summary(), c.Planner.State()}); err != nil {
		t.Error(err) // as for a number that is not finite
	}
}

func TestRandomUpsetsBreakNoRuleAndHeal(t *testing.T) {
	seeds := []uint64{163} // A machine returns to a new leader while a draining one has a limited module.
	for seed := range uint64(*upsetSeeds) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := seeded(seed)
			fill := 1.2 + 2*random.Float64()
			w := generate(t, simulate.Spec{Seed: seed, Modules: 10 + random.IntN(20), Machines: fill})
			c := serve(t, newCluster(w, int(fill)+2+random.IntN(10), seed), 0)
			for range 15 {
				upset(t, c, random.IntN(8), c.Machines[random.IntN(len(c.Machines))])
				c.Run(time.Duration(1+random.IntN(60)) * simulate.Tick)
			}
			c.Controls = planner.Controls{}
			for _, m := range c.Machines {
				m.Down, m.Draining = false, false
			}
			c.Run(40 * time.Second)
			c.MayLose = false
			if c.Run(10 * time.Second); c.Planner.Problem() != nil {
				t.Error(c.Planner.Problem())
			}
		})
	}
}

func upset(t *testing.T, c *simulate.Cluster, which int, m *simulate.Machine) {
	switch which {
	case 0:
		m.Crash()
		m.Down, c.MayLose = !m.Down, true
	case 1:
		m.Draining = !m.Draining
	case 2:
		c.AddMachine()
	case 3:
		c.Controls.Frozen = !c.Controls.Frozen
	case 4:
		replan(c, throughLog(t, c.Planner.State()))
	case 5:
		c.Controls.Apart = [][2]string{{"m2", "m3"}}[:1-len(c.Controls.Apart)]
	default:
		slices.Reverse(c.Mix)
	}
}

func TestAFewEarlyRequestsDecideNothing(t *testing.T) {
	t.Parallel()
	c := measuredCosts(newCluster(larkspur(t), 60, 1))
	peak := c.Rate
	c.Rate = 2
	if serve(t, c, 20*time.Second); c.Planner.Summary().Starts.Move > 0 {
		t.Errorf("it regrouped for 40 requests: %q", c.Planner.TakeNotes())
	}
	c.Rate = peak / 10
	c.Run(time.Minute)
	// The simulated calls cost 350 µs.
	if model, _ := c.Planner.Instance(); model.Traffic.Call < 280 || model.Traffic.Call > 420 {
		t.Errorf("a call is taken to cost %.0f µs", model.Traffic.Call)
	}
}

func TestAFleetThatIsEvenlyOverloadedStaysPut(t *testing.T) {
	t.Parallel()
	c := settled(t, 40)
	c.Planner.ScaleEffort(quick)
	before := c.Planner.Summary().Starts
	c.Rate *= 5
	if c.Run(time.Minute); c.Last.Failed == 0 || c.Planner.Summary().Starts != before {
		t.Errorf("%+v, after %q", c.Last, c.Planner.TakeNotes())
	}
}

func TestAnOverloadIsRegroupedOnlyIfThatCuresIt(t *testing.T) {
	t.Parallel()
	for load, curable := range map[float64]bool{3: true, 5: false} {
		c := settled(t, 40)
		c.Planner.ScaleEffort(quick)
		before := c.Planner.Summary().Starts
		c.Rate *= load
		c.SetPhase(burstMix)
		c.Run(time.Minute)
		if moved := c.Planner.Summary().Starts != before; moved != curable || curable != (c.Last.Failed < 0.1) {
			t.Errorf("at %v times the load, %.2f of requests fail after %q", load, c.Last.Failed, c.Planner.TakeNotes())
		}
	}
}
