package placewell

import "github.com/placewell/placewell/internal/base/outcome"

var (
	// ErrRefused matches the error of a call or table operation that provably
	// never started. A refusal that a method returns to its own caller no longer
	// matches, since that call did run; use Retryable to ask about the cause.
	ErrRefused = outcome.ErrRefused
	// ErrUnknown matches the error of a call or write that may have run, once.
	// The request remembers it, whatever the program does with the error: if its
	// handler then fails or answers with an error, the client is told unknown.
	// Only a 4xx answer to a GET, HEAD or OPTIONS without a key stays done.
	ErrUnknown = outcome.ErrUnknown
	// ErrPanicked matches the error of a call whose method panicked.
	ErrPanicked = outcome.ErrPanicked
	// ErrRecursion matches the error of a call that was not started because it would be
	// nested more than 1,000 deep, or because its request's recursion has more than 8,192
	// calls under way from one process. The recursion's other calls then fail in the same
	// way until it has unwound. It is not Retryable.
	ErrRecursion = outcome.ErrRecursion
)

// Retryable reports whether err was caused by a refusal, in this call or in one
// that it made, so that the same work may succeed later. Unless err also matches
// ErrRefused, part of the work has been done.
func Retryable(err error) bool { return outcome.Retryable(err) }
