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
	// longQueue is the longest delay through which the floor's rate is kept up. Some delays
	// are not cured by admitting less: a stall, a slow disk, a busy neighbour.
	longQueue = 850 * time.Millisecond
	// The floor rises by floorGrowth of itself in a second. It falls to floorFall of itself, at most once in limitHoldTime.
	floorGrowth, floorFall = 0.2, 0.5
	// adjustInterval is how often the limit is set, from the requests that have ended.
	adjustInterval = 50 * time.Millisecond
	// maxGrowth bounds what one request can say for a higher limit. So a route is
	// limited once a third of its requests are stuck, and not for one slow replica.
	maxGrowth = 1.5
	// limitHoldTime is how long a limit outlasts the last sign of a queue. It is shorter than
	// baseQueueTimeout, so that a false alarm refuses nobody.
	limitHoldTime = 2 * time.Second
	// The usual work is the mean of about this many requests, since a route may mix quick and slow ones.
	workSamples = 128
)

// window is how many requests may be in flight. Its signal is the time that they
// spent in queues, never their latency, since some rightly take seconds.
//
// It aims for a short queue, but to one gateway a queue and a delay that load does not cause look
// the same. So the limit always carries a floor rate, which rises while requests wait and none is refused. It falls only when
// most of them meet a delay that is too long to bear. Once a line is shedding, only a trial tells the two apart (trial.go).
type window struct {
	since, until clock.Time // there is a limit between them
	wanted       float64    // in flight, before the share by demand
	floor        float64    // requests a second
	fellAt       clock.Time // when the floor last fell
	demand       meter      // of the requests that come, admitted or not
	ended        tally
	trial        trial
	// The means of the last period.
	queued, latency time.Duration
	congested       bool // they were over the aim

	// stalled is how many were in flight at the end of a slow route's last stall.
	stalled         float64
	stallHeardUntil clock.Time

	// What the requests are like without a queue: how many come in a second, the time
	// that they work or sleep, and the delay that is not a queue's, such as the network's.
	rate        float64
	work, usual time.Duration
	workCount   int // of the requests in the mean of work
}

// lineState is what a window needs to know of its line.
type lineState struct {
	limited, shedding, anyWaiting bool
	// bearable is longQueue, or less if clients would not wait for that.
	bearable time.Duration
	tight    bool // as in Gate
}

// sample is what one request met.
type sample struct {
	ahead        float64 // in flight when it began, itself included
	rate         float64 // the demand then, if all of that was being admitted
	queued, work time.Duration
	unbearable   bool // it queued for about as long as the line bears, or longer
}

// tally adds up the requests that have ended since start.
type tally struct {
	start             clock.Time
	count, unbearable int
	queued, work      time.Duration
	scale, wanted     float64
	squares           float64 // of the times in queues
}

// guesses reports whether nothing but the Ramp can have set a limit.
func (w *window) guesses() bool { return w.latency == 0 }

// queue is the part of the last period's delay that the line takes for a queue.
func (w *window) queue() time.Duration { return w.queued - max(w.usual, w.trial.excused) }

// carrying is how many in flight keep up a rate, through a queue that long.
func (w *window) carrying(rate float64, queue time.Duration) float64 {
	return rate * (w.work + w.usual + queue).Seconds()
}

// unbearable is the delay from which a line takes its floor to be too high, when it would keep that up through bearable.
func unbearable(bearable time.Duration) time.Duration { return bearable * 85 / 100 }

// byChance is how far above its mean a count of random arrivals often is.
func byChance(mean float64) float64 { return 2 * math.Sqrt(mean) }

// limit is above 0. It is the line's fair part of a short queue, or what keeps up the floor if that is more.
func (w *window) limit(now clock.Time, line lineState) float64 {
	demand, queue := w.demand.rate, w.queued-w.usual
	if line.tight {
		return w.wanted + demand*tightShareTime.Seconds() + min(byChance(demand*w.work.Seconds()), 1)
	}
	fair := w.wanted + demand*demandShareTime.Seconds() + min(byChance(demand*w.work.Seconds()), noiseCount)
	// A slow route would take long to regrow, so good news makes room for all its demand at once.
	// A long usual delay gets no such room: a line that began in an overload takes that for usual.
	if queue < shortQueue/2 || !line.shedding && !w.congested {
		fair = max(fair, w.carrying(demand, w.work/8-max(w.usual-shortQueue, 0))+byChance(demand*w.work.Seconds()))
	}
	if w.trial.excused > 0 && w.queue() < shortQueue/2 {
		tried := w.carrying(w.trial.rate, w.trial.excused-w.usual)
		fair = max(fair, tried+byChance(tried))
	}
	if !line.shedding && now < w.stallHeardUntil {
		fair = max(fair, w.stalled*9/8+byChance(w.stalled))
	}
	if line.shedding || now.Sub(w.since) > baseQueueTimeout {
		return max(fair, w.carrying(w.floor, min(queue*11/10, line.bearable)))
	}
	usual := w.carrying(w.floor, line.bearable) // it may be only a stall
	return max(fair, usual+byChance(usual))
}

