package txn

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/base/outcome"
)

// The body of Atomically can still see its caller's context. A step that it took with that one would silently
// miss the transaction, so the step is refused. That can be known only of the goroutine which runs the body.

var errOuterContext = errors.New("this is inside state.Atomically, but the context is from outside it; " +
	"use the one that the body was given, or state.Outside")

var (
	// bodies maps each goroutine that runs a body to its request. Another module's own context may be used there, as it may in another process.
	bodies sync.Map
	// everBody spares a program that has no body the look at bodies.
	everBody atomic.Bool
)

// outside is the value of Key in a context that has left its transaction on purpose.
type outside struct{}

// Outside returns a context that is in no transaction.
func Outside(ctx context.Context) context.Context { return context.WithValue(ctx, Key{}, outside{}) }

// Run runs the body of a transaction that New started.
func (s *Scope) Run(ctx context.Context, body func(context.Context) error) error {
	if id := goroutine.Current(); id != 0 {
		if !everBody.Load() {
			everBody.Store(true)
		}
		outer, nested := bodies.Swap(id, ctx.Value(outcome.WitnessKey{}))
		defer restoreBody(outer, nested)
	}
	return body(With(ctx, s))
}

func restoreBody(request any, hadBody bool) {
	if hadBody {
		bodies.Store(goroutine.Current(), request)
	} else {
		bodies.Delete(goroutine.Current())
	}
}

// InBody reports whether the calling goroutine runs a body.
func InBody() bool { return everBody.Load() && hasBody() }

func hasBody() bool {
	_, found := bodies.Load(goroutine.Current())
	return found
}

// CheckOutside returns an error if ctx, which is in no transaction, should have been in one.
func CheckOutside(ctx context.Context) error {
	if !everBody.Load() {
		return nil
	}
	request, found := bodies.Load(goroutine.Current())
	if found && request == ctx.Value(outcome.WitnessKey{}) && ctx.Value(Key{}) != (outside{}) {
		return errOuterContext
	}
	return nil
}

// SuspendBody lets a local method run outside the transaction, until resume is called.
func SuspendBody() (resume func()) {
	request, found := bodies.LoadAndDelete(goroutine.Current())
	return func() { restoreBody(request, found) }
}
