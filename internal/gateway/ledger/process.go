package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var errUnclaimed = outcome.Refused("the process has no receipt for the claim on the idempotency key")

// Serve is relay.Serve with the process's half of what overlap.go describes. If the request has come ahead
// of its claim, Serve waits for that before it calls run, and afterwards sends the answer to the store too.
func Serve(ctx context.Context, store kv.Store, request, reply []byte, run relay.Runner) ([]byte, error) {
	o := overlap{store: store}
	reply, err := relay.Serve(ctx, request, reply, func(ctx context.Context, x *relay.Exchange) (relay.Result, error) {
		if x.Claim() != "" {
			if err := o.awaitClaim(ctx, x); err != nil {
				return relay.Result{}, err
			}
		}
		return run(ctx, x)
	})
	if err != nil || o.revision == 0 {
		return reply, err
	}
	return relay.Overlapped{Revision: o.revision, Waited: o.waited, Posted: o.postAnswer(reply)}.Append(reply), nil
}

// overlap is an attempt as the process that runs its request knows it.
type overlap struct {
	Attempt
	poster           kv.Poster
	gateway, version uint64
	waited           time.Duration
	store            kv.Store
}

// awaitClaim returns nil once the claim is durable, and otherwise a refusal.
func (o *overlap) awaitClaim(ctx context.Context, x *relay.Exchange) error {
	if err := o.parse(x.Claim()); err != nil {
		return outcome.Refused("malformed claim: %w", err)
	}
	poster, canPost := o.store.(kv.Poster)
	if !canPost {
		return errUnclaimed
	}
	began := time.Now()
	if _, ready := poster.Leader(o.key); ready {
		o.revision = poster.Await(ctx, o.claimTag(), o.key, began)
	}
	if o.revision == 0 || ctx.Err() != nil {
		return errUnclaimed
	}
	o.poster, o.version, o.waited = poster, x.Version(), time.Since(began)
	if x.Atomic() {
		in := field.Read([]byte(x.Transaction()))
		o.txn = kv.ReadTxn(&in)
	}
	x.NoteClaimWait(o.waited)
	rpc.NoteQueued(ctx, o.waited) // The store is a queue like any other.
	return nil
}

// parse reverses PrepareOverlap.
func (o *overlap) parse(claim string) error {
	const attemptAt = nameSize + digestSize
	if len(claim) < attemptAt+8 {
		return errors.New("it is too short")
	}
	b := append(make([]byte, 0, 128), claim...)
	o.key = kv.Key{Space: Space, Name: claim[:nameSize]}
	o.goal = entry{state: running, fingerprint: Fingerprint(b[nameSize:]), attempt: binary.LittleEndian.Uint64(b[attemptAt:])}
	in := field.Read(b[attemptAt+8:])
	o.expiry = kv.Expiry{TrimAfter: time.Duration(in.Uint()), DeleteAfter: time.Duration(in.Uint())}
	o.leader, o.gateway = kv.Leader(in.Uint()), in.Uint()
	return in.End()
}

// postAnswer posts the write that Settle would make, and returns how many receipts that needs, or 0 if it has sent nothing.
// It leaves to the gateway an answer that is not done or was streamed, and a redirect or a 304, which is stored with more of its request.
// The gateway also decides a transaction whose reads its commit cannot check.
func (o *overlap) postAnswer(encoded []byte) (receipts int) {
	var decision []byte
	if o.txn.ID != 0 {
		encoded, decision, _ = field.CutSuffix(encoded) // This process has just written it.
	}
	answer, err := relay.DecodeAnswer(encoded)
	if err != nil || answer.Status == 0 || answer.Status/100 == 3 || len(encoded) > maxPosted {
		return 0
	}
	o.settle(o.version, encoded)
	if o.txn.ID == 0 {
		return int(field.Flags(o.post(0, o.next(), nil, o.leader)))
	}
	d, err := parseDecision(o.store, decision)
	if err != nil || answer.Outcome != relay.Done {
		return 0
	}
	d.Version, d.Writes = o.version, []kv.Write{o.next()}
	if d.NeedsFinish(o.store) {
		return o.postLegs(o.txn.Legs(o.store, &d))
	}
	if len(d.Reads) > 0 {
		return 0
	}
	w, step := o.txn.Deciding(&d)
	return int(field.Flags(o.post(0, w, &step, o.leader)))
}

// postLegs sends nothing unless every shard seems to be in reach, since a staged commit keeps its locks until they all answer.
func (o *overlap) postLegs(legs []kv.Leg) (receipts int) {
	leaders := make([]kv.Leader, len(legs))
	for i := range legs {
		var ready bool
		if leaders[i], ready = o.poster.Leader(legs[i].Key); !ready {
			return 0
		}
	}
	first, step := 0, 1 // An iterator would move every request's overlap to the heap.
	// The deciding leg stays unsent if the gateway knows another leader. Had the others gone, the gateway would wait for its receipt.
	if last := len(legs) - 1; last >= 0 && leaders[last] != o.leader {
		leaders[last], first, step = o.leader, last, -1
	}
	for i := first; i >= 0 && i < len(legs); i += step {
		if !o.post(i, legs[i].Write, &legs[i].Step, leaders[i]) {
			break
		}
		receipts = len(legs)
	}
	return receipts
}

func (o *overlap) post(leg int, w kv.Write, step *kv.Step, leader kv.Leader) (sent bool) {
	return o.poster.Post(w, leader, kv.Posting{Tag: o.answerTag(leg), IfApplied: o.gateway, IfNot: o.gateway, Step: step})
}
