package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
)

// A body may hand work to a goroutine that it did not start. If that uses the outer context, its step looks like
// that of any goroutine which shares the context, except that the body waits for it. So every such step waits until
// the bodies that were open when it began have returned. A body that waits for the step runs out of time, and both fail.
//
// Reads wait too, since the commit would not check them. So does a whole transaction, before it has any lock.
//
// The body may not wait for its worker. So a step that may write also waits for the body's transaction to be decided, and is refused
// unless that has committed. It is spared that if the body was begun with Outside, by which the program has called the two independent.

var (
	errBodyTimedOut = fmt.Errorf("%w: the body of state.Atomically did not return in time, and work that uses its outer context was waiting for that; "+
		"if the body waits for such work, give the work the body's context, or state.Outside", outcome.ErrAborted)
	errStepTimedOut = outcome.Refused("%w", errBodyTimedOut)
	errBodyFailed   = outcome.Refused("state.Atomically has failed with the same context, and this work may have been meant for it; " +
		"if the work is a part of it, give the work the body's context, and otherwise state.Outside")
)

type openBody struct {
	origin
	owner   Owner
	scope   *Scope
	awaited atomic.Bool
	// refusal is for the steps that have waited. It is set before returned is closed.
	refusal  error
	returned chan struct{}
	// succeeded is set before concluded is closed.
	succeeded bool
	concluded chan struct{}
}

func (s *Scope) open(owner Owner, from origin) *openBody {
	b := &openBody{origin: from, owner: owner, scope: s, returned: make(chan struct{}), concluded: make(chan struct{})}
	_, fromOutside := from.outer.(*outside)
	owner.NoteTransaction(fromOutside)
	owner.Function().update(func(o *functionState) { o.open = append(slices.Clip(o.open), b) })
	return b
}

// Conclude tells the steps that wait for the body of s whether its Atomically has succeeded.
func (s *Scope) Conclude(succeeded bool) {
	b := s.body
	if b == nil {
		return
	}
	b.succeeded = succeeded
	b.noteResult()
	close(b.concluded)
	b.owner.Function().update(func(o *functionState) {
		o.open = slices.DeleteFunc(slices.Clone(o.open), func(other *openBody) bool { return other == b })
	})
}

// close is given the context of Atomically. A body may stop waiting for a step at that one's deadline too.
func (b *openBody) close(ctx context.Context) {
	defer close(b.returned)
	if !b.awaited.Load() {
		return
	}
	s := b.scope
	timedOut := time.Until(s.deadline) <= 0 || errors.Is(ctx.Err(), context.DeadlineExceeded)
	s.mu.Lock()
	defer s.mu.Unlock()
	// If one of the body's own steps has failed, the time went on that.
	if timedOut && (s.broken == nil || s.broken == errTooSlow) { //nolint:errorlint // errors.Is could run the program's code under the lock.
		s.broken, b.refusal = errBodyTimedOut, errStepTimedOut
	}
}

// awaitBodies returns once no body that is open now has ctx as an outer context. Later bodies cannot starve it.
func awaitBodies(ctx context.Context, owner Owner, mayWrite bool) error {
	var awaited []*openBody
	for _, b := range owner.Function().current().open {
		if b.isOuter(ctx) {
			b.awaited.Store(true)
			awaited = append(awaited, b)
		}
	}
	for _, b := range awaited {
		if err := b.admit(ctx, mayWrite); err != nil {
			return err
		}
	}
	return nil
}

// admit returns nil once a step on the outer context may go on.
func (b *openBody) admit(ctx context.Context, mayWrite bool) error {
	if err := b.await(ctx, b.returned); err != nil {
		return err
	}
	_, begunOutside := b.outer.(*outside)
	if b.refusal != nil || !mayWrite || begunOutside && b.outer != ctx.Value(Key{}) {
		return b.refusal
	}
	if err := b.await(ctx, b.concluded); err != nil || b.succeeded {
		return err
	}
	return errBodyFailed
}

func (b *openBody) await(ctx context.Context, event chan struct{}) error {
	sleep.AtMost(ctx, time.Until(b.scope.deadline), event)
	switch err := ctx.Err(); {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", errStepTimedOut, err)
	case err != nil:
		return outcome.Refused("%w", err)
	}
	select {
	case <-event:
		return nil
	default:
		return errStepTimedOut
	}
}
