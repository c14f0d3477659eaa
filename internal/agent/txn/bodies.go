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
// miss the transaction, or outlive a nested body's failure, so the step is refused. The context that Atomically
// is given is lent to the body, and no goroutine may use it meanwhile. The goroutine that runs the body
// is also refused every other context of its request, unless that has left the transaction on purpose.

var errOuterContext = errors.New("this is inside state.Atomically, but the context is from outside it; " +
	"use the one that the body was given, or state.Outside")

var errLent = errors.New("a state.Atomically is running, but the context is from outside it; " +
	"use the one that the body was given, or give each goroutine that is no part of the body its own state.Outside(ctx)")

// A Loan says whether a context, with all that the program derives from it, is lent to a body.
type Loan struct{ lent atomic.Bool }

// LoanKey is the context key of a *Loan.
type LoanKey struct{}

// Lent reports whether a body runs on the context.
func (l *Loan) Lent() bool { return l.lent.Load() }

// A part is the context of a body, or one that has left its transaction on purpose.
type part struct {
	context.Context
	scope *Scope
	loan  Loan
}

// outside is the value of Key in a part with no scope.
type outside *part

func (p *part) Value(key any) any {
	switch key.(type) {
	case LoanKey:
		return &p.loan
	case Key:
		if p.scope == nil {
			return outside(p)
		}
		return p.scope
	}
	return p.Context.Value(key)
}

// With returns a context in s.
func With(ctx context.Context, s *Scope) context.Context { return &part{Context: ctx, scope: s} }

// Outside returns a context that is in no transaction.
func Outside(ctx context.Context) context.Context { return With(ctx, nil) }

var (
	// bodies maps each goroutine that runs a body to its innermost runningBody.
	bodies sync.Map
	// everBody spares a program that has no body the look at bodies.
	everBody atomic.Bool
)

type runningBody struct {
	scope *Scope
	// request and outer are the values of outcome.WitnessKey and Key in the context that Atomically was given.
	request, outer any
}

// Run runs a body in s, which is from New or Enter.
func (s *Scope) Run(ctx context.Context, body func(context.Context) error) error {
	if loan, ok := ctx.Value(LoanKey{}).(*Loan); ok {
		if loan.lent.Swap(true) {
			return errLent
		}
		defer loan.lent.Store(false)
	}
	if id := goroutine.Current(); id != 0 {
		if !everBody.Load() {
			everBody.Store(true)
		}
		outer, nested := bodies.Swap(id, runningBody{s, ctx.Value(outcome.WitnessKey{}), ctx.Value(Key{})})
		defer restoreBody(outer, nested)
	}
	return body(With(ctx, s))
}

func restoreBody(body any, hadBody bool) {
	if hadBody {
		bodies.Store(goroutine.Current(), body)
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

// CheckContext returns an error if ctx is lent, or if the calling goroutine runs a body and ctx is from outside that.
func CheckContext(ctx context.Context) error {
	if !everBody.Load() {
		return nil
	}
	if body, found := bodies.Load(goroutine.Current()); found && !body.(runningBody).allows(ctx) {
		return errOuterContext
	}
	if loan, ok := ctx.Value(LoanKey{}).(*Loan); ok && loan.Lent() {
		return errLent
	}
	return nil
}

func (b runningBody) allows(ctx context.Context) bool {
	if ctx.Value(outcome.WitnessKey{}) != b.request {
		return true // Another module's own context may be used here, as it may in another process.
	}
	if left, ok := ctx.Value(Key{}).(outside); ok {
		return left != b.outer
	}
	s := Of(ctx)
	for s != nil && s != b.scope {
		s = s.parent
	}
	return s != nil
}

// SuspendBody lets a local method run outside the transaction, until resume is called.
func SuspendBody() (resume func()) {
	body, found := bodies.LoadAndDelete(goroutine.Current())
	return func() { restoreBody(body, found) }
}
