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
//
// Any function in a transaction can also reach unrelated contexts, and is refused those. Its descendants are refused only that of an
// open function, and only until it returns: a pool may start a worker from any goroutine, and that worker goes on to serve other requests.

var errOuterContext = errors.New("this is inside a transaction, or a goroutine that was started there, but the context is from outside it; " +
	"use the one that the body, handler or method was given, or state.Outside")

var (
	// bodies has the innermost function in a transaction that each goroutine runs, or descends from.
	bodies = goroutine.NewInherited[part]("placewell_atomically")
	// everBody spares a program that has no body the look at bodies.
	everBody atomic.Bool
)

// An origin has the values of outcome.WitnessKey and Key in the context that Atomically was given.
type origin struct{ request, outer any }

// A part is a function that runs in a transaction. Only the body of Atomically has an outer context.
type part struct {
	origin
	scope    *Scope
	hasOuter bool
}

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

// Run runs a body in s, which is from New or Enter. Conclude must follow.
func (s *Scope) Run(ctx context.Context, body func(context.Context) error) error {
	from := origin{ctx.Value(outcome.WitnessKey{}), ctx.Value(Key{})}
	s.around = lastScope(from.outer)
	if owner, ok := ctx.Value(OwnerKey{}).(Owner); ok {
		s.body = s.open(owner, from)
		defer s.body.close(ctx)
	}
	defer goroutine.CurrentLabels().Restore()
	return body(With(part{from, s, true}.mark(ctx), s))
}

// Occupy says that the calling goroutine runs the handler, method or task of s with ctx, until it restores the labels that are returned.
func (s *Scope) Occupy(ctx context.Context) goroutine.Labels {
	s.mu.Lock()
	s.goroutine, s.functionCtx = goroutine.Current(), ctx
	s.mu.Unlock()
	if owner, ok := ctx.Value(OwnerKey{}).(Owner); ok {
		owner.NoteTransaction(false)
	}
	before := goroutine.CurrentLabels()
	part{origin: origin{request: ctx.Value(outcome.WitnessKey{})}, scope: s}.mark(ctx)
	return before
}

func (p part) mark(ctx context.Context) context.Context {
	if !everBody.Load() {
		everBody.Store(true)
	}
	return bodies.Set(ctx, p)
}

// EverBody reports whether the process has run a function in a transaction.
func EverBody() bool { return everBody.Load() }

// InBody reports whether the calling goroutine runs such a function, or descends from one.
func InBody() bool { return everBody.Load() && hasBody() }

func hasBody() bool { return bodies.Get() != nil }

// CheckContext comes before each step. It returns an error if the calling goroutine is InBody, and ctx is from outside that.
// If ctx is from outside the open body of another goroutine, it waits for that. A call may write.
func CheckContext(ctx context.Context, mayWrite bool) error {
	if !everBody.Load() {
		return nil
	}
	if p := bodies.Get(); p != nil && (p.hasOuter && p.isOuter(ctx) || p.isUnrelated(ctx)) {
		return errOuterContext
	}
	owner, ok := ctx.Value(OwnerKey{}).(Owner)
	if !ok {
		return nil
	}
	if s, isScope := ctx.Value(Key{}).(*Scope); isScope && s == nil {
		if err := owner.CheckPlainStep(); err != nil {
			return err
		}
	}
	if err := awaitBodies(ctx, owner, mayWrite); err != nil {
		return err
	}
	if missedFailure(ctx, owner) && mayWrite {
		return errBodyFailed
	}
	return nil
}

// isUnrelated reports whether the calling goroutine works for p, and would miss its transaction with ctx.
func (p *part) isUnrelated(ctx context.Context) bool {
	switch used := ctx.Value(Key{}).(type) {
	case *outside:
		return false
	case *Scope:
		if used != nil && used.branch == p.scope.branch {
			return false
		}
	}
	owner, ok := ctx.Value(OwnerKey{}).(Owner)
	ofOpen := ok && owner.ServesNoRequest() && ctx.Value(outcome.WitnessKey{}) != p.request
	p.scope.mu.Lock()
	defer p.scope.mu.Unlock()
	return !p.scope.ended && (ofOpen || p.scope.goroutine.IsCurrent())
}

func (o *origin) isOuter(ctx context.Context) bool {
	if ctx.Value(outcome.WitnessKey{}) != o.request {
		return false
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
