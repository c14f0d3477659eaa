package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// shortQueue is what a request accepts until its line sheds, and longQueue is what a route's usual rate accepts.
	// Some delays are not cured by admitting less: a stall, a slow disk, a busy neighbour.
	shortQueue, longQueue = 100 * time.Millisecond, 850 * time.Millisecond
	// The means are of the last meanSamples requests, or of the last meanSpan if that has fewer.
	meanSamples, meanSpan = 16, 100 * time.Millisecond
	// The usual delay rises by a part in usualRise of the time that passes, and falls over usualFall.
	usualRise, usualFall = 200, 500 * time.Millisecond
	// The usual work is the mean of about workSamples requests, since a route may mix quick and slow ones.
	workSamples = 64
	// Through any delay a line keeps a part in leastKept of its usual rate, and so finds out when the delay ends.
	leastKept = 8
	// The beat comes once in beatEvery, and a queue has drained within drainTime of it.
	beatEvery, drainTime = 8 * time.Second, 3 * time.Second
)

// window is how many of a line's requests may be in flight. Its signal is the time that they
// spent in queues, never their latency, since some rightly take seconds.
type window struct {
	// These are recent means, as of heardAt: the time in queues, and the number that a request found in flight.
	queued  time.Duration
	ahead   float64
	heardAt clock.Time

	// What the requests are like without a queue: how many come in a second, the time
	// that they work or sleep, and the delay that is not a queue's, such as the network's.
	rate        float64
	work, usual time.Duration
	samples     int

	// excused is a further delay that admitting less did not cure. Draining says that this is being tested.
	excused  time.Duration
	draining bool
}

// queue is the part of the delay that admitting less should cure.
func (w *window) queue() time.Duration { return max(w.queued-w.usual-w.excused, 0) }

// unqueued is a request's latency without that.
func (w *window) unqueued() time.Duration { return max(w.work+w.usual+w.excused, time.Millisecond) }

// limit applies Little's law: at the same rate, the number in flight scales with the latency. It scales the number that
// requests met, and not the last limit, so news that comes late or in waves is not acted on twice.
//
// A part is given out by the usual rate, so that lines which meet the same queue keep the same share of theirs.
func (w *window) limit(queue, aim, share time.Duration) float64 {
	if queue < aim/2 {
		aim += w.unqueued() / 6 // A slow route can grow only once in each of its round trips.
	}
	latency := float64(w.unqueued() + queue)
	wanted := w.ahead*float64(w.unqueued()+aim)/latency + w.rate*share.Seconds()
	// If the queue is one that the line only lengthens, its requests end sooner, so fewer make the same rate.
	return wanted * float64(w.unqueued()+w.queue()) / latency
}

// usualFlight is how many in flight keep up the usual rate through a queue.
func (w *window) usualFlight(queue time.Duration) float64 {
	return w.rate * (w.unqueued() + queue).Seconds()
}

// byChance is how far above its mean a count of random arrivals may be.
func byChance(mean float64) float64 { return 2 * math.Sqrt(mean) }

// observe takes a request that has ended. Calm says that none is waiting or being refused.
func (w *window) observe(now clock.Time, ahead float64, queued, work time.Duration, calm bool) {
	gap := min(now.Sub(w.heardAt), meanSpan)
	if w.heardAt = now; w.samples == 0 {
		w.queued, w.ahead, w.usual = min(queued, longQueue/2), ahead, min(queued, longQueue/2)
	}
	weight := max(float64(gap)/float64(2*meanSpan), 1.0/meanSamples)
	if ahead <= 1 && queued < w.queued && !calm {
		weight = 0.75 // It went alone, so the other news is older than it is.
	}
	// No request counts for much more than the mean, so a few that are stuck limit nothing.
	w.queued += time.Duration(weight * float64(min(queued, 2*w.queued+shortQueue)-w.queued))
	w.ahead += weight * (ahead - w.ahead)

	// Under a queue, a handler's wait for the CPU passes for work.
	if queued < w.usual+w.excused+shortQueue && (calm || work < w.work || work > w.work+shortQueue) || w.samples == 0 {
		w.samples = min(w.samples+1, workSamples)
		w.work += (work - w.work) / time.Duration(w.samples)
	}
	w.usual -= max(w.usual-w.queued, 0) * gap / usualFall
	w.excused -= min(max(w.usual+w.excused-2*w.queued, 0)*gap/usualFall, w.excused)
	if calm && w.usual < min(w.queued, longQueue/2) {
		w.usual += gap / usualRise
	}
}

// excuse is for a line that sheds. Beat is the time since the last beat of the wall clock, on which all gateways agree.
//
// To one gateway a queue and a delay that load does not cause look the same, but a queue does not outlast a cut in every
// gateway's rate. So all lines give up their excuses on the beat. A line that then serves less than it used to excuses the delay that remains.
// Settled says that it has been shedding for a while. If not, a long queue is the backlog of the onset, which cannot drain in time.
func (w *window) excuse(beat time.Duration, settled bool) {
	switch {
	case beat < drainTime/2:
		w.excused, w.draining = 0, settled || w.queue() < longQueue
	case beat >= drainTime && w.draining:
		if w.draining = false; w.ahead < w.usualFlight(w.queue()) {
			lost := 1 - w.ahead/w.usualFlight(w.queue())
			w.excused = min(time.Duration(float64(w.queue())*lost*lost*3/2), longQueue)
		}
	}
}
