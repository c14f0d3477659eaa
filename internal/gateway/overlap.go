package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A keyed request is sent to its process while its claim is under way, as package ledger describes. That is tried
// once, at one process. If it runs nothing, the gateway claims the key itself and only then forwards the request.

// A try that runs nothing wastes a write and a hop, so a gateway tries only while its credit is not negative.
// Every keyed request earns 1, up to mostCredit. So at most one request in refusedCost is tried in vain, as in a storm
// of replays, and at most one in mostCredit waits for a receipt that does not come.
const mostCredit, refusedCost = 256, 8

// overlapCredit is that credit. A lost update changes it only a little.
type overlapCredit struct {
	debt atomic.Int32
	// lastLate is when a try last cost mostCredit.
	lastLate atomic.Pointer[time.Time]
}

// earn counts a keyed request, and reports whether it may be tried.
func (c *overlapCredit) earn() bool {
	debt := c.debt.Load()
	if debt > 0 {
		c.debt.Store(debt - 1)
	}
	return debt <= mostCredit
}

// spend counts a try that has failed after so long. Late ones that were under way together count once,
// since they share a cause, such as a change of leader, which may be over.
func (c *overlapCredit) spend(took time.Duration) {
	cost, now := int32(refusedCost), time.Now()
	if took >= kv.ReceiptTimeout {
		if last := c.lastLate.Load(); last != nil && now.Sub(*last) < took {
			return
		}
		c.lastLate.Store(&now)
		cost = mostCredit
	}
	c.debt.Store(min(c.debt.Load()+cost, 2*mostCredit))
}

// errNotOverlapped ends a try that ran nothing. It is no refusal, so the router offers no other process.
var errNotOverlapped = errors.New("the request did not run ahead of its claim")

// withoutWaiting has ended, so a router that is given it waits for no replica. A replay needs none.
var withoutWaiting = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// overlap is a request's try at running ahead of its claim.
type overlap struct {
	// claim is for the process, and is set during the try.
	claim []byte
	// forwarded is set if the request may have run, and err is then the error of forward.
	forwarded bool
	err       error
	lost      atomic.Bool // the claim has failed
}

// claimRecipient is a request as the kv.Recipient that learns that its claim has failed.
// It gives up the call, so that a replay does not depend on the process.
type claimRecipient request

func (q *claimRecipient) Receive(uint64) {
	q.overlap.lost.Store(true)
	if call := q.departure.call.Load(); call != nil {
		call.Close()
	}
}

// claim is Ledger.Claim, but the request may have been forwarded by the time that it returns. So the error may be ledger.ErrUntraced.
func (id *identity) claim(ctx context.Context, key kv.Key, fingerprint ledger.Fingerprint, timeout time.Duration) (*ledger.Attempt, ledger.Verdict, error) {
	book := id.gateway.ledger
	attempt := book.NewAttempt(key, fingerprint, timeout)
	if id.match.entry != nil && id.match.entry.Atomic {
		attempt.MakeAtomic()
	}
	if !id.mayOverlap(ctx) || !id.forwardEarly(attempt) {
		return book.ClaimFor(ctx, attempt)
	}
	if id.overlap.err == nil || id.stream != nil {
		return attempt, ledger.Verdict{Standing: ledger.Claimed}, nil
	}
	// The process was lost, perhaps while it waited for a claim that had no hope.
	found, own, err := book.Trace(attempt)
	if id.overlap.forwarded = own; found.Standing != ledger.Claimed {
		attempt = nil
	}
	return attempt, found, err
}

// withholdOutcome ends a request whose key the gateway could not trace, as a proxy would if the gateway died. It may be a first
// attempt that has run, so it cannot be refused. It may be the retry of one that was done, so it cannot be called unknown.
func (q *request) withholdOutcome(cause error) {
	cause = fmt.Errorf("%w; %w", q.overlap.err, cause)
	q.gateway.warn(q.r, unknown, cause)
	q.record(unknown, "it was given no outcome: "+cause.Error(), route.MachineOf(cause))
	if q.r.ProtoMajor != 1 {
		panic(http.ErrAbortHandler) // gRPC would read a 502 as it does a refusal.
	}
	// A client sends a request again by itself if a kept connection just closes, and would report only that attempt's refusal.
	q.outcome, q.status = unknown, http.StatusBadGateway
	q.w.Header().Set("Connection", "close")
	q.w.Header().Set(RequestIDHeader, q.id[0])
	http.Error(q.w, "this gateway cannot reach the store, so it cannot tell what became of the request; send it again, unchanged", q.status)
}

func (id *identity) mayOverlap(ctx context.Context) bool {
	deadline, _ := ctx.Deadline()
	switch {
	case !id.version.overlaps || id.called || id.match.entry == nil:
	case retriesOf(id.header) > 0: // Its key is probably taken.
	case len(id.bodyRead()) > maxInlineBody: // It is dear to send twice.
	case time.Until(deadline) < 2*kv.ReceiptTimeout: // A slow claim would make it unknown, and not refused.
	default:
		return id.gateway.overlapCredit.earn()
	}
	return false
}

// forwardEarly forwards the request beside its claim, and reports whether it may have run.
func (q *request) forwardEarly(attempt *ledger.Attempt) bool {
	claim, ready := q.gateway.ledger.PrepareOverlap(attempt, q.claimRoom[:0])
	if !ready {
		return false
	}
	began := q.now()
	q.attempt, q.overlap.claim, q.claimRoom = attempt, claim, claim
	err := q.forward(began)
	q.overlap.claim = nil
	q.overlap.lost.Store(false)
	if errors.Is(err, errNotOverlapped) || errors.Is(err, outcome.ErrRefused) {
		q.gateway.overlapCredit.spend(time.Since(began))
		q.sent, q.hopped, q.measured = time.Time{}, false, false
		return false
	}
	q.overlap.forwarded, q.overlap.err = true, err
	return true
}

// sendEarly is relayTo for a request whose claim has yet to be made.
func (q *request) sendEarly(conn rpc.Coalescing) error {
	book := q.gateway.ledger
	if !book.PostClaim(q.attempt, conn.Incarnation(), (*claimRecipient)(q)) {
		return errNotOverlapped
	}
	err := q.relayTo(conn)
	if lost := book.EndPostedClaim(q.attempt, q.reply.Overlapped.Revision); lost || errors.Is(err, outcome.ErrRefused) {
		return errNotOverlapped
	}
	return err
}

// awaitPosted reports whether the process has stored the answer.
func (q *request) awaitPosted(began time.Time) bool {
	if q.reply.Overlapped.Posted == 0 {
		return false
	}
	stored := q.gateway.ledger.AwaitAnswer(q.attempt, q.reply.Overlapped.Posted, q.reply.Decision, began)
	if !stored {
		q.gateway.overlapCredit.spend(time.Since(began))
	}
	return stored
}
