package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// excuseTicks is how long an operator's Recover stays in force.
const excuseTicks = 600

// termsPerRecovery is more terms than ordinary elections ever use.
const termsPerRecovery = 1_000_000_000

// RecoveryEpoch is the same for two terms only if no Recover came between them, and so no
// commit can have been lost. Since it is part of the term, every later leader has
// it, whenever the ballot's winner crashes.
func RecoveryEpoch(term uint64) uint64 { return term / termsPerRecovery }

// A ballot is the election that needs no trust, because it needs everyone.
// First each member votes, in a term above its own and with Raft's log check.
// Then each confirms, in the same incarnation. Between the phases, all members
// at once are fenced off from older terms, and none has a better log than the
// winner. With one phase a member could vote, forget it, and go on committing.
type ballot struct {
	term      uint64
	leftOut   Seats
	needed    [MaxSeats + 1]bool
	voted     [MaxSeats + 1]uint64 // by which incarnation
	confirmed [MaxSeats + 1]bool
}

// ballotVote is this incarnation's vote in a ballot.
type ballotVote struct {
	term, seat, incarnation uint64 // the last two are the candidate's
	confirmed               bool
}

// ballotBlocker is a reason not to start a ballot.
type ballotBlocker int

const (
	none ballotBlocker = iota
	trustedMajority
	missingMember
	betterCandidate
	emptyMajority
	liveToken
)

// greeted reports whether the holder of seat lately said that it has no leader.
func (c *Core) greeted(seat uint64) bool {
	p := &c.peers[seat]
	return c.present(seat, leaseTicks) && c.now-p.greeted <= leaseTicks && p.is(isLeaderless)
}

func (c *Core) needs(seat uint64) bool {
	return c.now >= c.election.excusedUntil || !c.election.excused[seat] || c.present(seat, leaseTicks)
}

// ballotObstacle judges from the hellos whether to start a ballot, and gives
// the highest term in them. A wrong judgement only wastes an election.
func (c *Core) ballotObstacle() (ballotBlocker, uint64) {
	found, term := none, c.hard.Term
	trusted, empty, electable := 0, 0, c.trustState.trusted && !lacksRecovery(c.hard.Term, c.last)
	if c.trustState.trusted {
		trusted++
	}
	for seat, p := range c.others() {
		if c.present(seat, leaseTicks) && p.is(isTrusted) {
			trusted++
			electable = electable || !c.greeted(seat) || !lacksRecovery(p.term, p.last)
		}
		if !c.greeted(seat) {
			if c.needs(seat) {
				found = missingMember
			}
			continue
		}
		term = max(term, p.term)
		if p.last.Index == 0 {
			empty++
		}
		if order := p.last.Compare(c.last); found == none && (order > 0 || order == 0 && seat < c.seat) {
			found = betterCandidate
		}
	}
	switch {
	case trusted >= c.majority() && electable:
		return trustedMajority, term
	case found == none && empty >= c.majority() && c.hard.Commit > c.roster.Founded && c.now >= c.election.excusedUntil:
		// Commits may have been on the lost disks alone. Only an operator may accept that.
		return emptyMajority, term
	case found != missingMember && c.awaitsExpiry():
		return liveToken, term
	}
	return found, term
}

// startBallot campaigns in a term above the given one.
func (c *Core) startBallot(term uint64) {
	if c.now < c.election.excusedUntil {
		term = (RecoveryEpoch(term) + 1) * termsPerRecovery
	}
	c.forgetTokens()
	b := &c.election.ballot
	*b = ballot{term: term + 2, leftOut: c.leftOut()}
	b.needed[c.seat] = true
	for seat := range c.others() {
		b.needed[seat] = c.needs(seat)
	}
	// This makes Raft a follower in term+1, and then a candidate with no pre-vote.
	c.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(c.seat), Term: new(term + 1)})
	c.collect()
	if c.role != raft.StateCandidate {
		*b = ballot{}
	}
}

