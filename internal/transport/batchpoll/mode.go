package batchpoll

import "time"

const (
	// The polling interval grows from nothing to maxInterval as the idle fraction of the CPU falls from
	// highIdleFraction to lowIdleFraction. An interval under minInterval gathers too few messages to pay,
	// and one over maxInterval would double a request's median wait.
	minInterval, maxInterval          = 400 * time.Microsecond, time.Millisecond
	lowIdleFraction, highIdleFraction = 0.09, 0.19
	// A review usually moves the mean of that fraction by slowSmoothing, since a burst of other work is over
	// before batching could help. It uses fastSmoothing below backlogIdleFraction, where a backlog is
	// building, and above excessIdleFraction, where batching may be what holds the load back.
	slowSmoothing, fastSmoothing            = 0.05, 0.5
	backlogIdleFraction, excessIdleFraction = 0.03, 0.35
	// If the idle fraction is over excessIdleFraction within trialReviews of its start, batching is
	// slowing callers who wait for each answer. It is then not tried again for backoffReviews.
	trialReviews, backoffReviews = 3, 100
	// A process takes another processor when those that it has rest for less than growBelowRest
	// of one's time, and gives one up when the others would still rest for shrinkAboveRest.
	growBelowRest, shrinkAboveRest = 0.03, 0.05
	// A process that needs more than maxProcessors, or than about a quarter of the cores, does not batch.
	// Others hardly keep it waiting, so batching would add its own wait and shorten no tail.
	maxProcessors = 4
)

// pollMode is how a process polls. With no processors it is Go's own way, on all of them.
type pollMode struct {
	interval   time.Duration
	processors int
	// busy is the mean part of the cores in use, or 0 before the first review.
	busy float64
	// age counts the reviews since batching began, and backoff those that must pass before it is tried again.
	age, backoff int
}

// observation is what was seen under a pollMode.
type observation struct {
	// Of the cores that the process may run on, idle is the part that nobody used.
	cores int
	idle  float64
	// allowed is how many processors it may have. Used is how many cores it kept busy,
	// and rested how many of its processors were waiting for their next poll.
	allowed      int
	used, rested float64
	// longWork is known only while the process has a single processor.
	longWork time.Duration
}

func (c pollMode) next(r observation) pollMode {
	c.age, c.backoff = c.age+1, max(c.backoff-1, 0)
	switch {
	case c.processors == 0:
		c.age, c.processors = 0, 1+int(r.used)
	case c.age <= trialReviews && r.idle > excessIdleFraction:
		c.backoff = backoffReviews
	case r.rested < growBelowRest:
		c.processors++
	case r.rested > 1+shrinkAboveRest:
		c.processors--
	}
	c.processors = min(max(c.processors, 1), r.allowed)
	weight := slowSmoothing
	if c.busy == 0 {
		weight = 1
	} else if r.idle < backlogIdleFraction || r.idle > excessIdleFraction {
		weight = fastSmoothing
	}
	c.busy += weight * (1 - r.idle - c.busy)
	c.interval = min(time.Duration(float64(maxInterval)*(highIdleFraction-(1-c.busy))/(highIdleFraction-lowIdleFraction)), maxInterval)
	if c.backoff > 0 || c.interval < minInterval || c.processors > min((r.cores+2)/4, maxProcessors) {
		c.interval, c.processors = 0, 0
	}
	return c
}
