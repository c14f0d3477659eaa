package consensus

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A copy of a large state outlasts any log that fits in memory. So entries that have left memory
// still count as part of the log, and a leader reads them back from its disk for a follower that
// needs them. Raft's Storage cannot wait, so it gives no entries until they have been read. Raft
// then sends an empty append, as it does to a follower whose window is full.
//
// The core is not told what the disk has dropped. It learns that when a read fails, and Raft
// then sends a copy of the state.

// keepTicks is how long the log is kept for a silent member, so that a reboot needs no new copy.
const keepTicks = 6000

// history is the part of the log that has left memory. All of it is applied.
type history struct {
	// terms has the entry before the oldest that may be on disk, and then the first of each later term.
	terms []Position
	// runs are entries that were read back. Each stays until no follower is about to be sent it.
	runs   [][]*pb.Entry
	wanted uint64 // the first index of a run that Raft has asked for
	// readThrough is not zero during a read. It is the last entry that was applied when the read began.
	// A run must reach into what is still in memory: more leaves memory during each read, so a
	// follower that got only what had left before it would need another read, for ever.
	readThrough uint64

	keepAfter uint64 // as the leader last said
	exported  uint64 // how far the oldest copy that is set aside here has come, or zero
}

// note takes the entry that has just left memory.
func (h *history) note(p Position) {
	if p.Term != h.terms[len(h.terms)-1].Term {
		h.terms = append(h.terms, p)
	}
}

// termOf returns the element of terms that gives the term of the entry at index.
func (h *history) termOf(index uint64) int {
	i, found := slices.BinarySearchFunc(h.terms, index, func(p Position, index uint64) int { return cmp.Compare(p.Index, index) })
	if !found {
		i--
	}
	return i
}

// from returns the entries from index on that have been read back, and otherwise asks for them.
func (h *history) from(index uint64) []*pb.Entry {
	for _, run := range h.runs {
		if offset := index - run[0].GetIndex(); offset < uint64(len(run)) {
			return run[offset:]
		}
	}
	h.wanted = index
	return nil
}

// startRecall hands out one read at a time.
func (c *Core) startRecall() {
	h := &c.log.history
	if h.wanted != 0 && h.readThrough == 0 {
		c.work.Recall, h.readThrough = h.wanted, c.log.applied.Index
	}
	h.wanted = 0
}

// Recalled ends the Work.Recall of the given index. The entries are some that the durable log has
// from that index on, or none if it no longer has the first.
func (c *Core) Recalled(index uint64, entries []*pb.Entry) {
	h := &c.log.history
	c.dropRuns()
	through := h.readThrough
	h.readThrough = 0
	switch {
	case index <= h.terms[0].Index:
	case len(entries) == 0:
		h.terms = h.terms[h.termOf(index):]
		h.terms[0].Index = index
	default:
		// An entry that was not applied when it was read may have been replaced since.
		h.runs = append(h.runs, entries[:min(uint64(len(entries)), through-index+1)])
	}
	c.resumeAppends()
	c.settle()
}

// resumeAppends has Raft send again to each follower that needs the history, without a wait for the next heartbeat.
func (c *Core) resumeAppends() {
	var waiting []uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.State == tracker.StateReplicate && p.Next <= c.log.base.Index && c.present(seatOf(id), recentTicks) {
			waiting = append(waiting, id)
		}
	})
	for _, id := range waiting {
		c.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(id), Term: new(c.hard.Term)})
	}
}

// dropRuns frees what was read back, once no follower is about to need it.
func (c *Core) dropRuns() {
	h := &c.log.history
	if len(h.runs) == 0 {
		return
	}
	progress := c.progress()
	h.runs = slices.DeleteFunc(h.runs, func(run []*pb.Entry) bool {
		for seat := range c.others() {
			if c.role == raft.StateLeader && c.present(seat, quorumTicks) && progress[seat].Next-run[0].GetIndex() < uint64(len(run)) {
				return false
			}
		}
		return true
	})
}

// KeepAfter returns the index after which the disk should keep the log, for the sake of members that
// are behind. Followers keep what their leader does, so that a copy outlives a change of leader.
func (c *Core) KeepAfter() uint64 { return c.log.history.keepAfter }

// SetExported gives the index of the oldest copy of the state that is being fetched from this replica.
// One that is fetched ahead of a move is for a replica that has no seat yet.
func (c *Core) SetExported(index uint64) { c.log.history.exported = index }

// setKeepAfter runs at a leader's ticks.
func (c *Core) setKeepAfter() {
	index, progress := min(c.last.Index, cmp.Or(c.log.history.exported, math.MaxUint64)), c.progress()
	for seat, p := range c.others() {
		// Followers do not hear each other, so a new leader does not know who has just been heard.
		if c.now-max(p.heard, c.election.ledSince) <= keepTicks && !p.is(isFull) {
			index = min(index, progress[seat].Match)
		}
	}
	c.log.history.keepAfter = index
}

// noteKeepAfter takes a heartbeat, whose Index Raft does not use.
func (c *Core) noteKeepAfter(m *pb.Message) { c.log.history.keepAfter = m.GetIndex() }

// Admits reports whether a copy of the state may be offered with a snapshot envelope of the leader of a term, given a
// term that the copy's source had reached once it had made it. The copy may be old, and from a former leader. But
// the envelope's sender must hold all of it, since that counts the acknowledgement as one of its own log.
func Admits(leaderTerm, sourceTerm uint64) bool {
	return sourceTerm <= leaderTerm && RecoveryEpoch(sourceTerm) == RecoveryEpoch(leaderTerm)
}
