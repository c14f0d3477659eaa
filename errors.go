package placewell

import "github.com/placewell/placewell/internal/cluster/outcome"

var (
	// ErrRefused matches the error of a call or table operation that provably
	// never started. A refusal that a method returns to its own caller no longer
	// matches, since that call did run; use Retryable to ask about the cause.
	ErrRefused = outcome.ErrRefused
	// ErrUnknown matches the error of a call or write that may have run, once.
	// The request remembers it, whatever the program does with the error: if its
	// handler then fails or answers with an error, the client is told unknown.
	ErrUnknown = outcome.ErrUnknown
	// ErrPanicked matches the error of a call whose method panicked.
	ErrPanicked = outcome.ErrPanicked
)

// Retryable reports whether err was caused by a refusal, in this call or in one
// that it made, so that the same work may succeed later. Unless err also matches
// ErrRefused, part of the work has been done.
func Retryable(err error) bool { return outcome.Retryable(err) }
