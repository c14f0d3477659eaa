package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
)

// callState is the part of a call that does not depend on its types. It is kept out of
// the generic functions, because those are compiled in the caller's package, where
// nothing of this one is inlined. A plain call's time is mostly that of the functions
// that it passes through, so they are few.
type callState struct {
	scope *scope
	from  *frame
	site  *traffic.Site
	depth int
	// generation is the edge's, from when the call was counted.
	generation uint32
	// replica is nil unless the call may stay in the process.
	replica *host.Replica
	cleanup callCleanup
	// apart is set if scope is the call's own, and can end before the caller's work
	// does. The caller must then not have to wait for the method.
	apart   bool
	sampled bool
	// counted is set if it is among its request's calls.
	counted bool
	// returned is set if the method did, and lasted if scope is known to have outlasted it.
	returned, lasted bool
}

// callCleanup is what a call must release, however it ends. A plain call has none.
type callCleanup struct {
	any    bool
	paused bool // the meter is
	meter  *traffic.Meter
	scope  *scope
	span   spans.Span
	timed  *timing.Span
	txn    *txn.Scope
	// concerned is told of the call's error.
	concerned *txn.Scope
	// bodyLabels is set if the caller's labels tell of a transaction's body, since the call may change them.
	bodyLabels goroutine.Labels
	// recursive is the scope of a call that is counted in a recursion.
	recursive *scope
	listed    *cancellable
}

func (t *callCleanup) release(err *error) {
	if t.recursive != nil {
		t.recursive.endRecursiveCall(err)
	}
	if t.txn != nil {
		t.txn.Leave(*err)
	}
	if *err != nil {
		t.concerned.NoteError()
	}
	if t.bodyLabels != (goroutine.Labels{}) {
		t.bodyLabels.Restore()
	}
	if t.meter != nil {
		t.meter.EndCall(t.paused)
	}
	if t.listed != nil {
		t.listed.unlist()
	}
	if t.scope != nil {
		t.scope.end()
	}
	if t.span != nil {
		endCall(t.span, *err)
	}
	t.timed.End()
}

// begin looks for a replica here, or else says why the call is not made.
func (c *callState) begin(ctx context.Context, m *decl.Method) (err error) {
	from, ok := ctx.(*frame)
	if ok && !from.scope.metadata.traced() && !from.scope.timed.Open() && from.scope.txn == nil && (!txn.EverBody() || !from.needsCheck()) {
		c.scope = from.scope
	} else if from, err = c.derive(ctx, m); err != nil {
		return err
	}
	s := c.scope
	a := s.agent
	site := from.at.Site(m)
	if site == nil {
		to := a.bound(m)
		if to == nil {
			return a.notBound(ctx, m)
		}
		site = from.at.AddSite(to.binding, to.index, a.host.Replica(to.module) != nil)
	}
	c.from, c.site, c.depth = from, site, from.depth+1
	if d := a.config.Divert; site.Node.Refusal.Load() == nil && (d == nil || !d.Armed.Load() || !d.Wants(int(site.Method))) {
		c.replica = a.host.Replica(int(site.Module))
	}
	if !clock.Before(a.lease.end()) && !a.lease.valid() {
		return errNoLease
	}
	if beat := s.request.heartbeat; beat != nil || !s.request.owner.IsCurrent() { // A module may have kept the context.
		beat.noteActive()
		if err := s.request.refuseCopy(ctx); err != nil {
			return err
		}
	}
	if !s.lasts() {
		if err := c.checkScope(); err != nil {
			return err
		}
	}
	if site.Recursive || s.request.recursive || c.depth > surelyRecursive {
		c.cleanup.any, c.cleanup.recursive = true, s
		if err := a.recursions.beginCall(s.request.chain.tree, m.Name, c.depth, from.scope.own.Err() != nil); err != nil {
			return err
		}
	}
	if c.cleanup.scope != nil {
		a.noteDeadline(ctx, site.Node)
	}
	if c.apart || s.request.mayBeLeftBehind() {
		c.cleanup.any, c.cleanup.listed = true, s.request.listStep(ctx)
	}
	if from.meter != nil {
		c.cleanup.any, c.cleanup.meter, c.cleanup.paused = true, from.meter, from.meter.BeginCall(site.Edge)
	}
	return nil
}

// checkScope refuses the call if its scope has ended.
func (c *callState) checkScope() error {
	live := c.scope.parent // runApart needs no standard context
	if !c.apart {
		live = c.scope.context()
	}
	if err := live.Err(); err != nil {
		return outcome.Refused("%s was not started: %w", c.site.Contract.Name, err)
	}
	return nil
}

