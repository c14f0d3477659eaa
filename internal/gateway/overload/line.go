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
	// Clients leave in numbers if they come to leavingShare of the demand.
	leavingShare = 0.05
	// A client that stops sending before leastPatience has most likely half-closed, or changed its mind.
	// One that stays for mostPatience is served well enough by a wait.
	leastPatience, mostPatience = 200 * time.Millisecond, 2500 * time.Millisecond
	// maxAdmitPause bounds the pause between requests, under a limit of less than one.
	maxAdmitPause = 5 * time.Second
	// paceGain is how much faster than its limit allows in the long run a shedding line may admit.
	paceGain = 1.25
)

// line limits one class of requests, and holds those that must wait.
//
// The oldest waiter goes first, which keeps the longest wait short, so a backlog that can be cleared
// is cleared without a refusal. Once a wait runs out, or clients leave in numbers, the line is shedding.
// Then the newest goes first, so that those who are served are served promptly, as is everyone who
// comes after the load has fallen. Requests that say they are retries then get only a share (waiters.go).
type line struct {
	window  window
	flight  flight
	gate    *Gate // nil until its first request
	left    meter // of the clients that leave while there is a limit
	waiting waiters
	shut    bool // it admits nothing
	// Shedding lasts while anyone waits, and at least until shedsUntil, since in a
	// slight overload the line often empties by chance.
	shedding   bool
	shedsUntil clock.Time

	lastShort  clock.Time // when nobody had a longWait
	repliedAt  clock.Time // when a request last ended without a longWait
	lastBatch  clock.Time // when waiters were admitted
	restsUntil clock.Time
	forgotAt   clock.Time // the end of the last flood that it knows of
}

func (l *line) enter(now clock.Time, t *Ticket, gate *Gate) bool {
	l.gate = gate
	gate.hear(now)
	if gate.Flooded(now) {
		gate.countDemand(now)
		l.forgetFlood()
	}
	l.window.demand.add(now)
	if l.window.until == 0 && gate.aheadOfRamp() {
		l.window.since, l.window.until, l.window.wanted = now, now.Add(limitHoldTime), max(l.inFlight(now), noiseCount)
	}
	l.advance(now, false)
	hurried := gate.Hurried(now)
	if hurried && gate.tight && gate.behind(now) || l.waiting.len() > 0 || !l.open(now) {
		return false
	}
	l.admit(now, t)
	if hurried {
		gate.arrive(now, false)
	} else if !l.shedding {
		t.rate = l.window.demand.rate
	}
	return true
}

// forgetFlood lifts a limit from before the load fell. That of a slow route would take seconds to regrow.
func (l *line) forgetFlood() {
	if fellAt := l.gate.flood.fellAt; l.forgotAt < fellAt {
		l.forgotAt, l.shedding, l.window.until = fellAt, false, fellAt
	}
}

func (l *line) join(now clock.Time, t *Ticket, w waiter) time.Duration {
	if l.gate.Hurried(now) {
		l.shed(now)
		test := l.gate.arrive(now, true)
		if test == 0 || now.Add(test) > w.expires {
			return 0
		}
		t.testedUntil = now.Add(test)
		return test
	}
	if w.expires == now || l.shut && now >= l.gate.patientUntil {
		l.shed(now)
		return 0
	}
	t.waiter = new(w)
	l.waiting.add(t)
	if l.window.guesses() && !l.shut {
		l.window.until = min(l.window.until, w.expires) // a guess refuses nobody
		return l.window.until.Sub(now)
	}
	return l.untilReview(now, t)
}

// untilReview spares a long line its timers: others come and go often enough to move it.
func (l *line) untilReview(now clock.Time, t *Ticket) time.Duration {
	if l.waiting.len() > noiseCount {
		return t.waiter.expires.Sub(now)
	}
	return min(t.waiter.expires.Sub(now), 2*adjustInterval)
}

func (l *line) review(now clock.Time, t *Ticket) time.Duration {
	if t.testedUntil != 0 {
		l.gate.noteStayed(now)
		return 0
	}
	expired := t.waiter != nil && now >= t.waiter.expires
	l.advance(now, expired && !l.shedding)
	switch {
	case t.waiter == nil:
		return 0
	case expired:
		l.gate.noteExpired(now, t.arrived)
		l.refuse(now, t)
		return 0
	}
	return l.untilReview(now, t)
}

func (l *line) refuse(now clock.Time, t *Ticket) {
	l.shed(now)
	l.waiting.remove(t).over()
}

func (l *line) shed(now clock.Time) {
	if !l.shedding {
		l.window.floor, l.window.fellAt = min(l.window.floor, l.window.rate), now
	}
	l.shedding, l.shedsUntil = true, now.Add(baseQueueTimeout)
}

// abandoned counts a client that has left. Impatient clients never let a wait expire, but they leave in numbers.
// The whole gateway hurries only if queues made them leave, so a route whose handlers hang affects no other.
func (l *line) abandoned(now clock.Time, t *Ticket, queued time.Duration) {
	stayed := now.Sub(t.arrived)
	if t.testedUntil != 0 {
		l.gate.noteImpatient(now, stayed)
		return
	}
	if !l.limited(now) || stayed < leastPatience {
		return
	}
	l.left.add(now)
	if l.left.recent() <= noiseCount+leavingShare*l.window.demand.recent() {
		return
	}
	l.shed(now)
	// A waiter's own reply says nothing, so those of the others speak for it.
	if !t.InFlight() && now.Sub(l.repliedAt) < longWait {
		queued = stayed
	}
	if stayed < mostPatience && queued > stayed/4 {
		l.gate.noteImpatient(now, stayed)
		l.gate.hurry(now)
	}
}

