package consensus

import (
	"fmt"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/placewell/placewell/internal/base/release"
)

// Status is a replica's view of its group.
type Status struct {
	Address      string
	Unreachable  bool   // it did not answer, so only Waiting is known
	Bootstrapped bool   // it holds state, or has heard from a group that does
	Group        uint64 // random, chosen when the group was founded; 0 unless it is bootstrapped
	Incarnation  uint64 // random, and new at each start
	Trusted      bool   // false from a start until it has been admitted again
	// Leading means that this replica won Term and has applied an entry of
	// it. Only Confirm proves that it still leads.
	Leading bool
	Leader  string // an address, or "" if none is known
	Term    uint64
	Applied uint64
	Members []Member
	Waiting string         // why it is not Healthy, for an operator
	Release release.Number // what it runs
	Fetched uint64         // the bytes of copies of the state that this incarnation has fetched
	// DiskFailing means that its disk has stalled, or has failed a read or a probe. A full disk is not failing.
	DiskFailing bool `cbor:",omitempty"`
	// Ballot is the term of the last election without a trusted majority in which this incarnation voted, or 0.
	Ballot uint64 `cbor:",omitempty" json:"-"`
	// Adrift means that it is empty, and that the group from which it has heard has had no leader for some seconds.
	Adrift bool `cbor:",omitempty"`
	// Full means that its disk is nearly full, or has no room for a copy that it was offered.
	Full bool `cbor:",omitempty"`
	// RoundTrip is how long it has lately taken to hear from a majority, or 0 if that is not known.
	RoundTrip time.Duration `cbor:",omitempty" json:"-"`
}

// Healthy is the one verdict on a replica: it is trusted, it has a leader and keeps up with it, its
// disk works, and its group commits. Only a healthy replica can stand in for another that stops.
func (s Status) Healthy() bool { return s.Waiting == "" }

// Member is one member of a group, as another sees it.
type Member struct {
	Address string
	Heard   bool            // within the last second; only a leader hears everyone
	Trusted bool            // by its own last message
	Match   uint64          // how much of the log it holds; known only to the leader
	Waiting string          // why it is not healthy, as Status.Waiting; known only to the leader
	Release *release.Number // what it ran when it was last heard, or nil
}

// Outline is a comparable value that changes when Status does, apart from
// progress and the state of other members.
type Outline struct {
	leading, trusted bool
	leader           string
	term, seating    uint64
}

// Outline is cheap enough to call after every input.
func (c *Core) Outline() Outline {
	return Outline{c.leading(), c.trustState.trusted, c.leader(), c.hard.Term, c.seating}
}

func (c *Core) leading() bool { return c.role == raft.StateLeader && c.log.applied.Term == c.hard.Term }

func (c *Core) leader() string {
	switch {
	case c.role == raft.StateLeader:
		return c.config.Address
	case c.lead == raft.None || c.leaderless():
		return ""
	}
	return c.peers[c.lead].address
}

// Status describes this replica.
func (c *Core) Status() Status {
	s := Status{
		Address: c.config.Address, Bootstrapped: c.group != 0, Group: c.group, Trusted: c.trustState.trusted,
		Leading: c.leading(), Leader: c.leader(), Term: c.hard.Term, Applied: c.log.applied.Index,
		Waiting: c.waiting(), DiskFailing: c.disk.trouble != "" || c.disk.waited(c.now) >= namedStallTicks,
		Incarnation: c.config.Incarnation, Full: c.disk.full, Adrift: c.adrift(), Ballot: c.election.ballotVote.term,
		RoundTrip: c.majorityRoundTrip(),
	}
	for i, address := range c.addresses {
		m, seat := Member{Address: address}, uint64(i+1)
		if address == c.config.Address {
			m.Heard, m.Trusted, m.Waiting = true, s.Trusted, s.Waiting
		} else if c.node != nil && c.present(seat, quorumTicks) {
			m.Heard, m.Trusted = true, c.peers[seat].is(isTrusted)
		}
		if c.role == raft.StateLeader {
			m.Match = c.progress()[seat].Match
		}
		if c.role == raft.StateLeader && seat != c.seat {
			m.Waiting = c.memberFault(seat)
		}
		s.Members = append(s.Members, m)
	}
	return s
}

func (c *Core) waiting() string {
	switch {
	case c.group == 0:
		return "empty: waiting for a bootstrap, or to hear from its group"
	case c.forked:
		return forkedLog
	case c.addresses == nil:
		return AwaitsCopy
	case c.node == nil || !c.holds(c.seat, c.config.Address):
		return fmt.Sprintf("its log does not list %s as a member", c.config.Address)
	case c.leaderless():
		return c.whyLeaderless()
	case !c.trustState.trusted && c.disk.full:
		return restarted + "; " + ErrDiskFull.Error()
	case !c.trustState.trusted:
		return restarted
	}
	return c.fault()
}

const restarted = "restarted: catching up before it counts"

// If most members have lost their disks, the others are Waiting for LostMajority, and those members for AwaitsCopy.
const (
	LostMajority = "most members lost their disks, and perhaps commits: recover without them to go on from what is left"
	AwaitsCopy   = "empty: waiting for a copy of the state"
)

// DiskStalled is what a replica is Waiting for if its disk does not answer.
const DiskStalled = "its disk has stalled"

// namedStallTicks is how long a write must take before an operator is told.
const namedStallTicks = 4 * stallTicks

// silentTicks is how long a group must lack a leader, and a member be silent, before an operator is
// told how to go on without that member. Followers do not hear each other while they have a leader.
const silentTicks = 200

func (c *Core) whyLeaderless() string {
	switch obstacle, _ := c.ballotObstacle(); obstacle {
	case missingMember:
		var missing, silent []string
		for seat := range c.others() {
			if !c.greeted(seat) && c.needs(seat) {
				missing = append(missing, c.addresses[seat-1])
				if c.now-c.election.hadLeader > silentTicks && !c.present(seat, silentTicks) {
					silent = append(silent, c.addresses[seat-1])
				}
			}
		}
		if silent == nil {
			return "waiting for " + strings.Join(missing, ", ") + " to answer"
		}
		remedy := "recover without them"
		if len(c.moves) > 0 {
			// A new holder does not count until the others commit its move, even after a recovery.
			remedy = "start empty replicas at those addresses, since a replacement is under way"
		}
		return "no trusted majority: waiting for " + strings.Join(silent, ", ") + " (if dead for good, " + remedy + ")"
	case emptyMajority:
		return LostMajority
	case liveToken:
		return c.whyExpiryIsAwaited()
	default:
		return "electing a leader"
	}
}
