package consensus

import "time"

// A leader that hardly runs cannot be reached in time to be told to hand over. No election deposes it either, if another member is as
// starved, since that one has just heard from it whenever it runs. So each replica notices its own stalls, and treats them as it does its disk's.

const (
	// LongStall is the time between two ticks that counts as a stall of the replica's process.
	LongStall = 300 * time.Millisecond
	// Stalls are in a row if they are at most rowTicks apart.
	rowTicks = 10
	// After unfitStalls in a row a replica avoids leading. A leader waits for one more, so that it has heard who else does.
	unfitStalls = 2
)

// stalls are the latest in a row.
type stalls struct {
	count int
	last  int64
}

// NoteStall comes before a tick that is LongStall late. It does nothing without QuickFailover.
func (c *Core) NoteStall() {
	s := &c.election.stalls
	if !c.config.QuickFailover {
		return
	}
	if c.now-s.last > rowTicks {
		s.count = 0
	}
	if s.count, s.last = s.count+1, c.now; s.count > unfitStalls && c.leading() {
		c.startYield()
	}
}

func (c *Core) starved() bool {
	s := c.election.stalls
	return s.count >= unfitStalls && c.now-s.last <= unfitTicks
}

// starvedReason is the Context of a hand-over whose voters may be slow. Older releases ignore it.
const starvedReason = "starved"

func (c *Core) handOverReason() []byte {
	if c.starved() {
		return []byte(starvedReason)
	}
	return nil
}

// noteHandOverReason gives the election the longest patience at once. One that is given up too soon costs several more stalls.
func (c *Core) noteHandOverReason(reason []byte) {
	if string(reason) == starvedReason {
		c.election.failures = 2
	}
}
