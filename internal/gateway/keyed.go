package gateway

import (
	"errors"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/ledger"
	"github.com/placewell/placewell/internal/outcome"
	"github.com/placewell/placewell/internal/relay"
)

// serveUnrouted answers for the version's mux. An older version may have had the
// route, so a key is looked up first.
func (q *request) serveUnrouted() {
	if q.key != "" {
		key, fingerprint := q.identify()
		verdict, err := q.gateway.ledger.Look(q.r.Context(), key, fingerprint)
		if err != nil {
			q.fail(errNoLedger, err)
			return
		}
		if verdict.Standing != ledger.Free {
			q.replay(verdict)
			return
		}
	}
	q.deliver(q.match.answer(), nil)
}

// serveKeyed goes on if the client leaves, so that its retry finds the answer.
func (q *request) serveKeyed() {
	book, timeout := q.gateway.ledger, q.match.entry.Timeout
	key, fingerprint := q.identify()
	ctx, began := &q.life, time.Now()
	ctx.ExpireAt(began.Add(timeout), &q.gateway.deadlines, &q.far)
	defer ctx.Cancel()
	attempt, verdict, err := book.Claim(ctx, key, fingerprint, timeout)
	claiming := time.Since(began)
	if err != nil {
		q.queued, q.measured = claiming, true
		q.fail(errNoLedger, err)
		return
	}
	if verdict.Standing != ledger.Claimed {
		q.replay(verdict)
		return
	}
	err = q.forward()
	began = time.Now()
	if errors.Is(err, outcome.ErrRefused) {
		book.Release(attempt)
	} else if storeErr := book.Settle(attempt, q.version.number, q.toStore(err)); err == nil {
		err = storeErr
	}
	q.queued += claiming + time.Since(began) // the store is a queue like any other
	q.deliver(&q.reply.Answer, err)
}

// toStore returns what a retry should get, or nil if it cannot be given anything.
func (q *request) toStore(err error) []byte {
	switch {
	case err != nil && q.version.tellsCauses:
		return (&relay.Answer{Result: relay.Result{Outcome: relay.Unknown, Cause: err.Error()}}).Append(nil)
	case err != nil:
		return nil
	case q.stream == nil || q.reply.Outcome != relay.Done:
		return q.reply.Encoded
	}
	return q.stream.whole(&q.reply.Answer)
}

// replay answers a request whose key another attempt has used.
func (q *request) replay(verdict ledger.Verdict) {
	if !q.gateway.leased(q.version) {
		q.tell(errNoRight)
		return
	}
	if verdict.Version != 0 {
		q.w.Header().Set(OriginalVersionHeader, strconv.FormatUint(verdict.Version, 10))
	}
	switch answer, err := relay.DecodeAnswer(verdict.Answer); {
	case verdict.Standing == ledger.Running:
		q.tell(errRunning)
	case verdict.Standing == ledger.Mismatch:
		q.tell(errMismatch)
	case err != nil:
		q.tell(errNoAnswer)
	default:
		q.write(&answer)
	}
}
