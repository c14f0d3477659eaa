// Package outcome names the ways in which a call can end. A call ran (it gave a
// result or an error of its own), was refused (it provably never started), or
// is unknown (it may have run, once, and must never be sent again).
package outcome

import (
	"context"
	"errors"
	"fmt"
)

var (
	// ErrRefused marks a call that never started, and so may be tried again.
	ErrRefused = errors.New("refused")
	// ErrUnknown marks a call that may have run.
	ErrUnknown = errors.New("outcome unknown")
	// ErrRefusedWithin marks a call that ran, and failed because one that it made
	// was refused. It is what ErrRefused becomes when a method passes it up.
	ErrRefusedWithin = errors.New("an inner call was refused")
	// ErrPanicked marks a call that ran and panicked.
	ErrPanicked = errors.New("panicked")
	// ErrRecursion marks a call that was not started because calls recurse beyond the
	// limits. It is no refusal, since another try would fail too.
	ErrRecursion = errors.New("runaway recursion")
	// ErrAborted marks a transaction that wrote nothing, because of a conflict or a fault.
	ErrAborted = errors.New("transaction aborted")
)

// Retryable reports whether the cause of err is a refusal or an abort, at any depth, and
// nothing in it is unknown.
func Retryable(err error) bool {
	return (errors.Is(err, ErrRefused) || errors.Is(err, ErrRefusedWithin) || errors.Is(err, ErrAborted)) && !errors.Is(err, ErrUnknown)
}

// Refused returns an error that matches ErrRefused. The format may use %w.
func Refused(format string, args ...any) error {
	return marked(ErrRefused, fmt.Errorf(format, args...))
}

// Unknown returns an error that matches ErrUnknown. The format may use %w.
func Unknown(format string, args ...any) error {
	return marked(ErrUnknown, fmt.Errorf(format, args...))
}

func marked(mark, cause error) error { return Timed(fmt.Errorf("%w: %w", mark, cause)) }

// Timed makes an error of the runtime's a timeout if a deadline caused it.
func Timed(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return timeoutError{err}
	}
	return err
}

// A timeoutError satisfies os.IsTimeout and net.Error, which do not look along a chain.
type timeoutError struct{ error }

func (e timeoutError) Unwrap() error { return e.error }
func (timeoutError) Timeout() bool   { return true }
func (timeoutError) Temporary() bool { return false }

// A Witness remembers that part of a request had an unknown outcome, whatever
// the program then does with the error.
type Witness interface{ SawUnknown() }

// WitnessKey is the context key of a request's Witness.
type WitnessKey struct{}

// Note tells the Witness of ctx if err is an unknown outcome, and returns err.
func Note(ctx context.Context, err error) error {
	if errors.Is(err, ErrUnknown) {
		if w, ok := ctx.Value(WitnessKey{}).(Witness); ok {
			w.SawUnknown()
		}
	}
	return err
}
