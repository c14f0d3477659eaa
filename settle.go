package placewell

import (
	"context"
	"net/http"

	"github.com/placewell/placewell/internal/agent"
)

// ErrStillRunning matches the error of Settle while the request's own answer may yet be
// stored. That lasts until it ends or, if its gateway dies, for its route's Timeout and 10 s more.
var ErrStillRunning = agent.ErrStillRunning

// Answer is a response that Settle stores. No middleware sees it, so it needs all its own headers.
type Answer struct {
	// Status is of class 2xx, 4xx or 5xx.
	Status int
	Header http.Header
	Body   []byte
}

// SettleToken returns what Settle needs to answer a handler's request later, or "" if the
// request has no Idempotency-Key. Store it with the work, before the work has any effect. It
// names this one run of this caller's request, so it also makes a good ID for the work's steps.
// Whoever has it can choose the answer, so never take one from a client.
//
// Once a handler has its token, Fail or a panic tells the client "unknown" and not "failed",
// which would invite it to repeat under a new key what the program may yet finish.
func SettleToken(r *http.Request) string { return agent.SettleToken(r) }

// Settle gives an answer to a keyed request whose outcome was "unknown", once the program has
// finished or undone its work. The caller's retries then get that answer as "done", for as long
// as answers are kept, and nobody else does.
//
// It reports whether the key has an answer from Settle, which is the first that any call stored.
// False means that the request ended as "done" or "failed" by itself, or that its key has
// expired, and nothing is changed. After an error, such as ErrStillRunning, call it again later.
//
// An answer cannot be taken back, so in a transaction Settle gives an error, and fails the transaction.
func Settle(ctx context.Context, token string, answer Answer) (settled bool, err error) {
	return agent.Settle(ctx, token, answer.Status, answer.Header, answer.Body)
}
