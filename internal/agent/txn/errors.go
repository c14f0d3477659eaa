package txn

import (
	"cmp"
	"context"
	"errors"
)

// An operation can fail before it reaches its scope: its context has ended, or its key or value is bad.
// So each passes its error through one of these functions, which return it.

// NoteError is for an error that leaves the transaction able to commit: that of a read, or an answer such as a shortage.
func NoteError(ctx context.Context, err error) error {
	if err != nil {
		Concerned(ctx).NoteError()
	}
	return err
}

// Concerned returns the scope of the function for which a step with ctx is taken, even outside its transaction, or nil.
func Concerned(ctx context.Context) *Scope { return cmp.Or(ownScope(), lastScope(ctx.Value(Key{}))) }

// NoteError says that the function of s, which may be nil, has been given an error.
func (s *Scope) NoteError() { s.noteError(nil) }

// FailWrite is for a write that could not be made. The transaction of ctx cannot commit without it.
func FailWrite(ctx context.Context, err error) error {
	switch {
	case err == nil:
	case errors.Is(err, errOuterContext):
		goroutinesScope().noteError(nil)
	case Of(ctx) == nil:
		Concerned(ctx).NoteError()
	default:
		Of(ctx).noteError(err)
	}
	return err
}

// FailUnawaited is FailWrite for a write whose errors a program may leave to the transaction.
// If it was refused for its context, it fails the transaction for which it was meant.
func FailUnawaited(ctx context.Context, err error) error {
	if errors.Is(err, errOuterContext) {
		goroutinesScope().noteError(err)
	}
	return FailWrite(ctx, err)
}

func goroutinesScope() *Scope {
	if p := bodies.Get(); p != nil {
		return p.scope
	}
	return nil
}

// ownScope returns the scope whose function the calling goroutine runs, or nil. A descendant may be at work for another request.
func ownScope() *Scope {
	s := goroutinesScope()
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.goroutine.IsCurrent() {
		return nil
	}
	return s
}

// noteError fails the transaction too, unless failure is nil. A scope that has ended has no say, as it would have none from another process.
func (s *Scope) noteError(failure error) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ended {
		s.gotError = true
		s.fail(failure)
	}
}

// GotError reports whether a call or operation has returned an error to the function of s, which left the transaction able to commit.
func (s *Scope) GotError() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gotError && s.broken == nil && s.failed == nil
}
