package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/placewell/placewell/internal/base/outcome"
)

const (
	unfitTicks  = 40 // after a stall or a resignation, a replica avoids leading for this long
	yieldTicks  = 6  // how long proposals are held for a successor to catch up
	recentTicks = 3 * heartbeatTicks
	// A hand-over to a chosen seat may hold them longer. A starved leader most needs one, and takes that long to commit what it has.
	handOverTicks = 24
	// nearEntries is how far behind a follower may be, for a hand-over to it to be short.
	nearEntries = 64
)

func (c *Core) tickLeader() {
	c.setKeepAfter()
	if c.now%heartbeatTicks == 0 {
		for _, p := range c.others() {
			p.sentEmpty = false
		}
		c.stepLocal(pb.MsgBeat)
	}
	support := 0
	if c.trustState.trusted {
		support++
	}
	for seat, p := range c.others() {
		if c.present(seat, quorumTicks) && c.vouchedFor(seat, p) && !p.is(isLeaderless) {
			support++
		}
	}
	e := &c.election
	if support < c.majority() && c.now-e.ledSince > quorumTicks {
		c.stepDown()
	} else if c.disk.full || c.disk.trouble != "" || c.disk.waited(c.now) >= stallTicks || c.now < e.resignUntil {
		c.startYield()
	}
}

func (c *Core) stepDown() {
	// The first check forgets who was active, so the second finds no quorum.
	c.stepLocal(pb.MsgCheckQuorum)
	c.stepLocal(pb.MsgCheckQuorum)
	c.collect()
}

// deposed runs when this replica stops leading.
func (c *Core) deposed() {
	for seat, p := range c.others() {
		c.dropLearner(seat, p)
		p.followerProgress = followerProgress{}
	}
	e := &c.election
	e.yieldUntil, e.excusedUntil, e.lastLeader = 0, 0, c.seat
	c.wait(heartbeatTicks)
	c.failRequests()
}

func (c *Core) fit() bool {
	return !c.disk.full && c.now-c.disk.stalledAt > unfitTicks && c.now >= c.election.resignUntil && !c.starved()
}

// Resign makes a leader hand over, and reports whether there is anyone to take over.
func (c *Core) Resign() bool {
	c.election.resignUntil = c.now + unfitTicks
	if c.role != raft.StateLeader || c.successor() == raft.None {
		return false
	}
	c.startYield()
	c.settle()
	return true
}

// HandOver makes a leader hand over to the member at address. Unlike Resign it is a matter of
// choice, so it is refused unless that member can take over at once, and it is tried only once.
// This replica stays to vote, so a lead can leave a starved host while a zone is down.
func (c *Core) HandOver(address string) error {
	e, seat := &c.election, uint64(slices.Index(c.addresses, address)+1)
	switch {
	case !c.leading():
		return c.notLeader()
	case seat == raft.None || seat == c.seat:
		return outcome.Refused("%s is not one of the followers", address)
	case !c.present(seat, recentTicks) || !c.peers[seat].is(isTrusted|isFit) || c.progress()[seat].Match+nearEntries < c.last.Index:
		return outcome.Refused("%s is not ready to lead", address)
	case c.votingFollowers()+1 < c.majority():
		return outcome.Refused("too few followers are up to elect %s", address)
	case c.yieldedLately():
		return outcome.Refused("another hand-over has just been tried")
	}
	e.yieldUntil, e.heir = c.now+handOverTicks, seat
	c.SendDeferred()
	c.settle()
	return nil
}

func (c *Core) yieldedLately() bool {
	return c.election.yieldUntil != 0 && c.now < c.election.yieldUntil+yieldTicks
}

// startYield begins a hand-over. One that fails is not tried again at once,
// so that it cannot keep proposals out for good.
func (c *Core) startYield() {
	if !c.yieldedLately() && c.successor() != raft.None {
		c.election.yieldUntil, c.election.heir = c.now+yieldTicks, raft.None
	}
}

func (c *Core) couldVote(seat uint64) bool {
	return c.present(seat, recentTicks) && c.peers[seat].is(isTrusted)
}

func (c *Core) votingFollowers() (count int) {
	for seat := range c.others() {
		if c.couldVote(seat) {
			count++
		}
	}
	return count
}

// successor returns the fit follower that has the longest log, if the
// followers could elect it alone. A leader with a bad disk is better than none, and than
// another like it; but one that resigns will take an unfit successor.
func (c *Core) successor() uint64 {
	best, voters, progress := raft.None, c.votingFollowers(), c.progress()
	if c.disk.trouble != "" && c.disk.trouble != DiskStalled {
		voters++ // It can still vote, and a member that needs a copy can get none from damaged files.
	}
	for seat, p := range c.others() {
		if !c.couldVote(seat) || !p.is(isFit) && c.now >= c.election.resignUntil {
			continue
		}
		if best == raft.None || cmp.Or(
			cmp.Compare(p.flags&isFit, c.peers[best].flags&isFit),
			cmp.Compare(progress[seat].Match, progress[best].Match),
		) > 0 {
			best = seat
		}
	}
	if voters < c.majority() {
		return raft.None
	}
	return best
}

// handOver ends a yield once the successor has the whole log and, unless the
// disk or the process has stalled, every proposal in it has its answer.
func (c *Core) handOver() {
	if c.now >= c.election.yieldUntil {
		return
	}
	to := cmp.Or(c.election.heir, c.successor())
	drained := len(c.requests.pending) == 0 || c.disk.waited(c.now) >= stallTicks
	if to == raft.None || !drained && !c.starved() || c.progress()[to].Match < c.last.Index {
		return
	}
	c.sendRaft(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: new(to), Term: new(c.hard.Term), Context: c.handOverReason()})
	c.stepDown()
	c.wait(leaseTicks)
}

// progress returns a leader's view of each seat, or of the learner that stands for it.
func (c *Core) progress() (bySeat [MaxSeats + 1]tracker.Progress) {
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		bySeat[seatOf(id)] = p // ids come in order, so learners come last
	})
	return bySeat
}

// SnapshotSent reports the end of an attempt to deliver a snapshot envelope.
func (c *Core) SnapshotSent(e Envelope, delivered bool) {
	status := raft.SnapshotFailure
	if delivered {
		status = raft.SnapshotFinish
	}
	c.node.ReportSnapshot(e.Raft.GetTo(), status)
	c.settle()
}
