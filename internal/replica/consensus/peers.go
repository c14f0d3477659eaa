package consensus

import (
	"iter"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// deafTicks is how long a disk may stall before its replica ignores all that
// would queue more work for it.
const deafTicks = 100

// peer is what was last heard from a seat. Incarnations have no order, so a
// late envelope can bring back a former one. That costs time, never safety.
type peer struct {
	address     string
	incarnation uint64
	flags       peerFlags
	heard       int64
	roundTrip   roundTrip
	asked       bool // for a token, since it was known to be trusted

	// From its last hello.
	greeted       int64
	term          uint64
	last          Position
	liveWitnesses Seats

	// Kept by a leader.
	learner   uint64 // the incarnation that is fed as a learner, if any
	sentEmpty bool   // an append without entries went out since the last heartbeat
	followerProgress
}

func (p *peer) is(c peerFlags) bool { return p.flags&c == c }

// others yields every seat but this replica's.
func (c *Core) others() iter.Seq2[uint64, *peer] {
	return func(yield func(uint64, *peer) bool) {
		for seat := uint64(1); seat < uint64(len(c.peers)); seat++ {
			if seat != c.seat && !yield(seat, &c.peers[seat]) {
				return
			}
		}
	}
}

// present reports whether the rightful holder of seat was heard within ticks.
func (c *Core) present(seat uint64, ticks int64) bool {
	p := &c.peers[seat]
	return c.now-p.heard <= ticks && c.holds(seat, p.address)
}

// Receive takes an envelope that is not a snapshot.
func (c *Core) Receive(e Envelope) {
	if !e.IsSnapshot() {
		c.receive(e)
	}
}

// Offer takes a snapshot envelope, once the state that came with it is staged.
// The caller may discard that state as soon as Installing is false.
func (c *Core) Offer(e Envelope, at Checkpoint) {
	if e.IsSnapshot() && c.node != nil && !c.disk.installing &&
		at.Roster.Group == c.group && len(at.Roster.Addresses) == len(c.peers)-1 {
		c.disk.offered = at
		c.Copying()
		e.Raft = &pb.Message{Type: e.Raft.Type, Term: e.Raft.Term, Snapshot: c.log.snapshotAt(at.Position)}
		c.receive(e)
	}
}

func (c *Core) receive(e Envelope) {
	if c.forked {
		return
	}
	if c.parting.leaving && e.kind != kindToken {
		return
	}
	if c.node == nil && e.kind >= kindRenew {
		return // A follower's list of members may be old, and a spare must not take a seat from it.
	}
	if c.node == nil && (c.group == 0 || c.group == e.Group && int(e.Size) == len(c.addresses)) {
		c.sit(e.Group, uint64(e.To), int(e.Size))
	}
	if e.Group != c.group || uint64(e.To) != c.seat || int(e.Size) != len(c.peers)-1 {
		return
	}
	seat, m := uint64(e.From), e.Raft
	c.heardGroup = c.now
	// A sender that the log here does not seat may have been seated by entries
	// that are still to come, so it may lead or ask for votes. It is never counted.
	if !c.holds(seat, e.Address) {
		c.completeMove(e)
		counted := e.kind == kindConfirmed || e.kind >= kindRenew || e.kind == kindRaft && isResponse(m.GetType())
		outranks := e.kind == kindRaft && isFromLeader(m.GetType()) && m.GetTerm() >= c.hard.Term
		if e.kind == kindHello {
			c.noteUnknownPeer(unknownPeer{seat, e.Address, c.now})
			return
		}
		if counted || !outranks && !c.leaderless() {
			return
		}
	}
	p := c.hear(e)
	c.askNewcomer(seat)
	m.From, m.To = new(seat), new(c.seat)
	switch {
	case e.kind == kindHello:
		p.greeted, p.term, p.last = c.now, m.GetTerm(), Position{m.GetLogTerm(), m.GetIndex()}
		p.liveWitnesses = Seats(m.GetCommit())
	case e.kind >= kindRenew:
		c.receiveAboutToken(e)
	case c.disk.waited(c.now) > deafTicks && m.GetType() != pb.MsgHeartbeat && !isResponse(m.GetType()):
	case e.kind == kindCanvass:
		c.canvassed(p, m)
	case e.kind == kindRaft && isVoteRequest(m.GetType()):
		c.askedToVote(m)
	case e.ToIncarnation != c.config.Incarnation:
		// It speaks of a log or a request that this incarnation may not have.
		c.greet(seat, e.Address)
	case e.kind == kindConfirm:
		c.askedToConfirm(seat, p, m.GetTerm())
	case e.kind == kindConfirmed:
		c.countConfirmation(seat, p.incarnation, m.GetTerm())
	case e.kind == kindRelay:
		c.askedToRelay(m)
	case isFromLeader(m.GetType()):
		c.follow(m)
	default:
		c.countResponse(seat, p, m)
	}
	c.settle()
}

// hear records the sender of e.
func (c *Core) hear(e Envelope) *peer {
	p := &c.peers[e.From]
	if p.incarnation != e.FromIncarnation {
		*p = peer{address: e.Address, incarnation: e.FromIncarnation, greeted: never, learner: p.learner}
	}
	p.heard, p.flags = c.now, e.flags|p.flags&isTrusted
	if c.role == raft.StateLeader && c.holds(uint64(e.From), e.Address) {
		c.track(uint64(e.From), p)
	}
	return p
}

// follow takes a leader's message.
func (c *Core) follow(m *pb.Message) {
	if m.GetTerm() >= c.hard.Term {
		e := &c.election
		e.heardLeader, e.lastLeader, e.failures, e.excusedUntil = c.now, m.GetFrom(), 0, 0
		if m.GetTerm() != e.followedTerm {
			e.followedTerm, e.followedSince = m.GetTerm(), c.now
		}
		c.wait(c.lease())
		c.noteLeaderCommit(m)
	}
	carriesLog := m.GetType() == pb.MsgApp || m.GetType() == pb.MsgSnap
	if carriesLog && lacksRecovery(m.GetTerm(), c.last) && !c.compareCommits(m) {
		return
	}
	switch m.GetType() {
	case pb.MsgApp:
		if c.log.bytes > c.config.MaxLog && c.disk.applying {
			return // the state is far behind the log; the leader will send it again
		}
	case pb.MsgHeartbeat:
		if m.GetCommit() > c.last.Index && m.GetTerm() >= c.hard.Term {
			return // Raft would panic
		}
		c.noteKeepAfter(m)
	case pb.MsgTimeoutNow:
		if !c.mayCampaign() {
			return
		}
		c.wait(leaseTicks)
		c.noteHandOverReason(m.Context)
	}
	c.step(m)
	if c.config.disabledRules.trustAtCommit && m.GetType() == pb.MsgApp && c.log.applied.Index >= m.GetCommit() {
		c.trust()
	}
}

// countResponse passes a vote or an acknowledgement to Raft, where it may count.
func (c *Core) countResponse(seat uint64, p *peer, m *pb.Message) {
	if m.GetReject() {
		p.sentEmpty = false
	}
	switch {
	case m.GetType() == pb.MsgPreVoteResp && !m.GetReject() && c.now < c.election.givesWayUntil:
	case c.isBallotVote(m):
		c.countVote(seat, p.incarnation, m)
	case p.is(isTrusted):
		c.noteAck(p, m)
		c.step(m)
	case c.isAdmittedVote(seat, p, m):
		c.step(m)
	case p.learner == p.incarnation && c.vouchedFor(seat, p):
		// Raft feeds only a learner that it hears, and an admission commits only under
		// a true leader. A deposed one must not fill empty disks: that would hide
		// from the next ballot that later commits were lost with them.
		m.From = new(learnerID(seat))
		c.step(m)
	}
}

// sendRaft sends a message that need not wait for the disk.
func (c *Core) sendRaft(m *pb.Message) {
	p := &c.peers[seatOf(m.GetTo())]
	toSeat := isFromLeader(m.GetType()) && !isLearnerID(m.GetTo())
	if toSeat && p.learner != 0 || isFromLeader(m.GetType()) && c.role != raft.StateLeader {
		return // a suspect's seat is silent while its learner speaks for it
	}
	if m.GetType() == pb.MsgApp && len(m.Entries) == 0 {
		// Raft announces each commit with one of these. The next append or
		// heartbeat says the same. One now and then finds lost appends.
		if p.sentEmpty {
			return
		}
		p.sentEmpty = true
	}
	switch t := m.GetType(); {
	case t == pb.MsgApp:
		c.lightenProbe(m)
	case t == pb.MsgHeartbeat:
		m.Index = new(c.log.history.keepAfter)
	case isVoteRequest(t):
		c.nameAdmitted(m)
	}
	e := c.wrap(m)
	if toSeat && !p.is(isTrusted) {
		e.ToIncarnation = 0 // what Raft knows of the seat may be a former incarnation's
	}
	if m.GetType() == pb.MsgVote && m.GetTerm() == c.election.ballot.term {
		e.kind, m.Commit = kindCanvass, new(uint64(c.election.ballot.leftOut))
	}
	if c.config.DeferAppends && m.GetType() == pb.MsgApp && p.is(isTrusted) {
		c.sendAppend(e)
		return
	}
	c.work.Send = append(c.work.Send, e)
}

// wrap addresses a response to whoever asked, and the rest to the seat's holder.
func (c *Core) wrap(m *pb.Message) Envelope {
	seat := seatOf(m.GetTo())
	address := c.peers[seat].address
	if !isResponse(m.GetType()) {
		address = c.addresses[seat-1]
	}
	return c.envelope(kindRaft, seat, address, m)
}

func (c *Core) envelope(k kind, seat uint64, address string, m *pb.Message) Envelope {
	e := Envelope{
		Address: address, Group: c.group,
		Size: uint8(len(c.peers) - 1), From: uint8(c.seat), To: uint8(seat),
		FromIncarnation: c.config.Incarnation, Raft: m, kind: k, flags: c.flags(),
	}
	if p := &c.peers[seat]; p.address == address {
		e.ToIncarnation = p.incarnation
	}
	if c.role == raft.StateLeader && !c.keepsUp(seat) {
		e.flags |= youLag
	}
	return e
}

func (c *Core) flags() peerFlags {
	var is peerFlags
	if c.trustState.trusted {
		is |= isTrusted
	}
	if c.fit() {
		is |= isFit
	}
	if c.disk.full {
		is |= isFull
	}
	if c.leaderless() {
		is |= isLeaderless
	}
	if c.health.stalled {
		is |= isStalled
	}
	return is
}

func (c *Core) greet(seat uint64, address string) {
	hello := &pb.Message{Term: new(c.hard.Term), LogTerm: new(c.last.Term), Index: new(c.last.Index)}
	hello.Commit = new(uint64(c.liveWitnesses()))
	c.work.Send = append(c.work.Send, c.envelope(kindHello, seat, address, hello))
}
