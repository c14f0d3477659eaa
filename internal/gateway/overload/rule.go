package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// A limit outlasts the last sign of a queue by limitLasts. That is well under LongestWait, so a false alarm refuses nobody.
const limitLasts = time.Second

// class is the queues that the requests of one Priority accept.
type class struct {
	// tight is the aim of a line that sheds. A modest caller accepts half as much again.
	tight time.Duration
	// Until then the aim is calm, and grows by a part in leeway of the line's longest wait. So lines
	// of one class that share a bottleneck come to wait equally long, and those of a lower class wait longer.
	calm, leeway time.Duration
	// bearable is the longest queue through which the line keeps up its usual rate until it sheds.
	bearable time.Duration
	// part is how much of the shared limit they may fill.
	part float64
}

var classes = [...]class{
	Sheddable + 1: {tight: 5 * time.Millisecond, calm: 5 * time.Millisecond, leeway: 32, bearable: longQueue * 3 / 4, part: 0.5},
	Normal + 1:    {tight: 15 * time.Millisecond, calm: shortQueue, leeway: 4, bearable: longQueue, part: 1},
	Critical + 1:  {tight: 30 * time.Millisecond, calm: 2 * shortQueue, leeway: 1, bearable: longQueue * 3 / 2, part: 3},
}

// priorityOf takes a greedy caller's requests for sheddable, whatever their route.
func (l *line) priorityOf(r rank) Priority {
	if r == greedy {
		return Sheddable
	}
	return l.priority
}

func (l *line) classOf(r rank) *class { return &classes[l.priorityOf(r)+1] }

// aim is the queue that a request of that rank accepts.
func (l *line) aim(now clock.Time, r rank) time.Duration {
	c := l.classOf(r)
	aim := c.tight
	if !l.shedsRank(now, r) {
		aim = c.calm + l.waited(now)/c.leeway + l.window.work/8
	}
	if r == modest || r == unlike {
		aim += aim / 2
	}
	return aim
}

// limit is the rule of admission: how many may be in flight when a request of that rank starts.
// It is what keeps the queue at the aim, or what keeps up a part of the usual rate if that is more.
func (l *line) limit(now clock.Time, r rank) float64 {
	w, c := &l.window, l.classOf(r)
	aim, until, sheds := l.aim(now, r), l.calmUntil, l.shedsRank(now, r)
	if sheds || r == greedy {
		until = l.tightUntil
	}
	// A line that is far longer than a stall leaves it must not start all at once.
	swamped := float64(l.waiters) > 2*firstFlight+w.rate*LongestWait.Seconds()
	if now >= until && !l.shedding.lasts(now) && !swamped || w.samples == 0 {
		if l.hearsLate() && l.gate.waitersFrom(l.priority) > firstFlight/2+l.waiters { // It may be about to meet the same queue.
			return w.usualFlight(c.bearable)*3/2 + firstFlight
		}
		return math.Inf(1)
	}
	queue, share := w.queue(), c.tight
	if l.gate.yields(now, l.priority) {
		share /= leastKept
	}
	// The news of a slow route is old, and may be of a stall that has ended.
	limit, bearable := w.limit(queue, aim, share), c.bearable+w.work/4
	switch {
	case w.heardAt >= until: // It sheds, yet has met no queue for a while.
		return max(2*limit, w.usualFlight(0)) + byChance(limit)
	case !sheds && queue < bearable && l.mayBeStalled(r):
		return max(limit, w.usualFlight(bearable))
	case queue < aim+w.work/32, !sheds && queue < bearable:
		return max(limit, w.usualFlight(min(queue*5/4+w.work/8, bearable))+byChance(w.usualFlight(min(queue, 2*shortQueue))))
	case w.rate == 0 && w.queue() > LongestWait: // The line has known nothing but an outage.
		return max(limit, noiseCount)
	case !sheds, w.queue() > LongestWait: // No limit allows so long a queue. It is an outage, which fewer requests would not shorten.
		return max(limit, w.usualFlight(bearable))
	}
	return max(limit, w.usualFlight(min(w.queue(), bearable))/leastKept)
}

