package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// handOverContext is how Raft marks a campaign that the leader asked for.
const handOverContext = "CampaignTransfer"

// election holds the timers and promises that decide who leads.
type election struct {
	heardLeader int64
	hadLeader   int64  // the last tick at which it led or followed
	lastLeader  uint64 // a seat
	// followedSince is when the leader of followedTerm was first heard.
	followedTerm  uint64
	followedSince int64
	next          int64 // when to campaign
	failures      int   // elections in a row that gave no leader
	// Until then, the answers to its own pre-vote are ignored.
	givesWayUntil int64

	unknownPeers []unknownPeer
	ballot       ballot
	ballotVote   ballotVote
	excused      [MaxSeats + 1]bool
	excusedUntil int64

	ledSince    int64
	stalls      stalls
	resignUntil int64
	yieldUntil  int64  // proposals are held until then, for a successor to catch up
	heir        uint64 // the seat that HandOver chose for that yield, if any
}

// leaderless reports whether this replica would help to elect another.
func (c *Core) leaderless() bool {
	return c.role != raft.StateLeader && c.now-c.election.heardLeader >= c.lease()
}

// lease is how long a silent leader is stood by. A new one gets the full time, so a
// group whose machines all stall for longer than quickTicks cannot elect without pause.
func (c *Core) lease() int64 {
	if e := &c.election; c.config.QuickFailover && e.heardLeader-e.followedSince >= steadyTicks {
		return quickTicks
	}
	return leaseTicks
}

func (c *Core) mayCampaign() bool {
	return c.trustState.trusted && c.holds(c.seat, c.config.Address) && !lacksRecovery(c.hard.Term, c.last)
}

// wait puts the next campaign off. The seats after the last leader's take
// turns, which avoids split votes, and an unfit replica goes last.
func (c *Core) wait(ticks int64) {
	size := uint64(len(c.peers) - 1)
	turn := (c.seat + size - c.election.lastLeader - 1) % size
	if !c.fit() {
		turn += size
	}
	c.election.next = c.now + ticks + 1 + turnTicks*int64(turn)
}

// patience is how long an election is given. It grows, for slow disks and links.
func (c *Core) patience() int64 {
	ticks := int64(leaseTicks/2) << min(c.election.failures, 2)
	c.election.failures++
	return ticks + c.random.Int64N(ticks)
}

// Disconnected says that the connection from address broke, as when its process
// died. If it led, there is no need to wait out its lease. A false alarm is
// harmless, since a campaign needs a majority that agrees.
func (c *Core) Disconnected(address string) {
	if c.follows(address) {
		c.election.heardLeader = never
		c.wait(0)
	}
}

// Arriving says that more of a long envelope has come from address. Heartbeats wait
// behind it, so it stands in for them, and a hello for their answers. Otherwise an
// entry that takes a lease to cross the link would depose each leader that sent it.
func (c *Core) Arriving(address string) {
	if c.follows(address) && c.now-c.election.heardLeader >= heartbeatTicks {
		c.election.heardLeader = c.now
		c.wait(c.lease())
		c.greet(c.lead, address)
	}
}

func (c *Core) follows(address string) bool {
	return c.role == raft.StateFollower && c.lead != raft.None && c.peers[c.lead].address == address
}

func (c *Core) tickFollower() {
	if !c.leaderless() {
		return
	}
	if c.now%heartbeatTicks == 0 {
		c.greetAll()
	}
	// Without its disk a replica could neither vote for itself nor lead.
	if c.now < c.election.next || len(c.disk.writes) > 0 || !c.holds(c.seat, c.config.Address) {
		return
	}
	if obstacle, term := c.ballotObstacle(); obstacle == none {
		c.startBallot(term)
	} else if c.mayCampaign() {
		_ = c.node.Campaign() // only a pre-vote, so it is cheap to repeat
		c.election.next = c.now + heartbeatTicks + c.random.Int64N(4*heartbeatTicks)
	}
}

// An unknownPeer sent a hello from a seat that the log here does not give it. Its
// own log may be the better one, so it gets a hello back. That must be at once: its
// address may later be given to an empty replica, which a hello would seat in this group.
type unknownPeer struct {
	seat    uint64
	address string
	heard   int64
}

func (c *Core) noteUnknownPeer(s unknownPeer) {
	e := &c.election
	e.unknownPeers = slices.DeleteFunc(e.unknownPeers, func(old unknownPeer) bool { return old.seat == s.seat && old.address == s.address })
	if len(e.unknownPeers) < 2*MaxSeats {
		e.unknownPeers = append(e.unknownPeers, s)
	}
}

func (c *Core) greetAll() {
	for i, address := range c.addresses {
		if seat := uint64(i + 1); seat != c.seat {
			c.greet(seat, address)
		}
	}
	for _, s := range c.election.unknownPeers {
		if c.now-s.heard <= heartbeatTicks {
			c.greet(s.seat, s.address)
		}
	}
	c.election.unknownPeers = nil
}

// campaigning notes that a real election began, here or for a vote given here.
func (c *Core) campaigning() { c.election.next = c.now + c.patience() }

func (c *Core) askedToVote(m *pb.Message) {
	switch {
	case !c.mayVoteFor(m) || !c.leaderless() && string(m.Context) != handOverContext:
	case m.GetTerm() > c.trustState.votesAfter:
		c.step(m)
		if m.GetType() == pb.MsgPreVote {
			c.weighRival(m)
		}
	case m.GetType() == pb.MsgPreVote:
		// Told this term, the candidate will try a later one.
		c.sendRaft(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), To: m.From, Term: new(c.hard.Term), Reject: new(true)})
	}
}

// weighRival takes the turn of a candidate whose log is behind. To any other it
// gives way, so that the two do not split the vote. If both have begun with equal
// logs, the lower seat goes on.
func (c *Core) weighRival(m *pb.Message) {
	switch order := c.last.Compare(Position{m.GetLogTerm(), m.GetIndex()}); {
	case order > 0:
		c.election.next -= turnTicks
	case order < 0 || c.role != raft.StatePreCandidate || m.GetFrom() < c.seat:
		c.election.givesWayUntil = c.now + turnTicks
	}
}
