package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/buffer"
)

// Call runs a method at most once, here or in another process.
func Call[A, R any](ctx context.Context, m *decl.Method, arg A) (result R, err error) {
	var c callState
	err = c.begin(ctx, m)
	if c.cleanup.any {
		defer c.cleanup.release(&err)
	}
	if err != nil {
		return result, err
	}
	b := c.site.Binding.(*decl.Bound[A, R])
	var key string
	if b.Key != nil {
		key = b.Key(arg)
		if c.replica != nil && !c.scope.agent.config.Router.Owns(int(c.site.Module), key) {
			c.replica = nil
		}
	}
	if !b.FlatArg && c.replica != nil {
		if arg, err = b.Arg.Copy(arg); err != nil {
			return result, travel.Copy(b.BadArg(err), c.scope)
		}
	}
	err = errExited // The cleanup sees this if the method ends the goroutine.
	switch f := c.enter(); {
	case f != nil:
		result, err = run(&c, f, b, arg)
	case c.replica == nil:
		return callRemote(&c, b, key, arg)
	case c.apart:
		return runApart(c, b, arg)
	default:
		result, err = runSampled(&c, b, arg)
	}
	if err != nil || !c.lasted {
		if b.Key != nil {
			c.site.Node.Errors.NoteKey(key)
		}
		if err = c.failure(err, c.scope.context().Err()); err != nil {
			var zero R
			return zero, err
		}
	}
	return result, nil
}

// run runs a method in the replica that the call has entered.
func run[A, R any](c *callState, f *frame, b *decl.Bound[A, R], arg A) (result R, err error) {
	defer c.leave(&err)
	if c.counted && txn.EverBody() {
		f.function.Begin()
		defer f.function.End()
	}
	if c.cleanup.txn != nil {
		defer c.cleanup.txn.Occupy(f).Restore()
	}
	if result, err = b.Run(f, c.replica.Value, arg); err == nil && !b.FlatResult {
		if result, err = b.Result.Copy(result); err != nil {
			err = b.BadResult(err)
		}
	}
	if err != nil {
		err = travel.Copy(err, c.scope)
	}
	c.returned = true
	return result, err
}

func runSampled[A, R any](c *callState, b *decl.Bound[A, R], arg A) (R, error) {
	buf := buffer.Get(0)
	defer buf.Free()
	// What does not encode is reported by the copies.
	buf.B, _ = b.Arg.Append(buf.B, &arg)
	result, err := func() (R, error) {
		f := c.scope.metered(c.site.To, c.depth)
		defer f.meter.Stop()
		return run(c, f, b, arg)
	}()
	if err == nil {
		buf.B, _ = b.Result.Append(buf.B, &result)
	}
	c.site.Edge.SampleLocalBytes(len(buf.B))
	return result, err
}

// runApart runs a method on another goroutine, and returns early if its scope ends.
// The caller has to wait anyway, so it is what ends the scope with its parent.
func runApart[A, R any](c callState, b *decl.Bound[A, R], arg A) (zero R, _ error) {
	s := c.scope
	away := &struct { // one allocation for all
		callState
		frame  frame
		result R
		err    error
	}{callState: c, frame: frame{scope: s, at: c.site.To, depth: c.depth}, err: errExited}
	s.followCaller()
	over := s.own.Done()
	go func() {
		defer s.own.Cancel()
		if away.sampled {
			away.result, away.err = runSampled(&away.callState, b, arg)
		} else {
			away.result, away.err = run(&away.callState, &away.frame, b, arg)
		}
	}()
	select {
	case <-over:
	case <-s.parent.Done():
		s.own.EndAs(s.parent)
	}
	// If neither of these ended s, the method's return did.
	if late := cmp.Or(s.parent.Err(), s.lease.Err()); late != nil {
		return zero, c.failure(nil, late)
	}
	if away.err != nil {
		return zero, c.failure(away.err, nil)
	}
	return away.result, nil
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
	if value != http.ErrAbortHandler { //nolint:errorlint // as net/http compares it
		Logger(f).Error(what+" panicked", "panic", fmt.Errorf("%v", value), "stack", string(debug.Stack()))
	}
	if cause, ok := value.(error); ok {
		return fmt.Errorf("%s %w: %w", what, outcome.ErrPanicked, cause)
	}
	return fmt.Errorf("%s %w: %v", what, outcome.ErrPanicked, value)
}

// guard runs a function of the frame's module, and turns a panic into an error. Its error is safe to inspect.
func (f *frame) guard(what string, run func() error) (err error) {
	if !f.IsCurrent() {
		f.function.Begin()
		defer f.function.End()
	}
	defer func() {
		if value := recover(); value != nil {
			err = f.panicked(what, value)
		}
		err = travel.Safe(err)
	}()
	return run()
}
