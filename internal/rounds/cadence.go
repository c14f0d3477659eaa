package rounds

import "time"

const (
	// A round's length changes by step at each review, up to longest.
	longest, step = 2 * time.Millisecond, 500 * time.Microsecond
	// Rounds grow while less than scarce of the CPU is idle, and shrink above ample.
	// Below spent a backlog is building, and they take their full length at once.
	spent, scarce, ample = 0.08, 0.15, 0.2
	// A process takes another processor when those that it has rest for less than full
	// of one's time, and gives one up when the others would still rest for roomy.
	full, roomy = 0.03, 0.05
	// A process that needs more than mostProcessors, or than half of the cores, has no rounds.
	// Others hardly keep it waiting, so rounds would add their own wait and shorten no tail.
	mostProcessors = 4
)

// cadence is how a process polls. The zero value is Go's own way, on all its processors.
type cadence struct {
	length     time.Duration
	processors int
}

// review is what was seen under a cadence.
type review struct {
	// Of the cores that the process may run on, idle is the part that nobody used.
	cores int
	idle  float64
	// allowed is how many processors it may have. Used is how many cores it kept busy,
	// and rested how many of its processors were waiting for their next round.
	allowed      int
	used, rested float64
}

func (c cadence) next(r review) cadence {
	switch {
	case c.processors == 0:
		c.processors = 1 + int(r.used)
	case r.rested < full:
		c.processors++
	case r.rested > 1+roomy:
		c.processors--
	}
	c.processors = min(max(c.processors, 1), r.allowed)
	switch {
	case r.idle > ample:
		c.length -= step
	case r.idle < spent:
		c.length = longest
	case r.idle < scarce:
		c.length = min(c.length+step, longest)
	}
	if c.length <= 0 || c.processors > min(r.cores/2, mostProcessors) {
		return cadence{}
	}
	return c
}
