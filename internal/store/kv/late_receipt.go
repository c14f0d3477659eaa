package kv

import (
	"context"
	"math"
	"time"
)

// A receipt that is given up costs its shard several more writes. So time alone must not prove its loss, or a shard that became
// slow would get more work. It is overdue once the shard has answered a write that was sent well after the posted one.
// The follower that relays it may still have stalled, so it counts as lost only if the leader does not have it either.

const (
	// maxReceiptWait bounds the wait for a receipt from a leader that answers pings, but no write.
	maxReceiptWait = MaxTxnTime
	// usualReceiptWait bounds it otherwise. From then on, the client checks every leaderCheckEvery that its connection is still such a one.
	usualReceiptWait = 2 * time.Second
	leaderCheckEvery = 250 * time.Millisecond
)

// Await implements Poster.
func (c *Client) Await(ctx context.Context, tag uint64, key Key, since time.Time) (revision uint64) {
	r := c.routes.Load()
	l, began := r.links[r.shardOf(key.Slot())], time.Now()
	revision, came := c.inbox.Await(tag)
	if !came {
		var fetched bool
		if revision, fetched = l.awaitLate(ctx, tag, key.Slot(), since); fetched {
			l.relays.locked(l.relays.noteMissed)
			return revision // Its time was mostly this client's own patience.
		}
	}
	// If the caller has first waited for another shard, a receipt that was there already says nothing of this one.
	if waited := time.Since(began); revision != 0 && began.Sub(since) <= max(waited, time.Millisecond) {
		l.writeDelay.note(since)
	}
	return revision
}

// A receiptChannel has room for its one receipt.
type receiptChannel chan uint64

func (c receiptChannel) Receive(revision uint64) { c <- revision }

func (l *link) awaitLate(ctx context.Context, tag uint64, slot int, since time.Time) (revision uint64, fetched bool) {
	limit := maxReceiptWait
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, deadline.Sub(since)/2) // The caller needs time to do without it.
	}
	ctx, cancel := context.WithDeadline(ctx, since.Add(limit))
	defer cancel()
	receipt, leader := make(receiptChannel, 1), l.path.Load()
	l.client.inbox.Expect(tag, receipt)
	defer l.client.inbox.Forget(tag)
	check := time.NewTimer(usualReceiptWait - time.Since(since))
	defer check.Stop()
	// outlasts reports whether the receipt is still awaited after either event.
	outlasts := func(timer <-chan time.Time, done <-chan struct{}) bool {
		for happened := false; !happened; {
			select {
			case revision = <-receipt:
				return false
			case <-ctx.Done():
				return false
			case <-timer:
				happened = true
			case <-done:
				happened = true
			case <-check.C:
				if check.Reset(leaderCheckEvery); leader == nil || !leader.conn.Responsive() {
					return false
				}
			}
			if current := l.path.Load(); leader == nil || current == nil || current.server != leader.server {
				return false
			}
		}
		return true
	}
	if !outlasts(time.After(l.writeDelay.patience()-time.Since(since)), nil) {
		return revision, false
	}
	var p *probe
	for p == nil || p.sent.Sub(since) < ReceiptTimeout {
		if p = l.probe(slot); !outlasts(nil, p.done) {
			return revision, false
		}
	}
	// After a stall, the shard reads its sockets in any order. But a write that is lost must leave its transaction some time.
	spare := func() time.Duration { return max(usualReceiptWait-time.Since(since), ReceiptTimeout) }
	if !outlasts(time.After(min(time.Since(p.sent), spare())), nil) {
		return revision, false
	}
	var kept Receipt
	fetching, stop := context.WithTimeout(ctx, spare())
	defer stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		kept, _ = OpFetchReceipt.Call(fetching, leader.conn, Receipt{Client: l.incarnation, Sequence: sequenceOf(tag)}) // An older server refuses.
	}()
	if !outlasts(nil, done) {
		return revision, false
	}
	l.noteCommit(kept.Mark)
	l.client.Witness(kept.Instant)
	return kept.Revision, kept.Revision != 0
}

// A probe is a write that changes nothing. A link has one under way at most.
type probe struct {
	sent time.Time
	done chan struct{}
}

func (l *link) probe(slot int) *probe {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.probing != nil {
		return l.probing
	}
	p := &probe{time.Now(), make(chan struct{})}
	l.probing = p
	go func() {
		_, _, _ = l.client.Swap(l.client.ctx, Write{Key: Pin(TxnSpace, slot, ""), If: math.MaxUint64, Delete: true}) // Any end will do.
		l.mu.Lock()
		defer l.mu.Unlock()
		l.probing = nil
		close(p.done)
	}()
	return p
}
