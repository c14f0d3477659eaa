package agent

import (
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/outcome"
)

// course is the part of a call that does not depend on its types. It is kept out of
// the generic functions, because those are compiled in the caller's package, where
// nothing from this package's imports is inlined.
type course struct {
	scope *scope
	// apart is set if scope is the call's own, and can end before the caller's work
	// does. The caller must then not have to wait for the method.
	apart bool

	to   *method
	edge *traffic.Edge
	// replica is nil unless the call may stay in the process.
	replica *host.Replica
	sampled bool
	// away is set if the call is counted in request.away.
	away bool
}

// begin looks for a replica here, or else says why it is not made.
func (c *course) begin(from *frame, m *decl.Method) error {
	s := c.scope
	a := s.agent
	if m == nil || m.ID >= len(a.methods) || a.methods[m.ID].binding == nil {
		return decl.NotBound(m)
	}
	if !a.lease.valid() {
		return errNoLease
	}
	if !s.lasts() {
		live := s.parent // runApart needs no standard context
		if !c.apart {
			live = s.context()
		}
		if err := live.Err(); err != nil {
			return outcome.Refused("%s was not started: %w", m.Name, err)
		}
	}
	to := &a.methods[m.ID]
	c.to, c.edge = to, from.node.Edge(to.index)
	if a.config.Divert == nil || !a.config.Divert(to.index) {
		c.replica = a.host.Replica(to.module)
	}
	return nil
}

// enter counts the call, and reports whether it stays in the process. If so, it must
// leave. The count is also what holds the replica open: a replica is withdrawn before
// its drain reads the counts, so either the call sees that, or the drain sees the call.
func (c *course) enter() bool {
	c.sampled = c.edge.Count()
	if c.replica == nil || c.replica != c.scope.agent.host.Replica(c.to.module) {
		c.edge.End()
		return false
	}
	if r := c.scope.request; c.apart || !r.entrant.IsCurrent() {
		c.away = true
		r.away.Add(1)
	}
	return true
}

func (c *course) leave() {
	c.edge.End()
	if c.away {
		c.scope.request.away.Add(-1)
	}
}

// awaitLocalCalls returns once none runs in a module whose replica is withdrawn.
func (a *Agent) awaitLocalCalls(module int) {
	const firstPause, lastPause = 100 * time.Microsecond, 20 * time.Millisecond
	for pause := firstPause; a.graph.Running(module); pause = min(2*pause, lastPause) {
		time.Sleep(pause)
	}
}

// failure returns the error of a local call whose method returned err. If its context
// has ended with late, the caller of another process would have stopped waiting.
func (c *course) failure(err, late error) error {
	if late != nil {
		err = outcome.Unknown("%s was abandoned: %w", c.to.binding.Contract().Name, late)
	}
	return c.scope.note(err)
}
