package planner_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// halfBusy returns three equal zones on a dear network, at about the most load with which they can lose one.
func halfBusy(t *testing.T, each int, seed uint64) *simulate.Cluster {
	return warmed(t, fmt.Sprint("half busy ", each, seed), func() *simulate.Cluster {
		c := inZones(newCluster(larkspur(t), 3*each, seed), each, each, each)
		c.Costs, c.Staggered = simulate.Packets, true
		c.Rate *= 0.3
		serve(t, c, 50*time.Second)
		c.Rate = 0.5 * float64(3*each) * 1e6 / c.Last.CPU
		c.Run(90 * time.Second)
		c.Planner.TakeNotes()
		return c
	})
}

func wantNoMoves(t *testing.T, c *simulate.Cluster, during func()) {
	t.Helper()
	before := c.Planner.Summary().Starts.Move
	during()
	if moves := c.Planner.Summary().Starts.Move - before; moves > 0 || c.Last.Failed > 0 {
		t.Errorf("%d modules moved, and %.2f of the requests fail: %q", moves, c.Last.Failed, c.Planner.TakeNotes())
	}
}

func TestAZoneThatReturnsMachineByMachineMovesNothing(t *testing.T) {
	t.Parallel()
	c := halfBusy(t, 20, 1)
	wantNoMoves(t, c, func() {
		setDown(c, "zone0", true)
		c.Run(time.Minute)
		for _, m := range c.Machines[:20] {
			m.Crash()
			m.Down = false
			c.Run(time.Second)
		}
		c.Run(90 * time.Second)
	})
}

func TestAZoneThatWasForgottenReturnsAsACopyOfTheOthers(t *testing.T) {
	t.Parallel()
	c := halfBusy(t, 20, 1)
	wantNoMoves(t, c, func() {
		setDown(c, "zone0", true)
		c.Run(10 * time.Second)
		c.Now = c.Now.Add(time.Hour)
		c.Run(10 * time.Second)
		for _, m := range c.Machines[:20] {
			m.Crash()
			m.Down = false
			c.Run(simulate.Tick)
		}
		c.Run(90 * time.Second)
	})
	if part := crossing(c); part > 0.05 {
		t.Errorf("%.2f of the calls cross zones", part)
	}
}

// On 24 machines the loss leaves the ledger with one replica, which the score would pay any price to mend.
func TestTheRequestsThatDieWithAZoneCauseNoMove(t *testing.T) {
	t.Parallel()
	c := halfBusy(t, 8, 1)
	c.Rate *= 0.9
	wantNoMoves(t, c, func() {
		setDown(c, holders(c, "ledger")[0].Zone, true)
		timeouts := control.RouteTraffic{Requests: 500, Outcomes: map[string]uint64{"failed": 500}}
		profile := control.Profile{Version: c.Release.Version, Routes: []control.RouteTraffic{timeouts}}
		for range 4 {
			c.Run(time.Second)
			c.Planner.Observe(c.Now, c.Present()[0].Name, control.Report{Elapsed: time.Second, CPU: time.Second, Profiles: []control.Profile{profile}})
		}
		c.Run(time.Minute)
	})
}

func TestMachinesThatDieInEveryZoneAreNotWaitedFor(t *testing.T) {
	t.Parallel()
	c := serve(t, inZones(newCluster(larkspur(t), 24, 1), 8, 8, 8), time.Minute)
	c.MayLose = true
	ledgers, dead := holders(c, "ledger"), map[string]int{}
	for _, m := range append(ledgers[:1:1], c.Machines...) {
		if !m.Down && m != ledgers[1] && dead[m.Zone] < 2 {
			m.Down = true
			dead[m.Zone]++
		}
	}
	c.Run(90 * time.Second)
	if n := len(holders(c, "ledger")); n != 2 {
		t.Errorf("the ledger has %d replicas", n)
	}
}

func TestTheSurvivorsRoutingIgnoresAZoneThatIsStillStarting(t *testing.T) {
	t.Parallel()
	c := halfBusy(t, 10, 1)
	setDown(c, "zone0", true)
	c.Run(20 * time.Second)
	before := c.Last.Peak
	for i, m := range c.Machines[:10] {
		m.Crash()
		m.Down, m.Withheld, m.Stalled = false, true, i >= 4
	}
	for second := range 15 {
		c.Run(time.Second)
		if c.Last.Peak > before+0.05 {
			t.Fatalf("after %d s the busiest survivor has gone from %.2f to %.2f", second, before, c.Last.Peak)
		}
	}
}

