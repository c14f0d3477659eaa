package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// trustState is how far this incarnation has come. Trust is never taken back.
type trustState struct {
	trusted    bool
	votesAfter uint64 // it never votes in this term or an earlier one
	logTerm    uint64 // of the last entry that it had when it came to be trusted
	admittedAt uint64 // the index of a committed entry that names it
	catchingUp bool
	ownAck     *pb.Message // withheld by a leader that is still suspect
}

// A suspect cannot be a learner under its own id, since Raft would then take a
// majority of the remaining seats for a quorum. So its seat stays a voter that
// says nothing, and the leader alone adds a learner with another id.
const learnerBase = 100

func learnerID(seat uint64) uint64 { return seat + learnerBase }
func isLearnerID(id uint64) bool   { return id > learnerBase }
func seatOf(id uint64) uint64      { return id % learnerBase }

// track makes a leader feed the peer as a learner exactly while it is suspect.
// Each incarnation gets a new learner, because Raft assumes that a follower's
// log never shrinks.
func (c *Core) track(seat uint64, p *peer) {
	want := p.incarnation
	if p.is(isTrusted) {
		want = 0
	}
	if p.learner == want {
		return
	}
	var match uint64
	if p.learner == p.incarnation {
		match = c.progress()[seat].Match
	}
	c.dropLearner(seat, p)
	if want == 0 {
		// The seat carries on from its learner. What former incarnations
		// acknowledged comes before the admission, so it holds again too.
		c.node.ReportSnapshot(seat, raft.SnapshotFailure)
		c.node.ReportUnreachable(seat)
		c.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(seat), Term: new(c.hard.Term), Index: new(match)})
	} else {
		p.learner = want
		c.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: new(learnerID(seat))})
		_ = c.node.Propose(admitEntry(seat, want)) // a leader without a size limit drops nothing
	}
	c.collect()
}

func (c *Core) dropLearner(seat uint64, p *peer) {
	if p.learner != 0 {
		p.learner = 0
		c.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(learnerID(seat))})
	}
}

// setRoster takes the roster as committed at index.
func (c *Core) setRoster(roster Roster, index uint64) {
	c.roster = roster
	c.reseat()
	if c.trustState.admittedAt == 0 && roster.Admitted[c.seat-1] == c.config.Incarnation {
		c.trustState.admittedAt = index
	}
}

func (c *Core) catchUpIfAdmitted() {
	if s := &c.trustState; !s.catchingUp && s.admittedAt != 0 && c.log.applied.Index >= s.admittedAt {
		s.catchingUp, c.work.CatchUp = true, true
	}
}

// CaughtUp reports that the work asked for by Work.CatchUp is done.
func (c *Core) CaughtUp() {
	if c.trustState.catchingUp {
		c.trust()
		c.settle()
	}
}

func (c *Core) trust() {
	if !c.trustState.trusted {
		c.trustState.trusted, c.trustState.votesAfter = true, c.hard.Term
		c.trustState.logTerm = c.last.Term
		// What it inherited may be old, unless it is by those tokens that it counts.
		c.forgetTokens()
		c.dropClaim()
		if ack := c.trustState.ownAck; ack != nil {
			c.step(ack)
		}
	}
}

// trustIfElected trusts a member of a ballot once it holds the winner's log:
// an entry of the ballot's term comes after all of it. Nothing can commit
// before a majority is trusted, so here the catch-up has to come afterwards.
//
// A seat's new holder also waits for the others to commit its move. If it could
// help, one lost disk would leave nobody else who knew of the move, and a
// ballot that included the former holder would pass for one of everybody.
func (c *Core) trustIfElected() {
	p := &c.election.ballotVote
	if p.confirmed && !c.moving(c.seat) && c.last.Term == p.term && c.hard.Term == p.term && c.lead == p.seat {
		p.confirmed = false
		c.trustWithoutAdmission()
	}
}

// trustWithoutAdmission leaves Work.CatchUp until the log that is here now has been applied.
func (c *Core) trustWithoutAdmission() {
	c.trust()
	if c.trustState.admittedAt == 0 {
		c.trustState.admittedAt = c.last.Index
	}
}

// vouchedFor reports whether p is trusted, or needs only this leader's log to be.
func (c *Core) vouchedFor(seat uint64, p *peer) bool {
	b := &c.election.ballot
	return p.is(isTrusted) || c.roster.Admitted[seat-1] == p.incarnation ||
		b.term == c.hard.Term && b.voted[seat] == p.incarnation && !c.moving(seat)
}

// A suspect whose admission is committed may vote before it has caught up, for a candidate that knows of that
// commit. Trust waits for the log so that the suspect's vote cannot elect a replica that lacks what former
// incarnations acknowledged. All of that comes before the admission, which such a candidate holds.
// Without this, a leader's death during a long copy would stop a group of three.

// nameAdmitted puts in a request for a vote the incarnation whose vote would count. Raft does not use the field.
func (c *Core) nameAdmitted(m *pb.Message) { m.Vote = new(c.roster.Admitted[m.GetTo()-1]) }

func (c *Core) mayVoteFor(m *pb.Message) bool {
	return c.trustState.trusted || m.GetVote() == c.config.Incarnation
}

// isAdmittedVote reports whether m is the vote of a suspect that may give one.
func (c *Core) isAdmittedVote(seat uint64, p *peer, m *pb.Message) bool {
	isVote := m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp
	return isVote && c.roster.Admitted[seat-1] == p.incarnation
}
