package rounds

import "time"

const (
	// Rounds grow from nothing to longest as the idle part of the CPU falls from ample to scarce.
	// One under shortest gathers too little to pay. Longer ones would double a request's median wait.
	shortest, longest = 400 * time.Microsecond, time.Millisecond
	scarce, ample     = 0.09, 0.19
	// A review moves the mean of that part by slowly, since a burst of other work is over before
	// rounds could help, and they would add their wait to it. But below spent a backlog is building,
	// and above plenty rounds may be what holds the load back.
	slowly, quickly = 0.05, 0.5
	spent, plenty   = 0.03, 0.35
	// Rounds that leave plenty within trial reviews of their start are slowing callers who wait
	// for each answer, and are not tried again for shunned reviews.
	trial, shunned = 3, 100
	// A process takes another processor when those that it has rest for less than full
	// of one's time, and gives one up when the others would still rest for roomy.
	full, roomy = 0.03, 0.05
	// A process that needs more than mostProcessors, or than about a quarter of the cores, has no
	// rounds. Others hardly keep it waiting, so rounds would add their own wait and shorten no tail.
	mostProcessors = 4
)

// cadence is how a process polls. With no processors it is Go's own way, on all of them.
type cadence struct {
	length     time.Duration
	processors int
	// busy is the mean part of the cores in use, or 0 before the first review.
	busy float64
	// age counts the reviews since rounds began, and pause those for which they are still shunned.
	age, pause int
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
	c.age, c.pause = c.age+1, max(c.pause-1, 0)
	switch {
	case c.processors == 0:
		c.age, c.processors = 0, 1+int(r.used)
	case c.age <= trial && r.idle > plenty:
		c.pause = shunned
	case r.rested < full:
		c.processors++
	case r.rested > 1+roomy:
		c.processors--
	}
	c.processors = min(max(c.processors, 1), r.allowed)
	weight := slowly
	if c.busy == 0 {
		weight = 1
	} else if r.idle < spent || r.idle > plenty {
		weight = quickly
	}
	c.busy += weight * (1 - r.idle - c.busy)
	c.length = min(time.Duration(float64(longest)*(ample-(1-c.busy))/(ample-scarce)), longest)
	if c.pause > 0 || c.length < shortest || c.processors > min((r.cores+2)/4, mostProcessors) {
		c.length, c.processors = 0, 0
	}
	return c
}