// hearsLate is true of a line whose requests take long to tell of a queue.
func (l *line) hearsLate() bool { return l.window.work > longWait }

// mayBeStalled reports whether a queue has come without more requests, and no higher priority would suffer if an ordinary line kept its rate.
func (l *line) mayBeStalled(r rank) bool {
	return l.waiters == 0 && l.priorityOf(r) == Normal && l.gate.highest == Normal && l.started < l.window.rate*5/4+byChance(l.window.rate)
}

// open reports whether a request may start. A limit under one is kept by resting between
// requests, since hundreds of gateways with one request each can be too many for the owner of a key.
func (l *line) open(now clock.Time, r rank) (limit float64, _ bool) {
	if l.shut || !l.gate.hasRoom(now, l.priorityOf(r), r) {
		return 0, false
	}
	if oldest := l.waiting[r].Front(); l.gate.guesses() && (oldest == nil || !oldest.Value.(*Ticket).impatient(now)) {
		return 0, false
	}
	limit = max(l.limit(now, r), 0.01)
	rest := min(float64(l.lastEnd.Sub(l.lastStart))*(1/limit-1), float64(mostPatience))
	if now < l.paced && l.shedding.lasts(now) {
		return 0, false
	}
	return limit, l.inFlight(now) < limit && (limit >= 1 || float64(now.Sub(l.lastEnd)) >= rest)
}

func (l *line) observe(now clock.Time, t *Ticket, queued, timeout time.Duration) {
	w, c := &l.window, l.classOf(ordinary)
	if queued < longQueue {
		if w.queued > LongestWait { // The outage is over, and what is still in flight is stuck in it.
			l.flight, w.queued = flight{recentFrom: now, olderFrom: now}, w.usual+shortQueue/2
			if w.rate == 0 { // It has known nothing else, so it starts afresh.
				l.shedding.until, l.tightUntil, l.calmUntil, w.samples = 0, 0, 0, 0
			}
		}
		l.promptStart, l.promptEnd = max(l.promptStart, t.started), now
	} else if !l.flight.counts(t.started) && l.promptStart > t.started.Add(longQueue) {
		return // It was stuck while later ones got through.
	}
	// A rate is usual if it met no queue, or has kept the line level for long. Aborts keep a key's line level at any rate.
	if l.hotspot && t.Aborted && queued > longQueue {
		w.rate -= w.rate / workSamples
	} else if level := now.Sub(l.lastShort) > LongestWait && l.waiters > 0 && !l.sheds(now); t.rate > 0 && (level || queued < w.usual+w.excused+shortQueue) {
		w.rate += (t.rate - w.rate) * max(min(now.Sub(w.heardAt).Seconds(), 1), 1/float64(1+w.samples*w.samples))
	}
	if queued < w.usual+shortQueue && l.waiters == 0 {
		l.calmFor += min(now.Sub(w.heardAt), meanSpan)
	}
	w.observe(now, t.ahead, queued, max(now.Sub(t.started)-queued, 0), len(l.gate.lines) == 0 && !l.gate.troubled(now))
	if l.gate.pressed(now, l.priority) || l.gate.behind(now) {
		w.excused, w.draining = 0, false
	} else if l.sheds(now) {
		w.excuse(l.gate.beat, now.Sub(l.calmAt) > 2*spellTime)
	} else {
		l.calmAt = now
		w.draining = false
	}
	if !l.hotspot {
		l.gate.noteEnd(now, max(queued-w.usual-w.excused, 0))
	}
	// Lifting a limit lets the whole line in, so a gap in the news must not do it. Gaps are as long as the queue.
	queue, until := w.queue(), now.Add(limitLasts+2*w.queued)
	if queue > c.tight || queue > l.classOf(greedy).tight && now < l.greedyUntil {
		l.tightUntil = until
	}
	if queue > min(c.calm+w.work/4, timeout/4) {
		l.calmUntil, l.tightUntil = until, until
	}
}