// add applies Little's law: at the same rate, the number in flight scales with the
// latency. It scales the number that the request met, not the present limit, so news
// that comes late or in waves is not acted on twice. It reports whether a period is over.
func (w *window) add(now clock.Time, s sample, short, leeway time.Duration) bool {
	t := &w.ended
	if t.start == 0 {
		t.start, w.work, w.usual = now, s.work, min(s.queued, longQueue/2)
	}
	if s.rate > 0 && s.queued < w.usual+shortQueue {
		w.rate += (s.rate - w.rate) / max(s.rate, 1) // over about a second, so that a burst is not taken for usual
		w.floor = w.rate
	}
	// A slow route learns late, so it has more room to grow, and quick ones give way first.
	unqueued := s.work + w.usual
	aim := unqueued + short + max(unqueued/16, leeway, w.trial.excused-w.usual)
	scale := min(float64(aim)/float64(max(s.work+s.queued, 1)), maxGrowth)
	if s.unbearable {
		t.unbearable++
	}
	t.count++
	t.queued += s.queued
	t.squares += float64(s.queued) * float64(s.queued)
	t.work += s.work
	t.scale += scale
	t.wanted += scale * s.ahead
	return now.Sub(t.start) >= adjustInterval
}

// noteStall is told of a request that has ended while there is no limit. A long delay that comes all at once is a stall, since
// a queue takes time to grow. Each request in flight has met it, and tells of it only as it ends. A slow route would refuse
// requests for that long, with no queue left. So it may keep as many in flight as the stall has left it with, up to twice the usual.
func (w *window) noteStall(now clock.Time, queued time.Duration, inFlight float64) {
	if queued > w.usual+longQueue && w.queue() < shortQueue && w.work > baseQueueTimeout {
		w.stalled, w.stallHeardUntil = min(inFlight, 2*w.carrying(w.rate, 0)), now.Add(w.work+queued)
	}
}

// adjust ends a period.
func (w *window) adjust(now clock.Time, line lineState) {
	t, elapsed := w.ended, now.Sub(w.ended.start)
	queued, work := t.queued/time.Duration(t.count), t.work/time.Duration(t.count)
	wanted, congested := t.wanted/float64(t.count), t.scale < float64(t.count)
	if line.limited && !congested {
		wanted = max(wanted, w.wanted)
	}
	if line.shedding {
		// A slow route hears what the limit was a whole latency ago, and would repeat any wave in it for ever.
		wanted = w.wanted + (wanted-w.wanted)*min(float64(elapsed)/float64(max(w.work, 1)), 1)
	}
	w.ended, w.wanted, w.congested = tally{start: now}, wanted, congested
	w.queued, w.latency, w.usual = queued, queued+work, min(w.usual, queued)
	w.moveFloor(now, t, line)
	w.trial.observe(now, t, w, line)
	// A line that was limited from its start knows only the work of requests that failed. If it waited
	// for the limit to end, it would never make room for a slow route's demand, and would go on shedding.
	underrated := w.workCount < workSamples && work > w.work+shortQueue
	if !congested && (!line.limited || underrated) {
		w.workCount = min(w.workCount+t.count, max(workSamples, t.count))
		w.work += (work - w.work) * time.Duration(t.count) / time.Duration(w.workCount)
	}
	switch {
	case !line.limited && !congested:
		w.usual = min(w.usual+time.Millisecond/4, queued)
		return
	case !line.limited:
		w.since = now
	case !congested && !line.shedding && queued < w.usual+shortQueue/2:
		w.until = min(w.until, now.Add(limitHoldTime))
		if !line.anyWaiting {
			w.since = now // the next queue is a new one
		} else if w.usual > shortQueue {
			w.until = now.Add(limitHoldTime) // what it takes for the usual delay may be the queue of an overload
		}
		return
	}
	// Lifting the limit lets the whole line in, so a gap in the news must not do it. Gaps are as long as the queue.
	w.until = now.Add(limitHoldTime + 2*queued)
}

// moveFloor raises the floor while requests wait, and lowers it under an unbearable delay.
func (w *window) moveFloor(now clock.Time, t tally, line lineState) {
	switch {
	case !line.anyWaiting:
	case 2*t.unbearable <= t.count:
		if !line.shedding {
			w.floor = min(max(w.floor, w.demand.rate/32)*(1+floorGrowth*min(now.Sub(t.start).Seconds(), 1)), 2*w.demand.rate)
		}
	case !line.shedding:
		w.floor = min(w.floor, w.rate)
	case now.Sub(w.fellAt) > limitHoldTime:
		// Some requests are served even through a delay that no limit cures.
		w.floor, w.fellAt = max(w.floor*floorFall, min(w.rate/2, w.demand.rate/6)), now
	}
}
