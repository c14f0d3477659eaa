package consensus

import (
	"math/bits"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A suspect needs a majority without itself to admit it. So while one member of three is down, a restart of
// another would stop the group until the first returns. It avoids that if it can prove two things.
//
// The first is that its disk has all that some trusted incarnation promised. The proof is a Stamp of that disk,
// which the incarnation stores as it stops cleanly, and keeps in its host's memory in case it crashes (mark.go).
//
// The second is that no later incarnation has counted, from a copy of that disk or on another host. The proof is
// the tokens that are kept with the stamp. A trusted replica renews one with each peer twice a second (renewal.go), and its heir
// counts once enough of those witnesses to make a majority with it have honoured theirs (witness.go).
//
// Two copies must not each find witnesses of their own. While some peer is silent, the tokens are so few that any two
// heirs need a witness in common, and an heir counts at once. But a replica that hears every peer cannot know which
// will be left. So a full set of tokens expires within seconds, and an heir counts only when every other copy has expired.

const (
	// leaveTicks is how long a replica that stops waits for a peer that it can do without.
	leaveTicks = 5
	// fullSetLife is how long the tokens last if every peer gave one. It covers the restart of a process.
	fullSetLife = 8 * time.Second
	// partialSetLife is how long they last otherwise. It covers a reboot.
	partialSetLife = 10 * time.Minute
)

// outlast returns how many ticks here take longer than d at a witness, if neither clock is off by over 10%.
func outlast(d time.Duration) int64 { return int64(d * 5 / 4 / TickEvery) }

// A Reading is what a host's clocks show. Date is the time since 1970.
type Reading struct{ SinceBoot, Date time.Duration }

// since takes the clock that has gone further, since a virtual machine's pause may show in the date alone.
func (r Reading) since(then Reading) time.Duration {
	return max(r.SinceBoot-then.SinceBoot, r.Date-then.Date)
}

// Seats is a set of seats, with a bit for each.
type Seats uint8

func (s Seats) has(seat uint64) bool   { return s&(1<<seat) != 0 }
func (s Seats) with(seat uint64) Seats { return s | 1<<seat }
func (s Seats) within(all Seats) bool  { return s&^all == 0 }
func (s Seats) count() int             { return bits.OnesCount8(uint8(s)) }

func (c *Core) otherSeats() (seats Seats) {
	for seat := range c.others() {
		seats = seats.with(seat)
	}
	return seats
}

// enough reports whether the seats make a majority with one more.
func (c *Core) enough(seats Seats) bool { return seats != 0 && seats.count()+1 >= c.majority() }

// A Claim is what an incarnation leaves to its heir.
type Claim struct {
	Tokens [MaxSeats + 1]uint64  // by the witness's seat; zero for the others
	Given  [MaxSeats + 1]Reading // by the witness's clocks; zero for a witness of v0.8.0; see also asked
	Date   time.Duration         // by the holder's clock, no earlier than any was given
	// Line is the incarnations that have held these tokens in turn. They count as one.
	Line [maxLine]uint64
}

const maxLine = 16

// asked is the place in Claim.Given, which no seat has, for the holder's own time since boot when it asked for the tokens. v0.9.0 leaves it zero.
const asked = 0

// extend adds an incarnation to the line. A line that is full keeps its first and its latest members.
// The loss of another can only make a witness refuse.
func (c *Claim) extend(incarnation uint64) {
	copy(c.Line[2:], c.Line[1:])
	c.Line[1] = incarnation
}

func (c *Claim) witnesses() (seats Seats) {
	for seat, value := range c.Tokens {
		if value != 0 {
			seats = seats.with(uint64(seat))
		}
	}
	return seats
}

// showing returns a message with the token of a seat, and the time at which it was last renewed.
func (c *Claim) showing(seat uint64) *pb.Message {
	return &pb.Message{Index: new(c.Tokens[seat]), LogTerm: new(uint64(c.Given[seat].SinceBoot))}
}

// partial returns the witnesses of a claim, unless it is a full set.
func (c *Core) partial(claim *Claim) Seats {
	if seats := claim.witnesses(); seats != c.otherSeats() {
		return seats
	}
	return 0
}

// A Parting is what a replica keeps on its disk beside the log.
type Parting struct {
	// These are set by a clean stop.
	Stamp
	Claim
	// Renewing is set otherwise. It has the witnesses of a partial set that may be in the memory of the replica's host.
	Renewing Seats
}

// parting is an incarnation's side of its own tokens.
type parting struct {
	held     Claim // the latest that it has
	marked   Claim // that, or an earlier one until the disk names the witnesses
	honoured Seats // of those that it inherited, until it has its own
	// Until then, an heir that has come to count logs nothing, unless its mark has tokens of its own.
	holdsUntil int64

	round

	leaving, parted bool  // parted means that held is final
	unreachable     Seats // since it began to leave

	stored, storing Parting // they differ while Work.Parting is under way
}

// dropClaim is for when a witness may lose its seat, and with it the sight of later incarnations.
func (c *Core) dropClaim() {
	p := &c.parting
	p.held, p.marked, p.round = Claim{}, Claim{}, round{askedAt: never}
}

// Leave ends this incarnation's part in the group, for good. Stop it once it has Left, or the wait is too long.
func (c *Core) Leave() {
	if c.node == nil {
		return
	}
	if c.role == raft.StateLeader {
		c.SendDeferred()
		c.stepDown()
	}
	p := &c.parting
	p.leaving, p.holdsUntil, p.round = true, 0, round{askedAt: c.now}
	c.askForTokens()
	c.settle()
	c.keepParting()
}

// Unreachable says that a connection to address has failed, so that a replica which is leaving need not wait for it.
func (c *Core) Unreachable(address string) {
	for seat := range c.others() {
		if p := &c.parting; p.leaving && c.holds(seat, address) {
			p.unreachable = p.unreachable.with(seat)
			c.keepParting()
		}
	}
}

// Left reports whether a replica that is leaving has stored its tokens, or can get none.
func (c *Core) Left() bool {
	switch p := &c.parting; {
	case !p.leaving:
		return true
	case p.parted:
		return p.stored == c.finalParting()
	case !c.trustState.trusted:
		return p.held.witnesses() == 0
	default:
		return !c.mayCampaign() || c.membership() == "" || !c.enough(p.answers.witnesses()|c.otherSeats()&^p.unreachable)
	}
}

func (c *Core) finalParting() Parting { return Parting{Stamp: c.disk.stamp, Claim: c.parting.held} }

// part fixes the tokens of a clean stop, once the disk is done. A suspect passes on those that it inherited.
func (c *Core) part() {
	p := &c.parting
	if !p.leaving || p.parted || len(c.disk.writes) > 0 {
		return
	}
	answered := p.answers.witnesses()
	awaitsMore := answered|p.unreachable != c.otherSeats() && c.now-p.askedAt < leaveTicks
	if !c.trustState.trusted {
		p.parted = p.held.witnesses() != 0
	} else if c.enough(answered) && !awaitsMore {
		c.takeAnswers()
		p.parted = true
	}
}

// keepParting brings the mark and the disk up to date with the tokens. The disk names the witnesses of a
// partial set before the mark has it, so that a recovery on any other host knows to wait for it (expiry.go).
func (c *Core) keepParting() {
	c.part()
	p := &c.parting
	named := c.partial(&p.held).within(p.stored.Renewing & p.storing.Renewing)
	switch {
	case named || !c.trustState.trusted || p.parted && p.stored == c.finalParting():
		p.marked = p.held
	case p.parted:
		p.marked = Claim{} // The disk and the mark must not offer different witnesses.
	}
	if p.honoured == 0 && p.marked == p.held {
		p.holdsUntil = 0
	}
	if p.stored != p.storing {
		return
	}
	if p.parted {
		p.storing = c.finalParting()
	} else if c.trustState.trusted {
		p.storing = Parting{Renewing: c.partial(&p.held) | c.partial(&p.marked)}
	}
	if p.stored != p.storing {
		c.work.Parting = new(p.storing)
	}
}

// PartingStored reports that the last Work.Parting is durable.
func (c *Core) PartingStored() {
	c.parting.stored = c.parting.storing
	c.keepParting()
	c.startDisk()
}
