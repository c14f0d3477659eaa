package consensus

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A commit needs only a majority. So with DeferAppends a leader sends each append at once
// to the followers that are furthest on, just enough of them, and defers those of
// the rest. They get many appends as one, for one packet and one fsync. To Raft
// that is a slow network, so safety is not involved.
//
// If a prompt follower falls behind, the deferred appends commit in its place,
// and whoever acknowledged them is prompt from then on.

// deferBytes of entries are worth a message of their own. So a leader with large
// batches, which has little to save, keeps every follower close.
const deferBytes = 16 << 10

// followerProgress is what a leader knows of a follower's progress, beside what Raft does.
type followerProgress struct {
	logging    pursuit // of its log, after the commit index
	acked      uint64  // the highest index
	ackOrder   uint64  // when it was acknowledged, among all acknowledgements
	avoidUntil int64   // the tick until which it is prompt only if no other can be
	deferred   Envelope
	bytes      int // in deferred
}

func (c *Core) noteAck(p *peer, m *pb.Message) {
	if isAck(m) && m.GetIndex() > p.acked {
		c.acks++
		p.acked, p.ackOrder = m.GetIndex(), c.acks
	}
}

// Avoid has a leader commit through other followers than those at the addresses for the next unfitTicks, if it can. It is
// for followers that lose packets. They keep up, but each relay of theirs that is lost makes a client wait.
func (c *Core) Avoid(addresses []string) {
	for _, p := range c.others() {
		if slices.Contains(addresses, p.address) {
			p.avoidUntil = c.now + unfitTicks
		}
	}
}

// canDefer reports whether a majority is ahead of the follower in seat.
func (c *Core) canDefer(seat uint64) bool {
	p, ahead := &c.peers[seat], 1
	for other, q := range c.others() {
		order := cmp.Or(cmp.Compare(q.acked, p.acked), cmp.Compare(p.ackOrder, q.ackOrder))
		if avoided := c.now < p.avoidUntil; avoided != (c.now < q.avoidUntil) {
			order = cmp.Compare(p.avoidUntil, q.avoidUntil)
		}
		if order > 0 && q.is(isTrusted) && c.present(other, recentTicks) {
			ahead++
		}
	}
	return ahead >= c.majority()
}

// sendAppend sends or defers e, behind whatever was deferred before it.
func (c *Core) sendAppend(e Envelope) {
	p, m := &c.peers[e.To], e.Raft
	size := entriesBytes(m.Entries)
	if before := p.deferred; before.Raft != nil && e.continues(before) {
		m.Index, m.LogTerm = before.Raft.Index, before.Raft.LogTerm
		m.Entries = slices.Concat(before.Raft.Entries, m.Entries)
	} else {
		c.sendDeferred(p)
	}
	if p.deferred, p.bytes = e, p.bytes+size; p.bytes >= deferBytes || !c.canDefer(uint64(e.To)) {
		c.sendDeferred(p)
	}
}

// continues reports whether two appends say what one could.
func (e Envelope) continues(before Envelope) bool {
	return e.Address == before.Address && e.ToIncarnation == before.ToIncarnation && e.Raft.GetTerm() == before.Raft.GetTerm() &&
		e.Raft.GetIndex() == before.Raft.GetIndex()+uint64(len(before.Raft.Entries))
}

func (c *Core) sendDeferred(p *peer) {
	if p.deferred.Raft != nil {
		c.work.Send = append(c.work.Send, p.deferred)
		p.deferred, p.bytes = Envelope{}, 0
	}
}

// Deferring reports whether appends wait for SendDeferred. A commit may be waiting too.
func (c *Core) Deferring() bool {
	return slices.ContainsFunc(c.peers, func(p peer) bool { return p.deferred.Raft != nil })
}

// SendDeferred sends every append that was deferred.
func (c *Core) SendDeferred() {
	for _, p := range c.others() {
		c.sendDeferred(p)
	}
}