func (c *Core) canvassed(from *peer, m *pb.Message) {
	if m.GetTerm() <= c.hard.Term || !c.leaderless() {
		return
	}
	if c.outlivedBy(Seats(m.GetCommit()), c.liveWitnesses()) {
		return
	}
	c.forgetTokens()
	c.step(m)
	c.collect()
	if c.hard.Vote == m.GetFrom() {
		c.election.ballotVote = ballotVote{m.GetTerm(), m.GetFrom(), from.incarnation, c.config.disabledRules.onePhase}
	}
}

// isBallotVote reports whether m is a vote that Raft must not see yet.
func (c *Core) isBallotVote(m *pb.Message) bool {
	return m.GetType() == pb.MsgVoteResp && m.GetTerm() == c.election.ballot.term
}

func (c *Core) ballotOpen(term uint64) bool {
	return c.role == raft.StateCandidate && term == c.hard.Term && term == c.election.ballot.term
}

func (b *ballot) allVoted() bool {
	for seat, needed := range b.needed {
		if needed && b.voted[seat] == 0 {
			return false
		}
	}
	return true
}

func (c *Core) countVote(seat, incarnation uint64, m *pb.Message) {
	b := &c.election.ballot
	if !c.ballotOpen(m.GetTerm()) || m.GetReject() || !b.needed[seat] || b.voted[seat] != 0 {
		return
	}
	if b.voted[seat] = incarnation; !b.allVoted() {
		return
	}
	for seat := range c.others() {
		if c.config.disabledRules.onePhase {
			b.confirmed[seat] = b.needed[seat]
		} else if b.needed[seat] {
			confirm := c.envelope(kindConfirm, seat, c.addresses[seat-1], &pb.Message{Term: new(b.term)})
			confirm.ToIncarnation = b.voted[seat]
			c.work.Send = append(c.work.Send, confirm)
		}
	}
	c.countConfirmation(c.seat, c.config.Incarnation, b.term)
}

func (c *Core) askedToConfirm(seat uint64, from *peer, term uint64) {
	p := &c.election.ballotVote
	if p.term == term && term == c.hard.Term && p.seat == seat && p.incarnation == from.incarnation {
		p.confirmed = true
		c.work.Send = append(c.work.Send, c.envelope(kindConfirmed, seat, from.address, &pb.Message{Term: new(term)}))
	}
}

func (c *Core) countConfirmation(seat, incarnation, term uint64) {
	b := &c.election.ballot
	if !c.ballotOpen(term) || b.voted[seat] != incarnation {
		return
	}
	if b.confirmed[seat] = true; b.confirmed != b.needed {
		return
	}
	c.election.ballotVote = ballotVote{term, c.seat, c.config.Incarnation, true}
	for seat, needed := range b.needed {
		if needed {
			c.step(&pb.Message{Type: pb.MsgVoteResp.Enum(), From: new(uint64(seat)), Term: new(term)})
		}
	}
}

// Recover lets a ballot go ahead, for a short while, without the given members
// and even if most disks are empty. A commit is lost if no member that takes
// part still holds it. A member that is heard from is not left out. The ballot
// begins a new RecoveryEpoch.
func (c *Core) Recover(dead []string) error {
	if c.addresses == nil {
		return nil // an empty replica is never the candidate
	}
	var excused [MaxSeats + 1]bool
	for _, address := range dead {
		i := slices.Index(c.addresses, address)
		if i < 0 {
			return fmt.Errorf("%s is not one of the members %v", address, c.addresses)
		}
		excused[i+1] = true
	}
	if 2*len(dead) > len(c.addresses) {
		return fmt.Errorf("%d of %d members cannot be left out: start empty replicas at their addresses first", len(dead), len(c.addresses))
	}
	c.election.excused, c.election.excusedUntil = excused, c.now+excuseTicks
	return nil
}