// observe gives leeway for a longer queue until the line sheds. That grows with the wait,
// so lines that share a bottleneck come to wait equally long, and none sheds early.
func (l *line) observe(now clock.Time, t *Ticket, queued, timeout time.Duration) {
	var leeway time.Duration
	if !l.shedding {
		leeway = l.waited(now) / 4
	}
	if now.Sub(t.started)-l.window.work < longWait {
		l.repliedAt = now
	}
	s := sample{ahead: t.ahead, rate: t.rate, queued: queued, work: max(now.Sub(t.started)-queued, 0)}
	// A request that was stuck while others got through says nothing about the rate that can be kept up.
	stuck := !l.flight.counts(t) && now.Sub(l.repliedAt) < longWait
	s.unbearable = !stuck && !l.gate.tight && queued-l.window.usual > unbearable(l.gate.bearable(now))
	if queued > longQueue && !l.limited(now) {
		l.window.noteStall(now, queued, l.inFlight(now))
	}
	if l.window.add(now, s, min(l.gate.aim(), timeout/4), leeway) {
		l.window.adjust(now, l.state(now))
	}
}

func (l *line) leave(now clock.Time, t *Ticket) {
	switch {
	case t.InFlight():
		t.ahead = 0
		l.flight.end(t)
		l.gate.inFlight--
		l.gate.ended++
		l.gate.served.add(now)
		// A limit under one is kept by resting between requests. Hundreds of gateways
		// with one request each can be too many for the owner of a key.
		if limit := l.limit(now); limit < 1 && l.flight.counts(t) {
			longest := min(now.Sub(l.window.since), maxAdmitPause)
			l.restsUntil = now.Add(time.Duration(min(float64(now.Sub(t.started))*(1/limit-1), float64(longest))))
		}
	case t.waiter != nil:
		l.waiting.remove(t)
	}
	l.advance(now, false)
}

func (l *line) state(now clock.Time) lineState {
	return lineState{l.limited(now), l.shedding, l.waiting.len() > 0 || l.gate.Hurried(now), l.gate.bearable(now), l.gate.tight}
}

// limited is true of a shedding line even without news, since lifting the limit would let the whole line in.
func (l *line) limited(now clock.Time) bool { return l.shedding || now < l.window.until }

func (l *line) limit(now clock.Time) float64 {
	if !l.limited(now) {
		return math.Inf(1)
	}
	return l.window.limit(now, l.state(now))
}

func (l *line) open(now clock.Time) bool {
	return !l.shut && (!l.limited(now) || now >= l.restsUntil && l.inFlight(now) < l.limit(now))
}

func (l *line) inFlight(now clock.Time) float64 { return float64(l.flight.count(now, l.window.work)) }

// waited is the longest wait so far.
func (l *line) waited(now clock.Time) time.Duration {
	if l.waiting.len() > 0 {
		return now.Sub(l.waiting.oldest().arrived)
	}
	return 0
}

func (l *line) admit(now clock.Time, t *Ticket) {
	t.ahead = min(l.inFlight(now)+1, l.limit(now))
	l.flight.start(now, t)
	l.gate.inFlight++
	l.gate.flood.admitted++
}

// advance admits the waiters whose turn has come, or in a hurry refuses them all.
func (l *line) advance(now clock.Time, urgent bool) {
	for l.waiting.len() > 0 && l.gate.Hurried(now) {
		l.refuse(now, l.waiting.oldest())
	}
	waited := l.waited(now)
	if waited < longWait {
		l.lastShort = now
	}
	if l.waiting.len() == 0 {
		l.shedding = l.shedding && now < l.shedsUntil
		return
	}
	// Clients allow only so long for the wait and the queue inside together.
	late := waited+min(l.window.queued, longQueue) > baseQueueTimeout+deadlineAlignment
	standing := now.Sub(l.lastShort) > standingQueueAfter
	if late || standing {
		l.shed(now)
	}
	l.admitBatch(now, urgent)
}

// admitBatch admits one batch a period, unless that is urgent or the cluster is running out of work.
// Requests that start together share system calls, packets and the store's commits, and one at a time they would not.
func (l *line) admitBatch(now clock.Time, urgent bool) {
	limit := l.limit(now)
	if !urgent && now/clock.Time(adjustInterval) == l.lastBatch/clock.Time(adjustInterval) && l.inFlight(now) > limit/4 {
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
		l.admit(now, t)
		l.lastBatch = now
		l.waiting.take(t).over()
	}
}

// backlogYields reports whether old waiters and retries must leave room for requests that have yet to come.
// When the load falls, they would otherwise keep every limit full, and the queue as long as before.
func (l *line) backlogYields(now clock.Time) bool {
	return l.inFlight(now) > l.limit(now)/2 && l.window.queue() > shortQueue/4
}
