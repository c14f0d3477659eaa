package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// probeInterval is the least time over which a probe measures the rate and the delay.
	probeInterval = 500 * time.Millisecond
	// probeGain is the multiple of the usual rate that a probe keeps up, so that a backlog clears.
	probeGain = 1.25
	// probeHeadroom is the multiple of its first delay for which a probe has room, at the best rate so far.
	probeHeadroom = 1.5
	// probeLife is how long a probe has to end the refusals.
	probeLife = 15 * time.Second
	// With no outage, a line sheds for between these before it probes: twice as long after each failure.
	firstProbePause, longestProbePause = 30 * time.Second, 4 * time.Minute
)

// probe ends shedding that no longer has a cause.
//
// A line must not go on refusing what the cluster can carry. But to one gateway a standing queue
// and a slow disk look the same, and a line that sheds against the second never stops. Only an
// experiment tells them apart, so the line admits more than its usual rate. It keeps each rise in the rate
// that leaves the delay as it was, and gives up when most requests meet a longQueue, or the refusals go on.
//
// The experiment lengthens a real queue for seconds, and takes from other gateways meanwhile. So it is made
// only with a reason to doubt the shedding: after an outage, or seldom, if less than the usual rate is served.
type probe struct {
	// rate is the most requests a second that were seen to cause no queue. It is 0 between probes.
	rate  float64
	delay time.Duration // when the probe began
	since clock.Time    // when it began or ended. Requests from before that say nothing about it

	outages        outages    // the last is forgotten once a probe has followed it
	followedOutage clock.Time // the last that was seen while the line refused
	pause          time.Duration
	notBefore      clock.Time

	// The requests that have ended in this interval: those that met a longQueue, and the others.
	late   int
	prompt tally
	// These two decay by a quarter in each interval.
	served, seconds float64
}

// limit is how many in flight the probe needs, or 0.
func (p *probe) limit(w *window) float64 {
	if p.rate == 0 {
		return 0
	}
	usual := w.carrying(probeGain*w.rate, min(w.queued-w.usual, longQueue))
	return max(usual+byChance(usual), p.rate*(w.work.Seconds()+probeHeadroom*p.delay.Seconds()))
}

// observe learns from a request that has ended. Refusing says that the line sheds, and has waiters.
func (p *probe) observe(now clock.Time, s sample, w *window, refusing bool) {
	began := now.Add(-s.queued - s.work)
	p.outages.observe(now, began, s.queued-w.usual)
	switch {
	case !w.limited(now):
		*p = probe{outages: p.outages, prompt: tally{start: now}}
		return
	case began < p.since:
		return
	case s.queued > w.usual+longQueue:
		p.late++
	default:
		p.prompt.count, p.prompt.queued = p.prompt.count+1, p.prompt.queued+s.queued
	}
	if now.Sub(p.prompt.start) >= probeInterval && p.prompt.count+p.late >= noiseCount {
		p.endInterval(now, w, refusing)
		p.prompt, p.late = tally{start: now}, 0
	}
}

func (p *probe) endInterval(now clock.Time, w *window, refusing bool) {
	count, seconds := float64(p.prompt.count+p.late), now.Sub(p.prompt.start).Seconds()
	p.served, p.seconds = p.served*3/4+count, p.seconds*3/4+seconds
	if p.pause == 0 {
		p.pause, p.notBefore = firstProbePause, now.Add(firstProbePause)
	}
	mostlyLate := p.late > p.prompt.count
	if p.rate > 0 && (mostlyLate || refusing && now.Sub(p.since) > probeLife) {
		p.pause = min(2*p.pause, longestProbePause)
		p.rate, p.since, p.notBefore = 0, now, now.Add(p.pause)
	}
	if mostlyLate {
		return
	}
	delay := p.prompt.queued / time.Duration(p.prompt.count)
	if p.rate > 0 && delay < p.delay*5/4 {
		p.rate = max(p.rate, count/seconds)
	}
	if !refusing {
		return
	}
	afterOutage := p.outages.last != 0 && now.Sub(p.outages.last) < firstProbePause
	if afterOutage {
		if p.followedOutage == 0 || now.Sub(p.followedOutage) > firstProbePause {
			p.pause, p.notBefore = time.Second, now // a new outage. Its backlog may be a real queue, but not for long
		}
		p.followedOutage = p.outages.last
	}
	starved := (p.served+byChance(p.served))/p.seconds < 0.9*w.rate
	if now >= p.notBefore && (afterOutage || starved && p.rate == 0) {
		if p.rate == 0 {
			p.since = now
		}
		p.rate, p.delay, p.outages.last = max(p.rate, probeGain*w.rate), delay, 0
	}
}
