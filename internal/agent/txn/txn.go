// Package txn is the program's side of a transaction. It follows the transaction through calls, and
// keeps the rules that kv.Txn sets for its caller. Package table makes the operations.
//
// A transaction has a branch in each process that it enters, and a Scope for its body and for each call
// that the body makes. A branch reports to its caller in the call's reply, so the first one learns all that the commit needs.
//
// A transaction can go wrong in two ways. It is broken if the runtime has lost track of it, or it has lost a conflict.
// Nothing that its body concludes can then be trusted, so every later step fails. It has failed if the program's own
// work must not be applied. The body then goes on, and its error stands if all that it read still holds.
package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// The limits on a transaction. A key may be both read and locked, and the store counts it twice.
const (
	MaxKeys  = 100
	MaxBytes = 4 << 20
	MaxTime  = kv.MaxTxnTime
)

// ErrTooLarge marks a transaction that has passed MaxKeys or MaxBytes.
var ErrTooLarge = errors.New("the transaction is too large, and wrote nothing")

var (
	errTooManyKeys     = fmt.Errorf("%w: it may use %d keys", ErrTooLarge, MaxKeys)
	errTooManyBytes    = fmt.Errorf("%w: it may write %d MiB", ErrTooLarge, MaxBytes>>20)
	errTooManyCommands = fmt.Errorf("%w: for one kind of task and key, it may send and cancel %d times, with %d KiB in all",
		ErrTooLarge, kv.MaxLineCommands, kv.MaxLineBytes>>10)
	errTooSlow     = fmt.Errorf("%w: it took over %v", outcome.ErrAborted, MaxTime)
	errLeftRunning = errors.New("the transaction wrote nothing, because a function returned while a call or operation that it had started was still running")
	errEnded       = errors.New("the function that was given this context has returned, which ends its part in the transaction; " +
		"for work that outlasts it, use state.Outside")
)

// A branch is what one process knows of a transaction, during one handler, method or body.
type branch struct {
	id      kv.Txn
	store   queuedStore
	carrier carrier
	// ctx bounds the writes that nobody waits for, which may outlast the local call that made them.
	ctx      context.Context
	deadline time.Time

	// called is set in every branch but the first.
	called bool
	// spread is set once the transaction has been in two processes.
	spread atomic.Bool
	// beginning is held while the pending row is written.
	beginning sync.Mutex

	mu    sync.Mutex
	begun bool
	keys  []usedKey
	bytes int
	// clock orders the accesses of its scopes.
	clock int
	// remoteCalls counts the scopes that have departed and not ended. Their writes have yet to be reported.
	remoteCalls int
	// unsent are the writes that wait for a step to carry them, until overdue.
	unsent  []unsentWrite
	overdue *time.Timer
	// defers is set if the branch may defer writes: whoever takes its report or its decision will have them made.
	defers   bool
	tables   Tables
	deferred []deferredWrite
	borrowed []borrowedWrite
	// waited is set once a step of the transaction has met a lock.
	waited bool
	// broken is the first reason why the transaction cannot be decided.
	broken error

	root Scope
}

// A Scope is the right of one body, handler or method to use a transaction, until it returns.
// Its fields cover the scopes below it, and are guarded by branch.mu.
type Scope struct {
	*branch
	parent *Scope
	// around is set for a body. It is the scope that the outer context is in or has left, and never changes.
	around *Scope
	// body is set for a body whose context has an Owner. Only its own goroutine uses the field.
	body *openBody
	// bodyFailed is set once its body has failed, or one that its function has nested in it.
	bodyFailed atomic.Bool
	// running counts the operations that a caller is waiting for, and the open scopes just below.
	running int
	wrote   bool
	// failed is the first reason why the transaction's writes must not be applied.
	failed          error
	departed, ended bool
	// gotError is set once one of the function's own calls or operations has returned an error to it.
	gotError bool
	// goroutine runs its function.
	goroutine goroutine.ID
	// functionCtx is the context that its function was given. Only that function's goroutine uses the field.
	functionCtx context.Context
	// accesses has those of each strand in order. Call is how its parent began it.
	accesses []access
	call     access
	// habit is set if its call was the branch's only work as it departed, at departedAt.
	habit      *Habit
	departedAt int
}

// Key is the context key of a *Scope, which is nil outside a transaction.
type Key struct{}

// Of returns the scope of ctx, or nil.
func Of(ctx context.Context) *Scope {
	s, _ := ctx.Value(Key{}).(*Scope)
	return s
}

// With returns a context in s.
func With(ctx context.Context, s *Scope) context.Context { return context.WithValue(ctx, Key{}, s) }

// New starts a transaction. It costs nothing in the store until its first step or remote call.
func New(ctx context.Context, store kv.Store) *Scope {
	s := newBranch(ctx, store, kv.NewTxn(rand.IntN(kv.Slots), rand.Uint64()|1), MaxTime)
	s.defers = true
	return s
}

func newBranch(ctx context.Context, store kv.Store, id kv.Txn, left time.Duration) *Scope {
	b := &branch{id: id, store: queuedStore{store, ctx}, ctx: ctx, deadline: time.Now().Add(left)}
	b.root, b.carrier = Scope{branch: b, goroutine: goroutine.Current(), functionCtx: ctx}, carrier{&b.store, b}
	return &b.root
}

// ID returns the transaction's, which is never 0.
func (s *Scope) ID() uint64 { return s.id.ID }

// Slot returns the slot in which the transaction is decided.
func (s *Scope) Slot() int { return s.id.Slot }

// Wrote reports whether the function of s has written, itself or through calls.
func (s *Scope) Wrote() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wrote
}

// Enter returns the scope of a call or a nested body, which must Leave it.
func (s *Scope) Enter() (*Scope, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.usable(); err != nil {
		return nil, err
	}
	s.running++
	return &Scope{branch: s.branch, parent: s, goroutine: goroutine.Current(), call: s.startAccess()}, nil
}

// Leave ends a scope whose call or body has returned err. There is no way to undo only
// a part of a transaction, so a scope that has written and then fails takes the whole with it.
func (s *Scope) Leave(err error) {
	isUnknown := errors.Is(err, outcome.ErrUnknown) // This runs the program's code, so it is kept outside the lock.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parent.running--
	s.passUpAccesses()
	if s.departed {
		s.remoteCalls--
	}
	switch {
	case isUnknown:
		s.breakOff(aborted(err))
	case err != nil && s.wrote:
		s.fail(err)
	}
	s.end()
}

// The methods below need branch.mu.

func (s *Scope) end() {
	s.ended = true
	if s.running > 0 {
		s.breakOff(errLeftRunning)
	}
}

func (s *Scope) usable() error {
	if s.ended {
		return errEnded
	}
	if time.Until(s.deadline) <= 0 {
		s.breakOff(errTooSlow)
	}
	return s.broken
}

func (b *branch) breakOff(err error) { b.broken = cmp.Or(b.broken, err) }

func (s *Scope) fail(err error) {
	for ; s != nil && s.failed == nil; s = s.parent {
		s.failed = err
	}
}

func (s *Scope) noteWrite() {
	for ; s != nil; s = s.parent {
		s.wrote = true
	}
}

// aborted keeps only the text of its cause. Whatever was refused or unknown, the transaction wrote nothing.
func aborted(cause error) error { return fmt.Errorf("%w: %s", outcome.ErrAborted, cause.Error()) }
