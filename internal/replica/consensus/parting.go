package consensus

import (
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A suspect needs a majority without itself to admit it. So while one member of three is down, a restart of
// another would stop the group until the first returns. A replica that stops cleanly avoids that, since
// its peers can bear witness that its disk is not old:
//
//  1. It stops taking part, and waits for its disk. Then it asks its peers for tokens, and stores those of
//     enough witnesses to make a majority with itself. Its disk now has all that it ever promised.
//  2. Its next incarnation finds the tokens, with the log that they were stored for, and shows each to its witness.
//  3. A witness honours a token for one incarnation only, and only if no other can have counted since. Every
//     way to count needs some witness: it logs the admission or the move, or votes in the ballot.
//
// A disk from before the stop lacks the tokens. A copy from the stop or later is as good as the disk itself
// until either is used, and then the other is suspect. Witnesses keep tokens only in memory, so their own old disks
// cannot bring one back. They also make the tokens, so a request that arrives twice cannot.

// A Parting is what a replica stores as it stops cleanly.
type Parting struct {
	Term, Vote uint64
	Last       Position
	Tokens     [MaxSeats + 1]uint64 // by the witness's seat; zero for the others
}

// parting is an incarnation's side of its own stop, and of the stop before it.
type parting struct {
	hurried, leaving bool
	unreachable      [MaxSeats + 1]bool   // since it began to leave
	given            [MaxSeats + 1]uint64 // the tokens for this stop
	found            Parting              // on its disk; a token is cleared once it is honoured
}

// A token is what a witness remembers of a peer's clean stop.
type token struct {
	value  uint64
	leaver uint64 // the incarnation that stopped
	heir   uint64 // the first later one that the witness has learnt of, if any
}

// claim reports whether the token is still good for an incarnation. It is then good for no other.
func (t *token) claim(incarnation uint64) bool {
	if t.heir == 0 {
		t.heir = incarnation
	}
	return t.heir == incarnation
}

// Hurry is for a replica that is about to stop. Only a trusted one is given tokens, and this incarnation's admission
// may already have used up those of the last stop. So it shows them now. Hurry reports whether any has yet to be honoured.
func (c *Core) Hurry() (waiting bool) {
	c.parting.hurried = true
	return !c.trustState.trusted && c.parting.found.Tokens != Parting{}.Tokens
}

// Leave ends this incarnation's part in the group, for good. Call Parting until it is ready, or the wait is too long.
func (c *Core) Leave() {
	if c.node == nil {
		return
	}
	if c.role == raft.StateLeader {
		c.SendDeferred()
		c.stepDown()
	}
	c.parting.leaving = true
	c.askForTokens()
	c.settle()
}

// Unreachable says that a connection to address has failed, so that a replica which is leaving need not wait for it.
func (c *Core) Unreachable(address string) {
	for seat := range c.others() {
		if c.parting.leaving && c.holds(seat, address) {
			c.parting.unreachable[seat] = true
		}
	}
}

// Parting returns what to store, or nil if there is nothing yet. It also reports whether there is anything to wait for.
func (c *Core) Parting() (_ *Parting, waiting bool) {
	if !c.parting.leaving || !c.mayCampaign() || len(c.moves) > 0 || c.majority() == 1 {
		return nil, false
	}
	p, witnesses, possible := &Parting{Term: c.hard.Term, Vote: c.hard.Vote, Last: c.last}, 1, 1
	for seat := range c.others() {
		given := c.parting.given[seat]
		if given != 0 && witnesses < c.majority() {
			p.Tokens[seat] = given
			witnesses++
		}
		if given != 0 || !c.parting.unreachable[seat] {
			possible++
		}
	}
	if witnesses < c.majority() || len(c.disk.writes) > 0 {
		return nil, possible >= c.majority()
	}
	return p, false
}

// membership is the same at two replicas only if both have the same members, and no move under way. A
// witness must be sure of that, or a group that it is no part of could admit the leaver's successors.
// A suspect cannot be sure, since its disk may be from before a move.
func (c *Core) membership() string {
	if len(c.moves) > 0 || !c.trustState.trusted {
		return ""
	}
	return strings.Join(c.addresses, ",")
}

func (c *Core) askForTokens() {
	for seat := range c.others() {
		if c.parting.given[seat] == 0 && c.mayCampaign() && c.membership() != "" {
			c.sendToken(kindLeave, seat, &pb.Message{Context: []byte(c.membership())})
		}
	}
}

func (c *Core) sendToken(k kind, seat uint64, m *pb.Message) {
	c.work.Send = append(c.work.Send, c.envelope(k, seat, c.addresses[seat-1], m))
}

// findParting takes what the disk holds. A copy that was made file by file may have the tokens and an earlier log.
func (c *Core) findParting(p Parting) {
	if p.Term == c.hard.Term && p.Vote == c.hard.Vote && p.Last == c.last {
		c.parting.found = p
	}
}

// showTokens runs at a suspect's ticks. An admission is better where it can be had, since trust then waits for Work.CatchUp.
func (c *Core) showTokens() {
	mayBeAdmitted := c.now < recentTicks && c.leaderless() || !c.leaderless() && !c.peers[c.lead].is(isStalled)
	if c.now%heartbeatTicks != 0 || mayBeAdmitted && !c.parting.hurried {
		return
	}
	for seat := range c.others() {
		if value := c.parting.found.Tokens[seat]; value != 0 {
			c.sendToken(kindReturn, seat, &pb.Message{Index: new(value)})
		}
	}
}

// receiveToken takes an envelope about a token, from a seat's holder.
func (c *Core) receiveToken(e Envelope) {
	seat, value := uint64(e.From), e.Raft.GetIndex()
	t := &c.tokens[seat]
	switch {
	case e.kind == kindLeave && string(e.Raft.Context) == c.membership():
		if t.leaver != e.FromIncarnation {
			*t = token{value: c.random.Uint64() | 1, leaver: e.FromIncarnation}
		}
		c.sendToken(kindToken, seat, &pb.Message{Index: new(t.value)})
	case e.kind == kindReturn && value == t.value && t.claim(e.FromIncarnation):
		c.sendToken(kindHonoured, seat, &pb.Message{})
	case e.ToIncarnation != c.config.Incarnation:
	case e.kind == kindToken:
		c.parting.given[seat] = value
	case e.kind == kindHonoured && c.parting.found.Tokens[seat] != 0:
		c.parting.found.Tokens[seat] = 0
		if c.parting.found.Tokens == [MaxSeats + 1]uint64{} {
			c.trustWithoutAdmission()
		}
	}
}

// witness notes an entry that has joined the log, by which an incarnation may come to count.
func (c *Core) witness(e *pb.Entry) {
	if hasKind(e, entryMove) {
		c.forgetTokens()
	}
	if seat, incarnation := admission(e.Data); seat != 0 && incarnation != c.tokens[seat].leaver && !c.tokens[seat].claim(incarnation) {
		c.tokens[seat] = token{}
	}
}

// forgetTokens is for when any incarnation may come to count, unseen.
func (c *Core) forgetTokens() { clear(c.tokens[:]) }
