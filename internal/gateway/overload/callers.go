package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// rank is a request's standing in its line.
type rank uint8

const (
	// modest is a request whose caller has lately had clearly less than another.
	modest rank = iota
	// ordinary is any other first attempt. So it is the rank of all, if they come from one caller.
	ordinary
	// retried is any other request that says it has been sent before.
	retried
	// greedy is a request whose caller asks for more than all the others together, and for far more than the line usually gets.
	greedy
	// unlike is a modest or ordinary waiter that a census wants to count.
	unlike
	// probed is a request that is refused, and is held first to learn whether its client waits.
	probed
	ranks
)

// A caller's counts are halved every callerHalfLife.
const callerHalfLife = 500 * time.Millisecond

// callers is a count-min sketch of what each caller has lately asked of a line, and been given. So any number of callers take 4 KiB,
// and a caller is taken for a larger one only if both of its cells are shared with that.
type callers struct {
	cells          [2][256]struct{ asked, given float32 }
	asked          float32    // by all
	mostGiven      float32    // to any one
	halvedAt, from clock.Time // the counts are as if they had begun at from

	throttle throttle // by a proxy
}

// rank counts a request. A modest one counts as given at once, or a caller that has had nothing could fill the line with them.
func (c *callers) rank(now clock.Time, t *Ticket, usualRate float64) rank {
	if halvings := now.Sub(c.halvedAt) / callerHalfLife; halvings > 0 {
		c.scale(1 / float32(uint(1)<<min(halvings, 30)))
		c.halvedAt, c.from = now, now.Add(-now.Sub(c.from)>>min(halvings, 62))
	}
	a, b := &c.cells[0][uint8(t.Caller)], &c.cells[1][uint8(t.Caller>>8)]
	a.asked++
	b.asked++
	c.asked++
	asked := min(a.asked, b.asked)
	switch others := c.asked - asked; {
	case min(a.given, b.given)+1 < c.mostGiven*3/4:
		c.give(t)
		return modest
	case others > noiseCount && others < asked && c.surges(now, asked, usualRate):
		return greedy
	case t.Retries > 0:
		return retried
	}
	return ordinary
}

// surges reports whether a count is of far more requests than the line usually gets.
func (c *callers) surges(now clock.Time, asked float32, usualRate float64) bool {
	return float64(asked) > noiseCount+usualRate*3/2*now.Sub(c.from).Seconds()
}

func (c *callers) give(t *Ticket) {
	a, b := &c.cells[0][uint8(t.Caller)], &c.cells[1][uint8(t.Caller>>8)]
	a.given++
	b.given++
	c.mostGiven = max(c.mostGiven, min(a.given, b.given))
}

func (c *callers) scale(by float32) {
	c.asked, c.mostGiven = c.asked*by, c.mostGiven*by
	for row := range c.cells {
		for i := range c.cells[row] {
			c.cells[row][i].asked *= by
			c.cells[row][i].given *= by
		}
	}
}
