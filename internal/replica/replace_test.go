package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// startReplacing makes a successor of old the empty member. Done gives the result of the replacement.
func (c *copying) startReplacing(old *member) (done <-chan error) {
	o, result := c.operator(), make(chan error, 1)
	c.empty = c.newMember()
	c.members[slices.Index(c.members, old)] = c.empty
	c.start(c.empty)
	go func() { result <- o.Replace(c.ctx, old.address, c.empty.address) }()
	return result
}

func TestAHealthyMemberKeepsItsSeatWhileItsSuccessorCopies(t *testing.T) {
	c := newLarge(t, 3)
	c.awaitTrust()
	followers := c.others(c.leader())
	done := c.startReplacing(followers[0])
	c.awaitMost()
	c.members = append(c.members, followers[0])
	c.crash(followers[1])
	c.writeMore(longLog) // Each commit needs the member that is being replaced.

	c.members = c.members[:3]
	c.start(followers[1])
	c.finish()
	must.Pass(t, <-done)
}

// No member is healthy for a moment after an election. One whose disk is nearly full stays so.
func TestAnUnhealthyMemberKeepsItsSeatWhileItsSuccessorCopies(t *testing.T) {
	c := newLarge(t, 3)
	c.awaitTrust()
	old := c.others(c.leader())[0]
	old.free.Store(1 << 10)
	c.await("the leader to know of its disk", func() bool {
		return slices.ContainsFunc(c.leader().status().Members, func(m Member) bool { return m.Waiting == consensus.ErrDiskFull.Error() })
	})
	done := c.startReplacing(old)
	c.awaitMost()
	if !slices.Contains(addresses(c.leader().status().Members), old.address) {
		t.Fatal("it has lost its seat before the copy has ended")
	}
	c.finish()
	must.Pass(t, <-done)
}

// Whoever leads next will need that log, or the successor must copy the state again while the group is one short.
func TestFollowersKeepTheLogForASuccessorThatCopiesAhead(t *testing.T) {
	c := newLarge(t, 3)
	c.awaitTrust()
	followers := c.others(c.leader())
	done := c.startReplacing(followers[0])
	c.awaitMost()
	copied := c.empty.db.Incoming()
	for began := time.Now(); time.Since(began) < 2*housekeeping; { // Several heartbeats must pass.
		c.write(0, 10)
	}
	c.await("a follower to keep the log", func() (keeps bool) {
		_ = followers[1].with(func(core *consensus.Core) { keeps = core.KeepAfter() <= copied.Index })
		return keeps || c.leader().address != copied.Source // A busy host may cause an election.
	})
	c.allowed.Store(math.MaxInt64)
	must.Pass(t, <-done)
}

func TestTheLeaderDiesWhileADeadMembersSuccessorCopies(t *testing.T) {
	c := newLarge(t, 3)
	dead := c.others(c.leader())[0]
	c.crash(dead)
	c.await("the death to be noticed", func() bool {
		return slices.ContainsFunc(c.leader().status().Members, func(m Member) bool { return m.Address == dead.address && !m.Heard })
	})
	done := c.startReplacing(dead)
	c.awaitMost()
	leader := c.leader()
	c.await("the move to be known", func() bool {
		return !slices.ContainsFunc(c.others(c.empty), func(m *member) bool { return !m.hasAdmitted(c.empty) })
	})
	c.crash(leader)
	c.allowed.Store(math.MaxInt64)
	c.writeMore(100)
	c.expect(c.keys)
	must.Pass(t, <-done)
}

// hasAdmitted reports whether m's state holds the admission of another member.
func (m *member) hasAdmitted(other *member) bool {
	view := must.Get(m.db.View())
	defer view.Close()
	return slices.Contains(view.Checkpoint.Roster.Admitted, other.status().Incarnation)
}

func TestASuccessorThatJoinsAnotherGroupDuringItsCopyGetsNoSeat(t *testing.T) {
	c := newLarge(t, 3)
	c.awaitTrust()
	leader := c.leader()
	old := c.others(leader)[0]
	done := c.startReplacing(old)
	c.awaitMost()

	founder, third := c.newMember(), c.newMember()
	c.members = []*member{c.empty, founder, third}
	c.start(founder, third)
	must.Pass(t, c.operator().on(c.ctx, founder.address, func(conn *rpc.Conn) error {
		_, err := opFound.Call(c.ctx, conn, founding{Members: c.operator().Members})
		return err
	}))
	c.await("the other group to seat it", func() bool { return c.empty.status().Bootstrapped })
	c.allowed.Store(math.MaxInt64)
	c.await("the replacement to end, or the seat to move", func() bool {
		return len(done) > 0 || slices.Contains(addresses(leader.status().Members), c.empty.address)
	})
	if !slices.Contains(addresses(leader.status().Members), old.address) {
		t.Fatal("a member of another group has the seat")
	}
	wantError(t, <-done, "is not empty")
}
