package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// leaveLeaderless lets the machines finish what they were told to start.
func leaveLeaderless(c *simulate.Cluster, d time.Duration) {
	c.Leaderless = true
	c.Run(d)
	c.Leaderless = false
}

// A leader may be lost at any instant of a version's start, when its machines run only a part of their modules.
func TestAVersionThatStartsUnderTwoLeadersKeepsTheLayout(t *testing.T) {
	t.Parallel()
	c := settled(t, 40)
	blue, layout := throughLog(t, c.Planner.State()), placement(c)
	// Some machine is full to the last byte, and the next version measures a little larger.
	var fullest int64
	for _, m := range c.Machines {
		var held int64
		for i := range m.Processes {
			held += m.Processes[i].Held()
		}
		fullest = max(fullest, held)
	}
	for _, m := range c.Machines {
		m.ModuleMemory = fullest
	}
	c.Touch, c.Overcount, c.Controls.Rollout = 0.006, 100<<10, true
	for lostAt := time.Second / 2; lostAt < 20*time.Second; lostAt += 3 * time.Second / 2 {
		c.Deploy(c.Workload, blue)
		c.Run(time.Second / 4)
		// The log is written at the first step, and then only when the revision changes.
		logged, revision := throughLog(t, c.Planner.State()), c.Planner.Revision()
		if c.Run(lostAt); c.Planner.Revision() != revision {
			logged = throughLog(t, c.Planner.State())
		}
		starts := c.Planner.Summary().Starts.Initial
		leaveLeaderless(c, 4*time.Second)
		replan(c, logged)
		replan(c, throughLog(t, c.Planner.State()))
		serve(t, c, 20*time.Second)
		if !slices.EqualFunc(placement(c), layout, slices.Equal) {
			t.Errorf("with a leader lost after %v, requests make %.2f remote calls", lostAt, c.Last.MeanRemote)
		}
		if starts, replicas := starts+c.Planner.Summary().Starts.Initial, len(slices.Concat(layout...)); int(starts) > replicas*5/4 {
			t.Errorf("with a leader lost after %v, %d replicas took %d starts", lostAt, replicas, starts)
		}
	}
}

func TestAFirstDeployUnderTwoLeadersIsPlacedForItsSavedTraffic(t *testing.T) {
	t.Parallel()
	file := saveTraffic(t, newCluster(larkspur(t), 12, 1))
	for lostAt := simulate.Tick; lostAt < 8*time.Second; lostAt *= 2 {
		c := newCluster(larkspur(t), 60, 1)
		must.Pass(t, c.Planner.Assume(file))
		logged := throughLog(t, c.Planner.State())
		if c.Run(lostAt); c.Planner.Revision() == 0 {
			leaveLeaderless(c, 10*time.Second)
			replan(c, logged)
		}
		if serve(t, c, time.Second); c.Last.MeanRemote > 2.5 {
			t.Errorf("with a leader lost after %v, requests make %.2f remote calls", lostAt, c.Last.MeanRemote)
		}
	}
}
