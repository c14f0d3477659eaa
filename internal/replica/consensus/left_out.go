package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A replica that a Recover left out may return all the same, with commits that the group has given up. Raft
// takes it for granted that a leader has whatever a follower has committed, and would count that log as a copy of its own.

const forkedLog = "its log has commits that `recover` gave up, so it takes no part; start it with an empty directory"

// lacksRecovery reports whether a log is from before a recovery that a term comes after. Its holder must not lead, except by a ballot.
func lacksRecovery(term uint64, last Position) bool {
	return RecoveryEpoch(term) > RecoveryEpoch(last.Term)
}

// compareCommits takes an append or a snapshot from after a recovery that the log lacks. It reports whether Raft may be given it.
func (c *Core) compareCommits(m *pb.Message) (passes bool) {
	theirs, applied := []Position{{m.GetLogTerm(), m.GetIndex()}}, c.log.applied
	if passes = m.GetIndex() >= c.hard.Commit; m.GetType() == pb.MsgSnap {
		theirs[0] = c.disk.offered.Position
		passes = theirs[0].Index > c.hard.Commit
	}
	for _, e := range m.Entries {
		theirs = append(theirs, PositionOf(e))
	}
	switch {
	case m.GetTerm() != c.hard.Term: // A heartbeat must first make it a follower.
		return false
	case slices.ContainsFunc(theirs, c.contradicts):
		c.forked, c.trustState.trusted = true, false
		return false
	case !passes && theirs[0].Index <= applied.Index:
		matched := min(theirs[len(theirs)-1].Index, applied.Index)
		c.sendRaft(&pb.Message{Type: pb.MsgAppResp.Enum(), To: m.From, Term: m.Term, Index: new(matched)})
	}
	return passes
}

// contradicts reports whether another entry is known to have been applied in a position's place.
func (c *Core) contradicts(p Position) bool {
	term, err := c.log.Term(p.Index)
	return p.Index <= c.log.applied.Index && (p.Term > c.log.applied.Term || err == nil && p.Term != term)
}
