package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// An attempt's two writes can overlap its request's way to the process and back. The gateway posts
// the claim, and the process runs nothing until it has the claim's receipt. The process posts the
// answer, and the gateway tells the client nothing until it has the answer's receipt.
//
// Each posted write is the very one that Claim or Settle would make. So a gateway that misses a
// receipt calls those with the same attempt, and they recognise a write that has landed already.
// On an Atomic route they begin and decide the transaction, and a gateway that misses the second receipt calls Commit.
// A commit with deferred writes has a leg for each of their shards, and the gateway needs the receipt of every one.

// maxPosted is the size of the largest answer that a process posts.
const maxPosted = 16 << 10

// The receipts of an attempt's writes have these tags. Only a commit has more than one leg.
func (a *Attempt) claimTag() uint64         { return a.goal.attempt }
func (a *Attempt) answerTag(leg int) uint64 { return ^a.goal.attempt + uint64(leg) }

// PrepareOverlap appends what a process needs for AwaitClaim. It reports false if the store cannot take a posted claim now.
func (l *Ledger) PrepareOverlap(a *Attempt, b []byte) (_ []byte, ready bool) {
	if l.poster == nil {
		return b, false
	}
	if a.leader, ready = l.poster.Leader(a.key); !ready {
		return b, false
	}
	b = append(append(b, a.key.Name...), a.goal.fingerprint[:]...)
	b = binary.LittleEndian.AppendUint64(b, a.goal.attempt)
	return field.AppendUints(b, uint64(a.expiry.TrimAfter), uint64(a.expiry.DeleteAfter), uint64(a.leader), l.poster.Inbox().Name), true
}

// PostClaim posts the claim of a prepared attempt, with its receipt for a process. If the claim is sure to
// fail, ifLost is told. Unless PostClaim reports that it has sent nothing, EndPostedClaim must follow.
func (l *Ledger) PostClaim(a *Attempt, process uint64, ifLost kv.Recipient) (posted bool) {
	inbox := l.poster.Inbox()
	posting := kv.Posting{Tag: a.claimTag(), IfApplied: process, IfNot: inbox.Name}
	if a.txn.ID != 0 {
		posting.Step = &kv.Step{Kind: kv.StepBegin, Txn: a.txn}
	}
	if !l.poster.Post(a.next(), a.leader, posting) {
		return false
	}
	inbox.Expect(a.claimTag(), ifLost)
	return true
}

// EndPostedClaim takes the claim's revision, or 0 if the process has not told it. It reports
// whether the claim is known to have failed, so that the request cannot have run.
func (l *Ledger) EndPostedClaim(a *Attempt, revision uint64) (lost bool) {
	a.revision, a.placed = revision, l.poster.Inbox().Forget(a.claimTag())
	return !a.placed
}

// ErrUntraced says that a posted claim may have won, and may as well have met a final answer. No outcome is true of both.
var ErrUntraced = errors.New("the store did not say whose the idempotency key is")

// lookTimeout bounds the search for an answer, which may wait for a staged commit.
const lookTimeout = time.Second

// Trace learns what became of a posted claim of which the process has told nothing. That may have taken all of the
// request's time, so it has its own. Own says that the request may have run. The standing is Claimed if the attempt
// must still be ended. An error is ErrUntraced, or else a refusal.
func (l *Ledger) Trace(a *Attempt) (_ Verdict, own bool, _ error) {
	holder, err := l.holderOf(a)
	if err != nil {
		return Verdict{}, true, fmt.Errorf("%w: %s", ErrUntraced, err.Error())
	}
	if holder.Standing == Free { // The claim may yet land.
		return Verdict{Standing: Claimed}, true, nil
	}
	ctx := l.newWriteContext(&l.life, lookTimeout)
	defer ctx.finish()
	found, err := l.Look(ctx, a.key, a.goal.fingerprint)
	switch own = a.Wrote(holder); {
	case own && (err != nil || found.Standing != Answered && found.Standing != Mismatch):
		return Verdict{Standing: Claimed}, true, nil
	case err != nil:
		return Verdict{}, false, outcome.Refused("read the idempotency key: %s", err.Error())
	case found.Standing == Free:
		return Verdict{}, false, outcome.Refused("another attempt has just given up the idempotency key")
	}
	return found, own, nil
}

// AwaitAnswer reports whether the answer that a process has posted is durable. If not, Settle must follow.
func (l *Ledger) AwaitAnswer(a *Attempt, receipts int, decision []byte, since time.Time) bool {
	a.answerPosted = true
	var legs []kv.Leg
	if receipts > 1 {
		d, _ := parseDecision(l.store, decision) // The legs only say which shard each wait is for.
		legs = a.txn.Legs(l.store, &d)
	}
	for i := range receipts {
		key := a.key
		if len(legs) == receipts {
			key = legs[i].Key
		}
		if l.poster.Await(&l.life, a.answerTag(i), key, since) == 0 {
			return false
		}
	}
	return true
}
