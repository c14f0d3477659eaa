package consensus

import (
	"fmt"
	"time"
)

// A witness that a recovery leaves out may be alive. It would then honour its token for a copy of the holder's disk,
// and the two would be a majority of the group from before the recovery. Neither could tell that from a restart
// while the third member is down. So a recovery that leaves out enough witnesses waits until their tokens have expired.

// unspentTokens is a partial set that this incarnation's disk names.
type unspentTokens struct {
	witnesses Seats
	until     int64
}

// noteUnspentTokens runs at the start. The wait is counted from then, less the tokens' age if that is known.
func (c *Core) noteUnspentTokens() {
	p := &c.parting
	c.unspent = unspentTokens{p.stored.Renewing | c.partial(&p.stored.Claim), outlast(partialSetLife)}
	if date := max(p.stored.Date, p.held.Date); date != 0 || p.stored.Renewing == 0 {
		c.unspent.until -= c.ticksSince(date)
	}
}

func (c *Core) ticksSince(date time.Duration) int64 {
	return int64(max(c.config.Clocks().Date-date, 0) / TickEvery)
}

// liveWitnesses returns the seats that may still honour a token of an earlier incarnation. Once this one is
// trusted, too few would. A full set leaves no trace on the disk, so every start may follow one.
func (c *Core) liveWitnesses() Seats {
	switch {
	case c.trustState.trusted || c.last.Index == 0:
		return 0
	case c.now < outlast(fullSetLife):
		return c.otherSeats()
	case c.now < c.unspent.until:
		return c.unspent.witnesses
	}
	return 0
}

// outlivedBy reports whether a member's tokens could outlive a ballot that leaves some seats out.
func (c *Core) outlivedBy(leftOut, witnesses Seats) bool { return c.enough(leftOut & witnesses) }

// leftOut returns the seats without which a ballot would begin now.
func (c *Core) leftOut() (seats Seats) {
	for seat := range c.others() {
		if !c.needs(seat) {
			seats = seats.with(seat)
		}
	}
	return seats
}

// awaitsExpiry judges from the hellos whether some member would refuse a ballot.
func (c *Core) awaitsExpiry() bool {
	leftOut := c.leftOut()
	for seat, p := range c.others() {
		if c.greeted(seat) && c.outlivedBy(leftOut, p.liveWitnesses) {
			return true
		}
	}
	return c.outlivedBy(leftOut, c.liveWitnesses())
}

// whyExpiryIsAwaited is for an operator.
func (c *Core) whyExpiryIsAwaited() string {
	const reason = "the recovery waits for a restart token to expire, which a member that it leaves out may have given"
	if !c.outlivedBy(c.leftOut(), c.liveWitnesses()) {
		return reason
	}
	until := outlast(fullSetLife)
	if c.outlivedBy(c.leftOut(), c.unspent.witnesses) {
		until = max(until, c.unspent.until)
	}
	return fmt.Sprintf("%s (%v to go)", reason, (time.Duration(until-c.now) * TickEvery).Round(time.Second))
}
