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

var (
	errBodyTimedOut = fmt.Errorf("%w: the body of state.Atomically did not return in time, and work that uses its outer context was waiting for that; "+
		"if the body waits for such work, give the work the body's context, or state.Outside", outcome.ErrAborted)
	errStepTimedOut = outcome.Refused("%w", errBodyTimedOut)
)

// An Owner is one run of a handler, method or job. Only the steps of a body's own Owner wait for it, whatever the layout.
type Owner interface{ OpenBodies() *OpenBodies }

// OwnerKey is the context key of an Owner.
type OwnerKey struct{}

// OpenBodies lists the bodies that have not returned, oldest first. Several owners may share one.
type OpenBodies struct{ list atomic.Pointer[[]*openBody] }

// OpenBodies makes o an Owner, for a context that has no other.
func (o *OpenBodies) OpenBodies() *OpenBodies { return o }

// NeedCheck reports false if CheckContext is sure to return nil at once.
func (o *OpenBodies) NeedCheck() bool { return everBody.Load() && o.anyOrInBody() }

func (o *OpenBodies) anyOrInBody() bool { return len(o.all()) > 0 || hasBody() }

func (o *OpenBodies) all() []*openBody {
	if list := o.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (o *OpenBodies) update(change func([]*openBody) []*openBody) {
	for {
		old := o.list.Load()
		if o.list.CompareAndSwap(old, new(change(slices.Clone(o.all())))) {
			return
		}
	}
}

type openBody struct {
	origin
	owner   Owner
	scope   *Scope
	awaited atomic.Bool
	// refusal is for the steps that have waited. It is set before returned is closed.
	refusal  error
	returned chan struct{}
}

func (s *Scope) open(owner Owner, from origin) *openBody {
	b := &openBody{origin: from, owner: owner, scope: s, returned: make(chan struct{})}
	owner.OpenBodies().update(func(list []*openBody) []*openBody { return append(list, b) })
	return b
}

// close is given the context of Atomically. A body may stop waiting for a step at that one's deadline too.
func (b *openBody) close(ctx context.Context) {
	defer close(b.returned)
	b.owner.OpenBodies().update(func(list []*openBody) []*openBody {
		return slices.DeleteFunc(list, func(other *openBody) bool { return other == b })
	})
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
func awaitBodies(ctx context.Context) error {
	owner, ok := ctx.Value(OwnerKey{}).(Owner)
	if !ok {
		return nil
	}
	var awaited []*openBody
	for _, b := range owner.OpenBodies().all() {
		if b.owner == owner && b.isOuter(ctx) {
			b.awaited.Store(true)
			awaited = append(awaited, b)
		}
	}
	for _, b := range awaited {
		if err := b.await(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *openBody) await(ctx context.Context) error {
	sleep.AtMost(ctx, time.Until(b.scope.deadline), b.returned)
	switch err := ctx.Err(); {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", errStepTimedOut, err)
	case err != nil:
		return outcome.Refused("%w", err)
	}
	select {
	case <-b.returned:
		return b.refusal
	default:
		return errStepTimedOut
	}
}