// derive finds the caller's frame and the call's scope, for a context that the program
// has wrapped, or that is traced, timed or in a transaction.
func (c *callState) derive(ctx context.Context, m *decl.Method) (*frame, error) {
	from := frameOf(ctx)
	if m == nil {
		return nil, decl.NotBound(m)
	}
	if from == nil {
		return nil, fmt.Errorf("calling %s needs a context from the runtime: that of a request, method, task or test", m.Name)
	}
	outer, md, done := from.scope, metadataOf(ctx), ctx.Done()
	if span := outer.agent.traceCall(ctx, m); span != nil {
		md, c.cleanup.any, c.cleanup.span = md.in(span), true, span
	}
	if to := outer.agent.bound(m); to != nil && outer.timed.Open() {
		c.cleanup.any, c.cleanup.timed = true, outer.timed.Child(to.module)
	}
	if err := c.enterTransaction(ctx, from); err != nil {
		return nil, fmt.Errorf("calling %s: %w", m.Name, err)
	}
	inherited := done == from.Done()
	if inherited && md == outer.metadata && c.cleanup.timed == nil && c.cleanup.txn == outer.txn {
		c.scope = outer
		return from, nil
	}
	if md.size() > maxMetadata {
		return nil, fmt.Errorf("calling %s: its metadata is over the limit of %d bytes", m.Name, maxMetadata)
	}
	if !inherited {
		if err := outer.request.admitStep(ctx); err != nil {
			return nil, err
		}
	}
	a := outer.agent
	s := &scope{agent: a, request: outer.request, parent: ctx, lease: a.lease.term.Load().ctx, metadata: md, timed: c.cleanup.timed, txn: c.cleanup.txn}
	c.scope = s
	if inherited {
		s.lease = outer.lease
		s.watched.Store(outer.watched.Load()) // Done has set it
		s.bare.Store(outer.bare.Load())
	} else {
		c.apart, c.cleanup.any, c.cleanup.scope = done != nil, true, s
	}
	return from, nil
}

// enter counts the call. If replica is then still set, the call stays in the process,
// and must leave; and unless it is apart or sampled, enter returns its frame.
//
// The count is also what holds the replica open: a replica is withdrawn before its
// drain reads the counts, so either the call sees that, or the drain sees the call.
func (c *callState) enter() *frame {
	s, site := c.scope, c.site
	c.generation = site.Edge.Generation()
	c.sampled = site.Edge.Count()
	if c.replica == nil || c.replica != s.agent.host.Replica(int(site.Module)) {
		c.replica = nil
		site.Edge.Leave(c.generation)
		return nil
	}
	if c.apart || !s.request.owner.IsCurrent() {
		c.counted = true
		s.request.begin()
	}
	if c.apart || c.sampled {
		return nil
	}
	var f *frame
	if uint(site.Frame) < uint(len(s.frames)) { // as s.frame, without a look at the position
		f = &s.frames[site.Frame]
	} else {
		f = s.frame(site.To, c.depth)
	}
	if txn.EverBody() && (c.counted || f.moduleTransactions().ever.Load()) { // A txn.Owner must not have the bodies of another call.
		return &frame{scope: s, at: site.To, depth: c.depth}
	}
	return f
}

// leave is deferred. It turns a method's panic into its error.
func (c *callState) leave(err *error) {
	c.lasted = c.scope.lasts() || c.scope.context().Err() == nil
	if c.lasted {
		if *err != nil || !c.returned {
			c.scope.request.countError(c.site.Node)
		}
		c.site.Edge.Finish(c.generation)
	} else {
		c.site.Edge.Abandon(c.generation)
	}
	if c.counted {
		c.scope.request.end()
	}
	if !c.returned {
		c.panicked(err, recover())
	}
}

func (c *callState) panicked(err *error, value any) {
	*err = travel.Copy(c.scope.frame(c.site.To, c.depth).panicked(c.site.Contract.Name, value), c.scope)
}

// awaitLocalCalls returns once none runs in a module whose replica is withdrawn.
func (a *Agent) awaitLocalCalls(module int) {
	backoff := sleep.Backoff{First: 100 * time.Microsecond, Longest: 20 * time.Millisecond}
	for a.graph.Running(module) {
		time.Sleep(backoff.Next())
	}
}

// failure returns the error of a local call whose method returned err. If its context
// has ended with late, the caller of another process would have stopped waiting.
func (c *callState) failure(err, late error) error {
	if late != nil {
		err = abandoned(c.site.Contract.Name, late)
	}
	return c.scope.note(c.noteFailed(err, false, ""))
}

func abandoned(method string, late error) error {
	return outcome.Unknown("%s was abandoned: %w", method, late)
}
