package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A line with a longWait that has lasted standingQueueAfter is no backlog that is clearing.
	longWait, standingQueueAfter = time.Second, 10 * time.Second
	// noiseCount is a number of waiters, or of clients that leave, that chance explains.
	noiseCount = 4
	// maxAdmitPause bounds the pause between requests, under a limit of less than one.
	maxAdmitPause = 5 * time.Second
	// outageProbeEvery is the shortest pause between requests that go over the limit in an outage.
	outageProbeEvery = 250 * time.Millisecond
	// paceGain is how much faster than its limit allows in the long run a shedding line may admit.
	paceGain = 1.25
)

// line limits one class of requests, and holds those that must wait.
//
// The oldest waiter goes first, which keeps the longest wait short, so a backlog
// that can be cleared is cleared without a refusal. Once one cannot, the line is
// shedding. Then the newest goes first, so that those who are served are served
// promptly, as is everyone who comes after the load has fallen. Requests that say
// they are retries then get only a share (waiters.go).
type line struct {
	// leastLeeway is for a line that has only an estimate of its usual rate, and so may
	// fail to keep that up through a delay that no limit cures.
	leastLeeway time.Duration

	window  window
	probe   probe
	flight  flight
	waiting waiters
	left    int // clients that have left, since nobody last waited
	// Shedding lasts while anyone waits, and at least until shedsUntil, since in a
	// slight overload the line often empties by chance.
	shedding   bool
	shedsUntil clock.Time

	lastShort  clock.Time // when nobody had a longWait
	lastBatch  clock.Time // when waiters were admitted
	restsUntil clock.Time
}

func (l *line) enter(now clock.Time, t *Ticket) bool {
	demand := l.window.arrive(now)
	if t.ramp.exceeded() {
		l.window.setProvisionalLimit(now, l.flight.count)
	}
	if l.advance(now, false); l.waiting.len() > 0 || !l.open(now) {
		return false
	}
	if l.admit(now, t); !l.shedding {
		t.rate = demand
	}
	return true
}

func (l *line) join(now clock.Time, t *Ticket) time.Duration {
	if l.waiting.add(t); l.window.hasProvisionalLimit(now) {
		l.window.until = min(l.window.until, t.expires) // a provisional limit refuses nobody
	}
	return l.untilReview(now, t)
}

// untilReview spares a long line its timers: others come and go often enough to move it.
func (l *line) untilReview(now clock.Time, t *Ticket) time.Duration {
	if l.window.hasProvisionalLimit(now) {
		return l.window.until.Sub(now)
	}
	if l.waiting.len() > noiseCount {
		return t.expires.Sub(now)
	}
	return min(t.expires.Sub(now), 2*adjustInterval)
}

func (l *line) review(now clock.Time, t *Ticket) time.Duration {
	expired := now >= t.expires
	switch l.advance(now, expired && !l.shedding); {
	case t.place == nil:
	case expired:
		l.shed(now)
		l.waiting.remove(t)
	default:
		return l.untilReview(now, t)
	}
	return 0
}

// abandoned counts a client that has left. Impatient clients never let a wait
// expire, but they leave in numbers.
func (l *line) abandoned(now clock.Time) {
	if waiting := l.waiting.len(); waiting > 0 {
		if l.left++; l.left > noiseCount+waiting/4 {
			l.shed(now)
		}
	}
}

func (l *line) shed(now clock.Time) { l.shedding, l.shedsUntil = true, now.Add(baseQueueTimeout) }

// observe gives leeway for a longer queue until the line sheds. That grows with the wait,
// so lines that share a bottleneck come to wait equally long, and none sheds early.
func (l *line) observe(now clock.Time, t *Ticket, queued, timeout time.Duration) {
	if l.flight.hear(t, queued-l.window.usual) {
		l.window.ended = tally{start: now.Add(-adjustInterval)} // only this news counts, and at once
		l.probe.outages.last = now
	}
	s := sample{ahead: t.ahead, rate: t.rate, queued: queued, work: max(now.Sub(t.since)-queued, 0)}
	l.probe.observe(now, s, &l.window, l.shedding && l.waiting.len() > 0)
	leeway := min(l.leastLeeway, timeout/4)
	if !l.shedding {
		leeway = max(leeway, l.waited(now)/4)
	}
	if l.window.add(now, s, min(shortQueue-demandShareTime, timeout/4), leeway) {
		l.window.adjust(now, l.shedding, l.waiting.len() > 0)
	}
}

