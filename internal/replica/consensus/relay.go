package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// In a group of three, the leader and one follower are a majority. So a follower
// that knows an entry to be on the leader's disk and on its own knows that it is
// committed, half a round trip before the leader does. It can then relay the news
// to whoever waits for it.
//
// The leader sends a relay only where it would count an acknowledgement, and only
// once its own is counted. The follower acts on it only once it has released that
// acknowledgement. So it decides what the leader would, from the same two facts.
//
// The leader's commit index may thus be behind what others have been told. Its
// reads wait for all that it has sent relays for.

// maxRelays is how many relays a follower keeps. Those that it drops cost only time.
const maxRelays = 64

// relays is a follower's side of relaying.
type relays struct {
	// acked is the last acknowledgement that left: up to that index, the disk holds
	// the log of that term's leader.
	acked   Position
	waiting []relay
}

// A relay is a message to pass on once the entry at a position is committed.
type relay struct {
	Position
	message []byte
}

// sendRelays sends the relay of each proposal that has reached the leader's disk.
func (c *Core) sendRelays() {
	r := &c.requests
	for i := len(r.pending) - r.unsynced; r.unsynced > 0 && r.pending[i].index <= r.synced; i++ {
		p := &r.pending[i]
		if r.unsynced--; p.relay == nil || p.index <= c.hard.Commit {
			continue
		}
		if p.relayer = c.relayer(p.index); p.relayer != raft.None {
			r.relayed = p.index
			m := &pb.Message{Term: new(c.hard.Term), Index: new(p.index), Context: p.relay}
			c.work.Send = append(c.work.Send, c.envelope(kindRelay, p.relayer, c.peers[p.relayer].address, m))
		}
	}
}

// relayer returns the follower that is likely to commit the entry at index.
func (c *Core) relayer(index uint64) (best uint64) {
	if c.majority() != 2 {
		return raft.None
	}
	for seat, p := range c.others() {
		sent := p.deferred.Raft == nil || p.deferred.Raft.GetIndex() >= index
		if p.is(isTrusted) && c.present(seat, recentTicks) && sent && (best == raft.None || c.canDefer(best)) {
			best = seat
		}
	}
	return best
}

// wasRelayed reports whether the follower that was sent the relay of p could act on it by now.
func (c *Core) wasRelayed(p proposed) bool {
	return p.relayer != raft.None && c.peers[p.relayer].acked >= p.index
}

func (c *Core) askedToRelay(m *pb.Message) {
	r := &c.relays
	if len(r.waiting) == maxRelays {
		r.waiting = slices.Delete(r.waiting, 0, 1)
	}
	r.waiting = append(r.waiting, relay{Position{m.GetTerm(), m.GetIndex()}, m.Context})
	c.releaseRelays()
}

// noteReleased notes a reply that no longer waits for the disk.
func (c *Core) noteReleased(m *pb.Message) {
	if at := (Position{m.GetTerm(), m.GetIndex()}); isAck(m) && at.Compare(c.relays.acked) > 0 {
		c.relays.acked = at
		c.releaseRelays()
	}
}

func (c *Core) releaseRelays() {
	acked := c.relays.acked
	c.relays.waiting = slices.DeleteFunc(c.relays.waiting, func(r relay) bool {
		if r.Term == acked.Term && r.Index <= acked.Index {
			c.work.Relay = append(c.work.Relay, r.message)
		}
		return r.Compare(acked) <= 0
	})
}
