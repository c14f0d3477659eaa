package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// abortedOutcome is the value of OutcomeHeader for a request whose transaction wrote nothing. It is counted as failed.
const abortedOutcome = "aborted"

var (
	errAborted = notice{
		outcome: failed, aborted: true, status: http.StatusInternalServerError,
		text: "the request failed, and its transaction wrote nothing",
	}
	errAbortedRetryable = notice{
		outcome: failed, aborted: true, status: http.StatusConflict, retryable: "true",
		text: "the request met a conflict or a fault, and its transaction wrote nothing; it may be sent again, with a new key if it had one",
	}
	errLongAnswer = fmt.Errorf("the answer is over %d KiB with its header", ledger.MaxAnswer>>10)
)

// abortion is the notice for a transaction that wrote nothing. It invites a new key, so it does not suit a later hop.
func (q *request) abortion(result relay.Result) notice {
	switch {
	case q.laterHop:
		return errFailedHop.because(result.Cause)
	case result.Retryable:
		return errAbortedRetryable.because(result.Cause)
	}
	return errAborted.because(result.Cause)
}

// decide ends the transaction of a keyed request whose forwarding has ended with err, and leaves the client's answer in q.reply.
func (id *identity) decide(err error) error {
	q, book := id.request, id.gateway.ledger
	result := q.reply.Result
	switch {
	case err != nil && q.overlap.forwarded && !book.Recall(q.attempt):
		return err
	case err != nil:
		result = q.abortedBy(err, true)
	case len(q.reply.Encoded) > ledger.MaxAnswer:
		result = q.abortedBy(errLongAnswer, false)
	}
	switch {
	case result.Outcome == relay.Done:
		q.attempt.Process = q.putAgain
		err = book.Commit(q.attempt, q.reply.Decision, q.version.number, q.reply.Encoded, id.links(q.reply.Encoded)...)
		if err == nil {
			return nil
		}
	case result.Retryable:
		result.Outcome = relay.Aborted
		err = book.Abort(q.attempt, q.reply.Decision, q.version.number, (&relay.Answer{Result: result}).Append(nil))
	default:
		result.Outcome = relay.Aborted
		err = book.Fail(q.attempt, q.reply.Decision, q.version.number, result.Cause)
	}
	if final := errors.Is(err, ledger.ErrWriteFailed); final || errors.Is(err, outcome.ErrAborted) {
		result, err = q.abortedBy(err, !final), nil
	}
	q.reply.Answer = relay.Answer{Result: result}
	return err
}

// putAgain is the request's ledger.Caller.
func (q *request) putAgain(ctx context.Context, request []byte) (reply []byte, _ error) {
	err := q.version.router.Do(ctx, q.match.entry.target(q.r), func(conn rpc.Coalescing, _ bool) (err error) {
		reply, err = conn.Call(ctx, ledger.PutOp, request, nil)
		return err
	})
	return reply, err
}

func (q *request) abortedBy(cause error, retryable bool) relay.Result {
	q.gateway.warn(q.r, failed, cause)
	return relay.Result{Outcome: relay.Aborted, Retryable: retryable, Cause: cause.Error()}
}
