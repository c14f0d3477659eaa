package txn

import (
	"context"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/goroutine"
)

// A worker may get to a body's work long after the body has failed. So from then on, the outer context writes only for
// goroutines that are known to be past the failure: the one that was given its error, that of the context's own function,
// and those that either starts afterwards. After a commit no such rule is needed, since refusing the work could only halve the transaction.

// An Owner is one run of a handler, method or job. The rules for a body's outer context cover only its own Owner, whatever the layout.
type Owner interface {
	Function() *Function
	// IsCurrent reports whether the calling goroutine runs it.
	IsCurrent() bool
	// ServesNoRequest reports whether it is an open function, whose context any work of its module can reach.
	ServesNoRequest() bool
	// NoteTransaction says that it takes part in one.
	NoteTransaction(fromOutside bool)
	// CheckPlainStep comes before each step whose context is neither in a transaction nor from Outside.
	CheckPlainStep() error
}

// OwnerKey is the context key of an Owner.
type OwnerKey struct{}

// A Function is what this package knows of an Owner. It is an Owner itself, for a context that has no module.
type Function struct{ state atomic.Pointer[functionState] }

// A functionState is immutable.
type functionState struct {
	runner goroutine.ID
	// open lists those whose Atomically has not returned, oldest first.
	open []*openBody
	// failure is the latest, or nil.
	failure *failure
}

// A failure is that of one Atomically.
type failure struct{ toldTo goroutine.Serial }

// pastFailure has the failure that each goroutine is known to be past.
var pastFailure = goroutine.NewInherited[*failure]("placewell_after_failure")

// Function implements Owner.
func (f *Function) Function() *Function { return f }

// IsCurrent implements Owner.
func (f *Function) IsCurrent() bool { return f.current().runner.IsCurrent() }

// ServesNoRequest implements Owner.
func (*Function) ServesNoRequest() bool { return false }

// NoteTransaction implements Owner.
func (*Function) NoteTransaction(bool) {}

// CheckPlainStep implements Owner.
func (*Function) CheckPlainStep() error { return nil }

// Begin says that the calling goroutine runs the function, until End.
func (f *Function) Begin() { f.update(func(s *functionState) { s.runner = goroutine.Current() }) }

// End says that the function has returned.
func (f *Function) End() { f.update(func(s *functionState) { s.runner = 0 }) }

// HasBodies reports whether one is open, or has failed.
func (f *Function) HasBodies() bool {
	s := f.state.Load()
	return s != nil && (len(s.open) > 0 || s.failure != nil)
}

func (f *Function) current() functionState {
	if s := f.state.Load(); s != nil {
		return *s
	}
	return functionState{}
}

func (f *Function) update(change func(*functionState)) {
	for {
		old := f.state.Load()
		next := f.current()
		if change(&next); f.state.CompareAndSwap(old, &next) {
			return
		}
	}
}

// noteResult is called by the goroutine to which Atomically is about to return.
func (b *openBody) noteResult() {
	if _, independent := b.outer.(*outside); independent {
		return
	}
	f := b.owner.Function()
	if !b.succeeded {
		latest := &failure{goroutine.CurrentSerial()}
		f.update(func(o *functionState) { o.failure = latest })
		for s := b.scope; s != nil; s = s.around {
			s.bodyFailed.Store(true)
		}
	}
	if b.scope.bodyFailed.Load() { // The mark of a nested body's failure has gone with this body's labels.
		pastFailure.Set(context.Background(), f.current().failure)
	}
}

// missedFailure reports whether ctx is the outer context of a body that has failed, and the calling goroutine may be at work for that.
func missedFailure(ctx context.Context, owner Owner) bool {
	latest := owner.Function().current().failure
	if latest == nil {
		return false
	}
	if past := pastFailure.Get(); past != nil && *past == latest {
		return false
	}
	if owner.IsCurrent() || latest.toldTo == goroutine.CurrentSerial() {
		pastFailure.Set(context.Background(), latest)
		return false
	}
	if _, independent := ctx.Value(Key{}).(*outside); independent {
		return false
	}
	s := Of(ctx)
	return s == nil || s.bodyFailed.Load()
}
