package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// shortQueue is the time in queues, over the usual, at which the limit aims.
	shortQueue = 100 * time.Millisecond
	// demandShareTime is the part of shortQueue that is given out by demand: each line may have
	// that long of its own arrivals in flight. So lines that meet the same queue admit the
	// same fraction of their requests, and each further multiple of the capacity that is
	// offered makes the queue this much longer.
	demandShareTime = 30 * time.Millisecond
	// longQueue is the longest delay that is borne for the sake of the usual rate. Some
	// are not cured by admitting less: a stall, a slow disk, a busy neighbour.
	longQueue = 850 * time.Millisecond
	// adjustInterval is how often the limit is set, from the requests that have ended.
	adjustInterval = 50 * time.Millisecond
	// maxGrowth bounds what one request can say for a higher limit. So a route is
	// limited once a third of its requests are stuck, and not for one slow replica.
	maxGrowth = 1.5
	// limitHoldTime is how long a limit outlasts the last sign of a queue. It is shorter than
	// baseQueueTimeout, so that a false alarm refuses nobody.
	limitHoldTime = 2 * time.Second
	// Demand is the rate of arrivals over about this many seconds.
	demandSeconds = 2
	// The usual work is the mean of about this many requests, since a route may mix quick and slow ones.
	workSamples = 128
)

// window is how many requests may be in flight. Its signal is the time that they
// spent in queues, never their latency, since some rightly take seconds.
type window struct {
	since, until clock.Time // there is a limit between them
	wanted       float64    // in flight, before the share by demand
	provisional  provisionalState
	ended        tally
	// The means of the last period.
	queued, latency time.Duration
	congested       bool // they were over the aim

	lastArrival clock.Time
	demandThen  float64

	// What the requests are like without a queue: how many come in a second, the time
	// that they work or sleep, and the delay that is not a queue's, such as the network's.
	rate        float64
	work, usual time.Duration
	workCount   int // of the requests in the mean of work
}

// sample is what one request met.
type sample struct {
	ahead        float64 // in flight when it began, itself included
	rate         float64 // the demand then, if all of that was being admitted
	queued, work time.Duration
}

// tally adds up the requests that have ended since start.
type tally struct {
	start         clock.Time
	count         int
	queued, work  time.Duration
	scale, wanted float64
}

// demand is the requests that come in a second, admitted or not.
func (w *window) demand(now clock.Time) float64 {
	return w.demandThen * math.Exp(-now.Sub(w.lastArrival).Seconds()/demandSeconds)
}

// arrive counts a request, and returns the demand.
func (w *window) arrive(now clock.Time) float64 {
	w.lastArrival, w.demandThen = now, w.demand(now)+1.0/demandSeconds
	return w.demandThen
}

func (w *window) limited(now clock.Time) bool { return now < w.until }

// carrying is how many in flight keep up a rate, through a queue that long.
func (w *window) carrying(rate float64, queue time.Duration) float64 {
	return rate * (w.work + w.usual + queue).Seconds()
}

// byChance is how far above its mean a count of random arrivals often is.
func byChance(mean float64) float64 { return 2 * math.Sqrt(mean) }

// limit is above 0, and infinite unless the window is limited. It is the line's fair
// part of a short queue, but never less than keeps up the usual rate through a delay,
// or half of that rate once the line sheds.
func (w *window) limit(now clock.Time, shedding bool) float64 {
	if !w.limited(now) {
		return math.Inf(1)
	}
	demand, queue := w.demand(now), w.queued-w.usual
	fair := w.wanted + demand*demandShareTime.Seconds() + min(byChance(demand*w.work.Seconds()), noiseCount)
	// A slow route would take long to regrow, so good news makes room for all its demand at once.
	// A long usual delay gets no such room: a line that began in an overload takes that for usual.
	if queue < shortQueue/2 || !shedding && !w.congested {
		fair = max(fair, w.carrying(demand, w.work/8-max(w.usual-shortQueue, 0))+byChance(demand*w.work.Seconds()))
	}
	switch {
	case shedding:
		return max(fair, w.carrying(w.rate/2, min(queue, longQueue)))
	case now.Sub(w.since) > baseQueueTimeout:
		return max(fair, w.carrying(w.rate, min(queue*5/4, longQueue)))
	}
	usual := w.carrying(w.rate, longQueue) // it may be only a stall
	return max(fair, usual+byChance(usual))
}

