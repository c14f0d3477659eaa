package kv

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A posted write is sent by one client, and its receipt goes to another. The sender can then tell
// that other client of the write while the shard is still committing it. A posted write is sent once, and
// nothing repairs its loss. It therefore suits only a write that is safe to make again with Swap.

// OpPost takes a Posting, which is followed by a Request. Nobody reads its reply.
const OpPost uint16 = 90

// OpFetchReceipt has a leader repeat the receipt of a posted write that it has lately applied, given its Client and Sequence.
// It first ends the writes that it has. The Revision is 0 if it knows of none, which proves nothing.
const OpFetchReceipt = rpc.Op[Receipt, Receipt](91)

// postedBit is set in the Sequence of a posted write's receipt. No ticket's ever grows so large.
const postedBit = 1 << 63

// sequenceOf returns the Sequence of the receipt for a tag.
func sequenceOf(tag uint64) uint64 { return tag&^timedReceipt | postedBit }

// A Posting says who is told of a posted write. It names clients by their incarnations.
type Posting struct {
	// Tag is a random number that names the write.
	Tag uint64
	// IfApplied is told the revision once the write is durable, and IfNot is told if the write will never be applied.
	IfApplied, IfNot uint64
	// Step, if set, begins or decides a transaction. It travels in the Request.
	Step *Step
}

// Parse reads the posting with which b begins, and returns the rest.
func (p *Posting) Parse(b []byte) (rest []byte) {
	in := field.Read(b)
	*p = Posting{Tag: in.Uint(), IfApplied: in.Uint(), IfNot: in.Uint()}
	return in.Rest()
}

// Receipt returns what a shard sends for the write. The revision is 0 if the write will never be applied.
func (p *Posting) Receipt(revision uint64) Receipt {
	r := Receipt{Client: p.IfApplied, Sequence: sequenceOf(p.Tag), Revision: revision}
	if revision == 0 {
		r.Client = p.IfNot
	}
	return r
}

// A Leader stands for the server to which a client sends a shard's writes. A client that only posts
// would never learn that another server has taken over, so it compares its Leader with a recent one.
type Leader uint64

// A Poster is a Store that can post writes.
type Poster interface {
	// Leader reports whether the client can now post to the shard of key, and receive that shard's receipts.
	Leader(key Key) (_ Leader, ready bool)
	// Post sends w, which must not be a deletion, if leader is still the client's. It reports whether it did.
	Post(w Write, leader Leader, p Posting) bool
	// Inbox has the receipts that were posted to the client.
	Inbox() *Inbox
	// Await returns the revision in the receipt of a write to key that was posted before since. It returns 0 if
	// the write will never be applied, or its receipt seems lost.
	Await(ctx context.Context, tag uint64, key Key, since time.Time) (revision uint64)
}

// postingPath returns the way to the leader of a key's shard, or nil if receipts cannot be relied on.
func (c *Client) postingPath(r *routes, key Key) (*link, *path) {
	if len(r.links) == 0 {
		return nil, nil
	}
	l := r.links[r.shardOf(key.Slot())]
	p := l.path.Load()
	if p == nil || p.conn.Err() != nil {
		l.search() // A client that only posts has no other reason to.
		return nil, nil
	}
	l.watch() // For a client that only posts, this renews the tickets' date, and leaves a path through a follower.
	if !p.takesPosts() || l.incarnation != l.nameOf(c.inbox.Name) || !l.relays.ready() {
		return nil, nil
	}
	return l, p
}

// nameOf returns the name under which the link's shard knows a client.
func (l *link) nameOf(incarnation uint64) uint64 { return incarnation ^ uint64(l.shard)<<shardShift }

func (p *path) leader() Leader { return Leader(xxhash.Sum64String(p.server)) }

// Leader implements Poster.
func (c *Client) Leader(key Key) (_ Leader, ready bool) {
	_, p := c.postingPath(c.routes.Load(), key)
	if p == nil {
		return 0, false
	}
	return p.leader(), true
}

// Post implements Poster.
func (c *Client) Post(w Write, leader Leader, posting Posting) bool {
	routes := c.routes.Load()
	l, p := c.postingPath(routes, w.Key)
	request := Request{Epoch: routes.Epoch, Write: w, Step: posting.Step}
	if p == nil || request.Validate() != nil {
		return false
	}
	if p.leader() != leader {
		l.search()
		return false
	}
	ticket, err := l.writes.open(l.incarnation)
	if err != nil {
		return false
	}
	// A later request that says so follows this one on the connection, and so cannot make it stale.
	defer l.writes.settle(ticket.Sequence)
	ticket.Issued = p.description.Time
	request.Ticket, request.Instant = ticket, c.instantFor(p)
	message := buffer.Get(requestOverhead + len(w.Value))
	defer message.Free()
	message.B = field.AppendUints(message.B, posting.Tag, l.nameOf(posting.IfApplied), l.nameOf(posting.IfNot))
	message.B = request.Append(message.B)
	return p.conn.Post(OpPost, message.B)
}

// Inbox implements Poster.
func (c *Client) Inbox() *Inbox { return c.inbox }