func TestAZoneThatIsLostWhileAVersionIsMeasuredKeepsItsPlaces(t *testing.T) {
	t.Parallel()
	c := halfBusy(t, 10, 1)
	before := placement(c)
	c.Deploy(c.Workload, c.Planner.State())
	c.Planner.ScaleEffort(quick)
	c.Run(time.Second)
	setDown(c, "zone0", true)
	c.Controls.Silent = map[string]time.Duration{}
	for _, m := range c.Machines[:10] {
		m.Crash()
		c.Controls.Silent[m.Name] = time.Minute
	}
	serve(t, c, 40*time.Second)
	setDown(c, "", false)
	c.Controls.Silent = nil
	c.Run(20 * time.Second)
	if after := placement(c); !slices.EqualFunc(after, before, slices.Equal) {
		t.Errorf("the machines ran %v, and now run %v", before[:10], after[:10])
	}
}

// These zones were named after the layout was made, so the survivors have uneven shares of its kinds.
func TestAVersionThatIsPlacedWithoutAZoneKeepsTheSurvivorsPlaces(t *testing.T) {
	t.Parallel()
	c := serve(t, newCluster(larkspur(t), 60, 1), 90*time.Second)
	before := placement(c)
	byKind := slices.SortedStableFunc(slices.Values(c.Machines), func(a, b *simulate.Machine) int { return slices.Compare(a.Running(), b.Running()) })
	c.Controls.Silent = map[string]time.Duration{}
	for i, m := range byKind {
		m.Zone = []string{"a", "b"}[i/30]
		if i%3 == 0 {
			m.Zone, m.Down, c.Controls.Silent[m.Name] = "lost", true, time.Second
		}
	}
	c.Deploy(c.Workload, c.Planner.State())
	serve(t, c, 10*time.Second)
	for i, m := range c.Machines {
		if !m.Down && !slices.Equal(m.Running(), before[i]) {
			t.Errorf("%s ran %v, and now runs %v", m.Name, before[i], m.Running())
		}
	}
}

func TestTheForecastIsNearTheSurvivorsLoad(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := halfBusy(t, 4, seed+1)
		forecast := c.Planner.Summary().ZoneLoss
		c.Controls.Frozen = true
		setDown(c, forecast.Zone, true)
		c.Run(15 * time.Second)
		if math.Abs(c.Last.Peak-forecast.CPU) > 0.05 {
			t.Errorf("the fleet %v, but they need %.2f", forecast, c.Last.Peak)
		}
	}
}

func TestAMoveIsGivenUpWhenAZoneIsLostWithTheLeader(t *testing.T) {
	t.Parallel()
	c := halfBusy(t, 10, 1)
	places := map[string]string{}
	for i, m := range c.Machines {
		places[m.Name] = c.Machines[i/10*10+9-i%10].Name
	}
	before := placement(c)
	c.Planner.Exchange(places)
	setDown(c, "zone0", true)
	replan(c, c.Planner.State())
	c.Run(30 * time.Second)
	if !slices.EqualFunc(placement(c), before, slices.Equal) {
		t.Errorf("the survivors went on moving: %+v", c.Planner.Summary().Starts)
	}
}

func TestASaturatedSurvivorIsRelievedEvenInARollout(t *testing.T) {
	t.Parallel()
	c := halfBusy(t, 8, 1)
	c.Controls.Rollout = true
	ledgers := holders(c, "ledger")
	ledgers[1].Speed = 0.55
	setDown(c, ledgers[0].Zone, true)
	c.Run(time.Second)
	if c.Last.Failed == 0 {
		t.Fatal("no machine is short of CPU")
	}
	c.Run(9 * time.Second)
	if speed := c.Planner.State().Speeds[ledgers[1].Name]; speed > 0.8 {
		t.Errorf("routing takes the slow machine to have a speed of %.2f", speed)
	}
	c.Run(70 * time.Second)
	if c.Last.Failed > 0 {
		t.Errorf("%.2f of the requests still fail: %q", c.Last.Failed, c.Planner.TakeNotes())
	}
}