// add applies Little's law: at the same rate, the number in flight scales with the
// latency. It scales the number that the request met, not the present limit, so news
// that comes late or in waves is not acted on twice. It reports whether a period is over.
func (w *window) add(now clock.Time, s sample, bearable, leeway time.Duration) bool {
	t := &w.ended
	if t.start == 0 {
		t.start, w.work, w.usual = now, s.work, min(s.queued, baseQueueTimeout/4)
	}
	if w.hasProvisionalLimit(now) && s.queued > shortQueue {
		w.hold(now, s.queued)
	}
	if s.rate > 0 && s.queued < w.usual+shortQueue {
		w.rate = s.rate
	}
	// A slow route learns late, so it has more room to grow, and quick ones give way first.
	unqueued := s.work + w.usual
	aim := unqueued + bearable + max(unqueued/16, leeway)
	scale := min(float64(aim)/float64(max(s.work+s.queued, 1)), maxGrowth)
	t.count, t.queued, t.work = t.count+1, t.queued+s.queued, t.work+s.work
	t.scale, t.wanted = t.scale+scale, t.wanted+scale*s.ahead
	return now.Sub(t.start) >= adjustInterval
}

// adjust ends a period.
func (w *window) adjust(now clock.Time, shedding, anyWaiting bool) {
	t, limited := w.ended, w.limited(now)
	queued, work := t.queued/time.Duration(t.count), t.work/time.Duration(t.count)
	wanted, congested := t.wanted/float64(t.count), t.scale < float64(t.count)
	if limited && !congested {
		wanted = max(wanted, w.wanted)
	}
	if limited && shedding {
		// A slow route hears what the limit was a whole latency ago, and would repeat any wave in it for ever.
		wanted = w.wanted + (wanted-w.wanted)*min(float64(now.Sub(t.start))/float64(max(w.work, 1)), 1)
	}
	w.ended, w.wanted, w.congested = tally{start: now}, wanted, congested
	w.queued, w.latency, w.usual = queued, queued+work, min(w.usual, queued)
	switch {
	case !limited && !congested:
		w.workCount = min(w.workCount+t.count, max(workSamples, t.count))
		w.work += (work - w.work) * time.Duration(t.count) / time.Duration(w.workCount)
		w.usual = min(w.usual+time.Millisecond/4, queued)
		return
	case !limited:
		if w.since = now; w.provisional != provisionalUnused {
			w.provisional = provisionalEnded
		}
	case !congested && !shedding && queued < w.usual+shortQueue/2:
		if w.until = min(w.until, now.Add(limitHoldTime)); !anyWaiting {
			w.since = now // the next queue is a new one
		} else if w.provisional == provisionalConfirmed {
			w.hold(now, 0) // what it takes for the usual delay may be the queue of an overload
		}
		return
	}
	if shedding {
		queued += min(work, baseQueueTimeout)
	}
	w.hold(now, queued)
}

// hold keeps the limit after a sign of a queue. Lifting it lets the whole line in, so a gap
// in the news must not do it. Gaps are as long as the queue, or as the work of a slow route.
func (w *window) hold(now clock.Time, gap time.Duration) {
	if w.until = now.Add(limitHoldTime + 2*gap); w.provisional == provisionalActive {
		w.provisional = provisionalConfirmed
	}
}

// renew extends a limit that has run out for lack of news, in place of letting in a
// line that is known to be too much. It doubles, since those in flight may be stuck
// for a reason that does not hold up others.
func (w *window) renew(now clock.Time, inFlight int) {
	w.wanted = max(w.wanted, 2*float64(inFlight))
	w.hold(now, 0)
}
