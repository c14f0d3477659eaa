package kv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
)

// ErrBlocked refuses an operation that has waited for a lock for as long as a shard lets it.
var ErrBlocked = outcome.Refused("a transaction has locked the key")

var (
	errRemoved   = errors.New("it has been removed")
	errReplaced  = errors.New("it was replaced while the write was in doubt")
	errForgotten = errors.New("it no longer remembers whether it applied the write")
	errLapsed    = errors.New("the writer's lease ended before it had an answer")
	// errOutdated ends the path from which the ticket had its date.
	errOutdated = outcome.Refused("the write is older than the shard's memory of writes")
)

// An operation is a read, a write, a step or a page of a scan, on its way to the shard that owns its slot.
//
// A write is in doubt while its Try is above 0. It then stays at its shard and keeps its ticket until
// that shard gives a verdict. So what shards remember of writes need not move with their slots.
type operation struct {
	Request
	op   uint16
	slot int
	// listing takes the place of the request for OpList. For OpTend it is a part of chore.
	listing *Listing
	chore   *Chore
	// ticketed is set if the operation must not be applied twice.
	ticketed bool

	attempts
	client *Client
	// waitedInShard is set once a shard has kept it waiting for a lock in vain.
	waitedInShard bool
	// permitted is how many shards may take it; see checkPermit.
	permitted int

	// The rest is set from enterShard until leaveShard.
	link                *link
	routes              *routes
	hasPlace, hasTicket bool
	bytes               int64 // of the link's room
	// breaks is that of the link's history when the ticket was opened.
	breaks uint64
}

// run sends o until it has a verdict for its caller, or must give up. It is the only loop that sends an operation again.
func (c *Client) run(ctx context.Context, o *operation) (answer Answer, err error) {
	o.client, o.attempts = c, c.newAttempts(ctx)
	for decided := false; !decided && err == nil; {
		if o.link == nil {
			err = o.enterShard()
		} else {
			answer, decided, err = o.try()
		}
	}
	o.leaveShard()
	if o.blocked {
		answer.Waited = time.Since(o.began)
	}
	if waited := answer.Waited; err == nil && waited >= WoundAfter && o.Txn().ID != 0 {
		r := Request{Write: Write{Key: o.Key}, Step: &Step{Kind: o.Step.Kind, Txn: o.Txn()}}
		time.AfterFunc(WoundAfter/2, func() { r.EndWait(c.ctx, c, waited) }) // The shard's last question about the wait may be under way.
	}
	return answer, err
}

// enterShard chooses the shard, and takes a place and a ticket there. Every error is a refusal.
func (o *operation) enterShard() (err error) {
	r := o.client.routes.Load()
	if len(r.links) == 0 {
		return outcome.Refused("store: %w", ErrNoShards)
	}
	l := r.links[r.shardOf(o.slot)]
	if o.Holder != 0 && l.shard >= o.permitted {
		o.permitted, err = o.client.checkPermit(o.ctx, o.Holder)
		return err
	}
	defer l.watch()
	if !o.blocked {
		if o.bytes = 0; len(o.Value) >= largeValue && !o.Finishes() {
			o.bytes = int64(len(o.Value))
		}
		if err := l.enter(&o.attempts, o.bytes); err != nil {
			return err
		}
	}
	o.link, o.routes, o.Epoch = l, r, r.Epoch
	o.hasPlace, o.breaks = !o.blocked, l.history.breaks.Load()
	if o.ticketed {
		o.Ticket, err = l.writes.open(l.incarnation)
		o.hasTicket = err == nil
	}
	return err
}

func (o *operation) leaveShard() {
	if o.link == nil {
		return
	}
	if o.hasTicket {
		o.link.writes.settle(o.Sequence)
	}
	if o.hasPlace {
		o.link.leave(o.bytes)
	}
	o.link, o.Ticket = nil, Ticket{}
}

