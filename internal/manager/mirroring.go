package manager

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/mirroring"
	"github.com/placewell/placewell/internal/manager/quotes"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// A new leader has heard each route's rate once it has led for so many of the nodes' reports.
const reportsForRates = 3

// mirrorWatch is the leader's watch over the copies of requests for the version that is starting.
type mirrorWatch struct {
	mu      sync.Mutex
	version control.Version
	// watch is nil while version is 0.
	watch *mirroring.Watch
}

// tryOnCopies adds the copies' verdict to the facts about a version that is starting, and returns the orders for them.
func (c *rolloutRunner) tryOnCopies(state *rollout.State, next *placer, nodes []fleet.Node, facts *rollout.Facts) *control.Mirror {
	active, old := state.Active(), c.releaseOf(state.Serving.Version)
	// A build that starts again for a new secret has served, and may rightly answer otherwise.
	served := active.Rollback || active.Again || state.Restored
	if active.Phase != rollout.Starting || active.Version != next.release.Version || served || old == nil {
		return nil
	}
	placement := next.placement.Load()
	known := mirroring.Facts{Runnable: placement != nil && placement.Ready, Ready: facts.Ready, Overloaded: facts.Overloaded, Crash: crashOf(active.Version, nodes)}
	describeMachines(&known, nodes)
	if time.Since(c.began) > reportsForRates*reportEvery(len(nodes)) {
		known.PerSecond = []float64{}
		for _, route := range c.traffic.Routes(time.Now(), &old.Program) {
			known.PerSecond = append(known.PerSecond, route.Recent.PerSecond)
		}
	}
	m := &c.mirror
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.version != active.Version {
		config := mirroring.Config{Old: old, New: next.release, Expected: active.Exempt, Slowdown: active.Margins.Slowdown}
		if active.Urgent {
			config.Skip = "the deploy is urgent"
		}
		m.version, m.watch = active.Version, mirroring.New(clock.Now(), config)
	}
	verdict := m.watch.Step(clock.Now(), known)
	switch {
	case facts.Failed != "":
	case verdict.Failed != "":
		facts.Ready, facts.Failed = false, verdict.Failed
	case facts.Ready && verdict.Waiting != "":
		facts.Ready, facts.Waiting, facts.Trying = false, verdict.Waiting, true
	}
	return verdict.Orders
}

// describeMachines fills in how busy they are, and how long silent.
func describeMachines(facts *mirroring.Facts, nodes []fleet.Node) {
	var busy, up float64
	for _, n := range nodes {
		if facts.Unheard = append(facts.Unheard, n.Unheard); !n.Up {
			continue
		}
		if busy, up = busy+n.CPU, up+1; n.CPU >= facts.Busiest {
			facts.Busiest, facts.Cores = n.CPU, n.Machine.Cores
		}
	}
	facts.Busy = busy / max(up, 1)
}

// crashOf describes an exit of one of a version's processes, or returns "".
func crashOf(version control.Version, nodes []fleet.Node) string {
	for _, n := range nodes {
		for _, p := range n.Find(version).Processes {
			if p.LastExit != nil {
				return fmt.Sprintf("On %s: %s", n.Machine.Name, p.LastExit.Cause)
			}
		}
	}
	return ""
}

// noteTried returns next with the report on the copies, if it is the state that cuts to their version or drops it for what they showed.
func (c *rolloutRunner) noteTried(next *rollout.State) *rollout.State {
	m, active := &c.mirror, c.state().Active()
	m.mu.Lock()
	defer m.mu.Unlock()
	if active.Version != m.version || active.Phase != rollout.Starting || next.Serving.Version != m.version && !m.watch.Failed() {
		return next
	}
	report := m.watch.Report()
	c.Logger.Info("copies of requests", "version", m.version, "report", quotes.Omit(report))
	return next.Tried(m.version, report)
}

func (s *session) tellMirrored(_ context.Context, tally control.MirrorTally) (control.None, error) {
	machine, m := s.link.Hear(), &s.mirror
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watch != nil && machine.Name != "" {
		m.watch.Tell(machine.Incarnation, tally)
	}
	return control.None{}, nil
}