func (l *line) leave(now clock.Time, t *Ticket) {
	switch {
	case t.InFlight():
		t.ahead = 0
		l.flight.end(t)
		// A limit under one is kept by resting between requests. Hundreds of gateways
		// with one request each can be too many for the owner of a key.
		if limit := l.limit(now); limit < 1 {
			longest := min(now.Sub(l.window.since), maxAdmitPause)
			l.restsUntil = now.Add(time.Duration(min(float64(now.Sub(t.since))*(1/limit-1), float64(longest))))
		}
	case t.place != nil:
		l.waiting.remove(t)
	}
	l.advance(now, false)
}

func (l *line) limit(now clock.Time) float64 {
	return max(l.window.limit(now, l.shedding), l.probe.limit(&l.window))
}

func (l *line) open(now clock.Time) bool {
	return !l.window.limited(now) || now >= l.restsUntil && float64(l.flight.count) < l.limit(now) || l.shouldProbeOutage(now)
}

// shouldProbeOutage reports whether a request should go over the limit. If all in flight are stuck, nothing else
// would bring the news that an outage is over. Such probes come to at most a quarter of the usual rate.
func (l *line) shouldProbeOutage(now clock.Time) bool {
	idle, w := now.Sub(l.flight.lastStart), &l.window
	return now.Sub(l.flight.lastSound) > outageAfter+2*w.work && idle > outageProbeEvery && idle.Seconds()*w.rate > 4
}

// waited is the longest wait so far.
func (l *line) waited(now clock.Time) time.Duration {
	if l.waiting.len() > 0 {
		return now.Sub(l.waiting.oldest().since)
	}
	return 0
}

func (l *line) admit(now clock.Time, t *Ticket) {
	l.flight.start(now, t)
	t.ahead = min(float64(l.flight.count), l.limit(now))
}

// advance admits the waiters whose turn has come.
//
// They go in one batch a period, unless that is urgent or the cluster is running out
// of work. Requests that start together share system calls, packets and the store's
// commits, and one at a time they would not.
func (l *line) advance(now clock.Time, urgent bool) {
	waited := l.waited(now)
	if waited < longWait {
		l.lastShort = now
	}
	if l.waiting.len() == 0 {
		l.shedding, l.left = l.shedding && now < l.shedsUntil, 0
		return
	}
	// Clients allow only so long for the wait and the queue inside together.
	late := waited+min(l.window.queued, longQueue) > baseQueueTimeout+deadlineAlignment
	if late || now.Sub(l.lastShort) > standingQueueAfter {
		l.shed(now)
	}
	if l.shedding && !l.window.limited(now) {
		l.window.renew(now, l.flight.count)
	}
	limit := l.limit(now)
	if !urgent && now/clock.Time(adjustInterval) == l.lastBatch/clock.Time(adjustInterval) && float64(l.flight.count) > limit/4 {
		return
	}
	batch := math.Inf(1)
	if l.shedding {
		// A slow route that filled its limit at once would go on in waves.
		batch = paceGain * limit * float64(max(now.Sub(l.lastBatch), adjustInterval)) / float64(max(l.window.latency, 1))
	}
	for ; batch > 0 && l.waiting.len() > 0 && l.open(now); batch-- {
		t, backlog := l.waiting.oldest(), false
		if l.shedding {
			t, backlog = l.waiting.nextWhileShedding(now)
		}
		if backlog && l.backlogYields(now) {
			return
		}
		l.waiting.take(t)
		l.admit(now, t)
		l.lastBatch = now
		t.admitted()
	}
}

// backlogYields reports whether old waiters and retries must leave room for requests that have yet to come.
// When the load falls, they would otherwise keep every limit full, and the queue as long as before.
// During a probe the delay is not taken for a queue.
func (l *line) backlogYields(now clock.Time) bool {
	w := &l.window
	return float64(l.flight.count) > l.limit(now)/2 && w.queued-w.usual > shortQueue/4 && l.probe.rate == 0
}
