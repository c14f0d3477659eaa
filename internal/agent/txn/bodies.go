package txn

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/base/outcome"
)

// The body of Atomically can still see its caller's context. A step that it took with that one would silently
// miss the transaction, or outlive a nested body's failure, so the step is refused. So is that of any goroutine which
// descends from the body, even after the body has returned, since the answer must not depend on which of them is first.

var errOuterContext = errors.New("this is inside state.Atomically, or a goroutine that was started there, but the context is from outside it; " +
	"use the one that the body was given, or state.Outside")

var (
	// bodies has the innermost body that each goroutine runs, or descends from.
	bodies = goroutine.NewInherited[origin]("placewell_atomically")
	// everBody spares a program that has no body the look at bodies.
	everBody atomic.Bool
)

// An origin has the values of outcome.WitnessKey and Key in the context that Atomically was given.
type origin struct{ request, outer any }

// An outside is the value of Key in a context that has left its transaction on purpose.
type outside struct{ left *Scope }

// Outside returns a context that is in no transaction.
func Outside(ctx context.Context) context.Context {
	return context.WithValue(ctx, Key{}, &outside{lastScope(ctx.Value(Key{}))})
}

// lastScope takes a value of Key, and returns the scope that its context is in or has left, or nil.
func lastScope(value any) *Scope {
	if o, ok := value.(*outside); ok {
		return o.left
	}
	s, _ := value.(*Scope)
	return s
}

// Run runs a body in s, which is from New or Enter.
func (s *Scope) Run(ctx context.Context, body func(context.Context) error) error {
	if !everBody.Load() {
		everBody.Store(true)
	}
	from := origin{ctx.Value(outcome.WitnessKey{}), ctx.Value(Key{})}
	s.around = lastScope(from.outer)
	if owner, ok := ctx.Value(OwnerKey{}).(Owner); ok {
		defer s.open(owner, from).close(ctx)
	}
	defer goroutine.CurrentLabels().Restore()
	return body(With(bodies.Set(ctx, from), s))
}

// EverBody reports whether the process has begun a body.
func EverBody() bool { return everBody.Load() }

// InBody reports whether the calling goroutine runs a body, or descends from one.
func InBody() bool { return everBody.Load() && hasBody() }

func hasBody() bool { return bodies.Get() != nil }

// CheckContext comes before each step. It returns an error if the calling goroutine is InBody, and ctx is from outside that.
// If ctx is from outside the open body of another goroutine, it waits for that.
func CheckContext(ctx context.Context) error {
	if !everBody.Load() {
		return nil
	}
	if from := bodies.Get(); from != nil && from.isOuter(ctx) {
		return errOuterContext
	}
	return awaitBodies(ctx)
}

func (o *origin) isOuter(ctx context.Context) bool {
	if ctx.Value(outcome.WitnessKey{}) != o.request {
		return false // Another module's own context may be used here, as it may in another process.
	}
	if left, ok := ctx.Value(Key{}).(*outside); ok {
		return left == o.outer
	}
	// The walk ends at nil, which is the scope of a context in no transaction.
	used, s := Of(ctx), lastScope(o.outer)
	for s != nil && s != used {
		s = cmp.Or(s.parent, s.around)
	}
	return s == used
}

// SuspendBody makes a local method no descendant of the body, just as a remote one is none.
// It lasts until the goroutine's labels are restored.
func SuspendBody() { bodies.Clear() }