// try sends o at most once. Unless that decides it, try also waits until the next is due.
func (o *operation) try() (_ Answer, decided bool, _ error) {
	l := o.link
	p, err := l.awaitPath(&o.attempts)
	switch {
	case errors.Is(err, errRemoved) && o.Try == 0:
		return Answer{}, false, o.turnElsewhere(nil)
	case err != nil:
		return Answer{}, false, o.giveUp(err)
	case o.Try > 0 && l.history.breaks.Load() != o.breaks:
		return Answer{}, false, o.giveUp(errReplaced)
	case o.Lease != nil && o.Lease.Lapsed():
		return Answer{}, false, o.giveUp(errLapsed)
	}
	answer, err := o.send(p)
	l.noteOutcome(o.ctx, p, err)
	switch {
	case saysBusy(err):
		l.noteCrowding(Critical)
		if err = o.pauseWhileBusy(); err != nil && o.Try == 0 {
			return Answer{}, false, l.refuse(err, true)
		}
		return Answer{}, false, o.giveUp(err)
	case err != nil:
		return Answer{}, false, o.giveUp(o.pause(err))
	case answer.Status == Outdated:
		return Answer{}, false, o.giveUp(errForgotten)
	case answer.Status == Elsewhere:
		return Answer{}, false, o.turnElsewhere(answer.Map)
	case answer.Status == Blocked && o.Txn().ID != 0 && o.Step.Kind != StepAbort && time.Since(o.began) >= MaxLockWait:
		return Answer{}, false, ErrLongWait
	case answer.Status == Blocked && o.blocked && o.Step != nil && o.Step.Kind == StepBegin && time.Since(o.began) >= maxClaimWait:
		return Answer{}, false, ErrBlocked
	case answer.Status == Blocked:
		o.blocked, o.waitedInShard = true, o.waitedInShard || o.Waits
		o.NoteBlocked()
		o.leaveShard()
		_, err := o.wait(nil, o.pauseWhileBlocked(), ErrBlocked)
		return Answer{}, false, refuseIf(err)
	}
	if o.bytes > 0 {
		now := time.Now()
		l.roomMoved.Store(&now)
	}
	return answer, true, answer.Status.Err()
}

// pauseWhileBlocked returns how long o waits in its client, and not in the shard. Only an abort does, since it needs no place in
// a queue. It waits for a staged commit, and if that lasts, some other shard is slow and every commit that names it has such an abort.
func (o *operation) pauseWhileBlocked() time.Duration {
	if o.waitedInShard && o.Step != nil && o.Step.Kind == StepAbort {
		return min(time.Since(o.began), longestAbortPause)
	}
	return 0
}

// send makes one call. An error says that the same shard must be asked again.
func (o *operation) send(p *path) (answer Answer, err error) {
	l := o.link
	if o.ticketed && o.Try == 0 {
		o.Issued = p.description.Time // No copy is in doubt, so the ticket may have a new date.
	}
	o.LandBy = p.landBy(o.Lease)
	// A write in doubt keeps its ticket, and so would hold up the client's later writes.
	o.Waits = o.blocked && o.Try == 0 && o.pauseWhileBlocked() == 0
	o.Instant, o.Witnesses = o.client.instantFor(p), p.description.Stopwatch != 0
	if p.description.Format < RefinedFormat {
		o.dropRefinements()
	}
	sent := time.Now()
	if first := o.deadline.IsZero(); first && o.ticketed && p.via == 0 && l.relays.offered.Load() {
		answer, err = l.relays.swap(&o.attempts, p, &o.Request, &l.writeDelay)
	} else {
		answer, err = exchange(o.ctx, p, o.op, len(o.Value), o.encode)
	}
	o.client.Witness(answer.Instant)
	l.noteCommit(answer.Mark)
	switch {
	case err != nil && o.ticketed && !errors.Is(err, outcome.ErrRefused):
		o.Try++
	case err != nil:
	case answer.Status == Outdated && o.Try == 0:
		err = errOutdated
	case o.Waits || o.Queue || answer.Status == Blocked: // Its time is that of its key.
	case o.op == OpSwap:
		l.writeDelay.note(sent)
	case o.op == OpGet:
		l.readDelay.note(sent)
	}
	return answer, err
}

func (o *operation) encode(buf []byte) []byte {
	if o.listing == nil {
		return o.Append(buf)
	}
	o.listing.Epoch, o.listing.Instant = o.Epoch, o.Instant
	if o.chore != nil {
		return o.chore.Append(buf)
	}
	return o.listing.Append(buf)
}

// turnElsewhere leaves a shard that does not own the slot, and whose map may be newer.
func (o *operation) turnElsewhere(m *Map) error {
	r, shard := o.routes, o.link.shard
	o.leaveShard()
	switch {
	case m.Newer(r.Epoch):
		o.client.SetMap(m)
	case shard != int(r.owner[o.slot]):
		// A race may lower it again, which costs only a round trip.
		r.given[shard].Store(int32(o.slot + 1))
		return nil
	case int(r.giver[o.slot]) != shard:
		// The giver is asked again, since after a new generation it may take back a slot that it has denied.
		given := &r.given[r.giver[o.slot]]
		given.Store(min(given.Load(), int32(o.slot)))
	}
	return refuseIf(o.pause(errMoving))
}

// giveUp returns the error of an operation that ends at its shard without a verdict, or nil if cause is.
func (o *operation) giveUp(cause error) error {
	if cause == nil {
		return nil
	}
	cause = fmt.Errorf("store shard %d: %w", o.link.shard+1, cause)
	if o.Try > 0 {
		return outcome.Unknown("%w", cause)
	}
	return outcome.Refused("%w", cause)
}

func refuseIf(cause error) error {
	if cause == nil {
		return nil
	}
	return outcome.Refused("store: %w", cause)
}
