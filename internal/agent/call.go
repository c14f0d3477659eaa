package agent

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/buffer"
	"github.com/placewell/placewell/internal/outcome"
)

// Call runs a method at most once, here or in another process.
func Call[A, R any](ctx context.Context, m *decl.Method, arg A) (R, error) {
	if from, ok := ctx.(*frame); ok && !from.scope.metadata.traced() {
		return call[A, R](from, from.scope, m, arg, false)
	}
	return callDerived[A, R](ctx, m, arg)
}

// callDerived is Call with a context that the program has wrapped, or in a trace.
func callDerived[A, R any](ctx context.Context, m *decl.Method, arg A) (zero R, err error) {
	from := frameOf(ctx)
	if m == nil {
		return zero, decl.NotBound(m)
	}
	if from == nil {
		return zero, fmt.Errorf("calling %s needs a context from the runtime: that of a request, method, task or test", m.Name)
	}
	outer, md, done := from.scope, metadataOf(ctx), ctx.Done()
	if span := outer.agent.traceCall(ctx, m); span != nil {
		md = md.in(span)
		defer func() { endCall(span, err) }()
	}
	inherited := done == from.Done()
	if inherited && md == outer.metadata {
		return call[A, R](from, outer, m, arg, false)
	}
	if md.size() > maxMetadata {
		return zero, fmt.Errorf("calling %s: its metadata is over the limit of %d bytes", m.Name, maxMetadata)
	}
	a := outer.agent
	s := &scope{agent: a, request: outer.request, parent: ctx, lease: a.lease.term.Load().ctx, metadata: md}
	if inherited {
		s.lease = outer.lease
		s.watched.Store(outer.watched.Load()) // Done has set it
		return call[A, R](from, s, m, arg, false)
	}
	defer s.end()
	return call[A, R](from, s, m, arg, done != nil)
}

// call makes a call from a frame, in scope s. If apart is set, s can end before
// the caller's own work does, so the caller must not have to wait for the method.
func call[A, R any](from *frame, s *scope, m *decl.Method, arg A, apart bool) (result R, err error) {
	a := s.agent
	if m == nil || m.ID >= len(a.methods) || a.methods[m.ID].binding == nil {
		return result, decl.NotBound(m)
	}
	to := &a.methods[m.ID]
	b := to.binding.(*decl.Bound[A, R])
	live := s.context()
	if !a.lease.valid() {
		return result, errNoLease
	}
	if err := live.Err(); err != nil {
		return result, outcome.Refused("%s was not started: %w", m.Name, err)
	}

	edge := from.node.Edge(to.index)
	sampled := edge.Count()
	if from.meter != nil {
		defer from.meter.EndCall(from.meter.BeginCall(edge))
	}
	var key string
	if b.Key != nil {
		key = b.Key(arg)
	}
	replica := a.host.Replica(to.module)
	if replica == nil || b.Key != nil && !a.config.Router.Owns(to.module, key) || a.config.Divert != nil && a.config.Divert(to.index) {
		return callRemote(s, to, b, edge, key, arg)
	}
	if !b.FlatArg {
		if arg, err = b.Arg.Copy(arg); err != nil {
			return result, b.BadArg(err)
		}
	}
	if !replica.Enter() {
		return callRemote(s, to, b, edge, key, arg)
	}

	switch {
	case apart:
		result, err = runApart(s, replica, b, edge, sampled, arg)
	case sampled:
		result, err = runSampled(s, replica, b, edge, arg)
	default:
		result, err = run(s.frame(edge.To), replica, b, arg)
	}
	// The caller of another process would have stopped waiting.
	if late := live.Err(); late != nil {
		err = outcome.Unknown("%s was abandoned: %w", m.Name, late)
	}
	if err != nil {
		var zero R
		return zero, s.note(err)
	}
	return result, nil
}

// run runs a method in a replica that the call has entered.
func run[A, R any](f *frame, replica *host.Replica, b *decl.Bound[A, R], arg A) (result R, err error) {
	var returned bool
	defer func() {
		replica.Leave()
		if !returned {
			err = travel.Copy(f.panicked(b.Contract().Name, recover()))
		}
	}()
	if result, err = b.Run(f, replica.Value, arg); err == nil && !b.FlatResult {
		if result, err = b.Result.Copy(result); err != nil {
			err = b.BadResult(err)
		}
	}
	if err != nil {
		err = travel.Copy(err)
	}
	returned = true
	return result, err
}

func runSampled[A, R any](s *scope, replica *host.Replica, b *decl.Bound[A, R], edge *traffic.Edge, arg A) (R, error) {
	buf := buffer.Get(0)
	defer buf.Free()
	// What does not encode is reported by the copies.
	buf.B, _ = b.Arg.Append(buf.B, &arg)
	result, err := func() (R, error) {
		f := s.metered(edge.To)
		defer f.meter.Stop()
		return run(f, replica, b, arg)
	}()
	if err == nil {
		buf.B, _ = b.Result.Append(buf.B, &result)
	}
	edge.SampleBytes(len(buf.B))
	return result, err
}

// runApart runs a method on another goroutine, and returns early if s ends.
func runApart[A, R any](s *scope, replica *host.Replica, b *decl.Bound[A, R], edge *traffic.Edge, sampled bool, arg A) (zero R, _ error) {
	var result R
	err := errExited
	done := make(chan struct{})
	s.request.away.Add(1)
	go func() {
		defer close(done)
		defer s.request.away.Add(-1)
		if sampled {
			result, err = runSampled(s, replica, b, edge, arg)
		} else {
			result, err = run(s.frame(edge.To), replica, b, arg)
		}
	}()
	select {
	case <-done:
		return result, err
	case <-s.context().Done():
		return zero, nil
	}
}

var errExited = fmt.Errorf("%w: runtime.Goexit was called", outcome.ErrPanicked)

// note makes the request remember an unknown outcome, and returns err.
func (s *scope) note(err error) error {
	if errors.Is(err, outcome.ErrUnknown) {
		s.request.SawUnknown()
	}
	return err
}

// panicked logs what a function of the frame's module panicked with, and returns
// it as an error. It must be called while the stack is still there.
func (f *frame) panicked(what string, value any) error {
	f.scope.agent.logger(f.node.Module).Error(what+" panicked", "panic", value, "stack", string(debug.Stack()))
	if cause, ok := value.(error); ok {
		return fmt.Errorf("%s %w: %w", what, outcome.ErrPanicked, cause)
	}
	return fmt.Errorf("%s %w: %v", what, outcome.ErrPanicked, value)
}

// guard runs a function of the frame's module, and turns a panic into an error.
func (f *frame) guard(what string, run func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = f.panicked(what, value)
		}
	}()
	return run()
}
