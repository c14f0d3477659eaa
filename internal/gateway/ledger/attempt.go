package ledger

import (
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// Attempt is one gateway's try at one keyed request. It is pure: it names the
// next write and is told what came of it. It first aims at a claim, and then at
// either an answer or a tombstone.
//
// Every write is conditional on a revision that was absent, a tombstone or this
// attempt's own claim, and revisions are never reused. So a claim is never taken
// over, and a write that arrives late finds its revision gone.
type Attempt struct {
	key      kv.Key
	expiry   kv.Expiry
	goal     entry
	revision uint64 // the last that it saw and may replace
	// needed is set if its goal is a binding, and is how long that must last.
	needed time.Duration
	// placed is set once its claim is, or may yet be, in the store.
	placed bool
	// txn is zero unless the route is Atomic. SawClaim is set once revision is that of its own claim.
	txn      kv.Txn
	sawClaim bool
	// leader is where its writes are posted.
	leader kv.Leader
	// answerPosted is set if its process has posted the answer, and with it any commit.
	answerPosted bool
	// Process must be set before Commit.
	Process Caller
	// Priority is that of the route, and is set before Settle.
	Priority int
	// verdict ends a claim; reached says whether any other goal was.
	verdict Verdict
	reached bool
}

// newAttempt starts a claim, which reads as unknown once it is older than limit.
func newAttempt(key kv.Key, fingerprint Fingerprint, id uint64, limit time.Duration, keep Retention) *Attempt {
	return &Attempt{
		key:    key,
		expiry: kv.Expiry{TrimAfter: keep.Answers, DeleteAfter: max(keep.Keys, 2*limit)},
		goal:   entry{state: running, attempt: id, fingerprint: fingerprint, number: uint64(limit)},
	}
}

// Require replaces the fingerprint that is stored with the answer.
func (a *Attempt) Require(fingerprint Fingerprint) { a.goal.fingerprint = fingerprint }

// Wrote reports whether a verdict is of the attempt's own record, even if the program has since settled that with its Token.
func (a *Attempt) Wrote(v Verdict) bool {
	return v.found.attempt == a.goal.attempt || v.found.attempt == ^a.goal.attempt
}

// settle turns a claim that was won to storing its answer.
func (a *Attempt) settle(version uint64, answer []byte, links ...Digest) {
	a.goal.state, a.goal.number, a.reached = settled, version, false
	a.goal.answer, a.goal.unknown, a.goal.links = answer, tellsUnknown(answer), links
}

// release turns to freeing the key. The request must not have run, now or later.
// The tombstone takes the revision that a claim still on its way would need.
func (a *Attempt) release() {
	a.goal.state, a.goal.number, a.reached = released, 0, false
}

// next returns the write to try.
func (a *Attempt) next() kv.Write {
	w := kv.Write{Key: a.key, If: a.revision, Expiry: a.expiry}
	w.Value, w.Expiry.TrimTo = a.goal.encode()
	if a.goal.isAtomicClaim() {
		// The claim's answer may have to stand, and its retention then counts from the end of the request.
		w.Expiry.TrimAfter += kv.MaxTxnTime + storeRetryTimeout
		w.Expiry.DeleteAfter += kv.MaxTxnTime + storeRetryTimeout
	}
	if len(a.goal.links) > 0 {
		// A retry reaches a later hop only through this redirect, and that hop may be settled much later.
		w.Expiry.TrimAfter = w.Expiry.DeleteAfter
	}
	return w
}

// observe takes the result of the Swap of next, and reports whether the goal is
// decided. If it is not, the caller may try again or give up.
func (a *Attempt) observe(r kv.Record, won bool, err error) (decided bool) {
	if err != nil {
		a.placed = a.placed || !errors.Is(err, outcome.ErrRefused)
		return false
	}
	found, decodeErr := decodeEntry(r.Value)
	own := decodeErr == nil && found.attempt == a.goal.attempt
	a.sawClaim = a.sawClaim || won || own
	switch {
	case won || own && found.state == a.goal.state:
		a.revision, a.placed, a.reached = r.Revision, true, true
		a.verdict = Verdict{Standing: Claimed}
		return true
	case own && found.state == running && (a.goal.state == released || a.goal.unknown && a.revision == 0):
		// Only a release, or the end of a lost process's request, may not know its claim's revision.
		// For an answer, another revision means that the store has lost writes, perhaps the request's.
		a.revision = r.Revision
		return false
	case a.goal.state == settled, a.goal.state == released:
		return true // the key is not this attempt's, and no write of its can land
	}
	if a.verdict = judge(r, a.goal.fingerprint); a.verdict.Standing == Free || a.rebind() {
		a.revision = r.Revision
		return false
	}
	return true
}
