package overload

import (
	"time"

	"github.com/placewell/placewell/internal/clock"
)

const (
	// shortQueue is the time in queues, over the usual, at which the limit aims.
	shortQueue = 100 * time.Millisecond
	// period is how often the limit is set, from the requests that have ended.
	period = 50 * time.Millisecond
	// maxGrowth bounds what one request can say for a higher limit. So a route is
	// limited once a third of its requests are stuck, and not for one slow replica.
	maxGrowth = 1.5
	// spare is added to every limit. It is the least limit, and it draws routes and
	// gateways that share a bottleneck toward equal shares.
	spare = 4
	// calm is how long a limit outlasts the last sign of a queue. It is shorter than
	// maxPatience, so that a false alarm refuses nobody.
	calm = 2 * time.Second
)

// window is how many of a route's requests may be in flight. Its signal is the time
// that they spent in queues, never their latency, since some rightly take seconds.
type window struct {
	limit float64
	until clock.Time // there is no limit from then on
	ended tally

	// What the route is like without a limit: requests a second, the time that they
	// work or sleep, and the delay that is not a queue's, such as the network's.
	rate        float64
	work, usual time.Duration
}

// sample is what one request met.
type sample struct {
	ahead        int // in flight when it began
	queued, work time.Duration
}

// tally adds up the requests that have ended since start.
type tally struct {
	start         clock.Time
	count         int
	queued, work  time.Duration
	scale, wanted float64
}

// carrying is how many in flight keep up the usual rate, through a queue that long.
func (w *window) carrying(queue time.Duration) float64 {
	return w.rate * (w.work + w.usual + queue).Seconds()
}

// observe applies Little's law: at the same rate, the number in flight scales with
// the latency. It scales the number that the request met, not the present limit, so
// news that comes late or in waves is not acted on twice.
func (w *window) observe(now clock.Time, s sample, bearable time.Duration, shedding bool) {
	t := &w.ended
	if t.start == 0 {
		t.start, w.usual = now, min(s.queued, maxPatience/4)
	}
	// A slow route learns late, so it has more room to grow, and quick ones give way first.
	aim := (s.work+w.usual)*9/8 + bearable
	scale := min(float64(aim)/float64(max(s.work+s.queued, 1)), maxGrowth)
	t.count, t.queued, t.work = t.count+1, t.queued+s.queued, t.work+s.work
	t.scale, t.wanted = t.scale+scale, t.wanted+scale*float64(s.ahead)
	if now.Sub(t.start) >= period {
		w.adjust(now, shedding)
		*t = tally{start: now}
	}
}

func (w *window) adjust(now clock.Time, shedding bool) {
	t, limited := w.ended, now < w.until
	queued, work := t.queued/time.Duration(t.count), t.work/time.Duration(t.count)
	wanted, congested := t.wanted/float64(t.count)+spare, t.scale < float64(t.count)
	w.usual = min(w.usual, queued)
	switch {
	case congested:
		if w.limit = wanted; shedding && wanted < 4*spare {
			// With so few in flight the delay is not this route's doing. Bear just that much.
			w.usual = max(w.usual, queued-maxPatience/4)
		}
	case !limited:
		w.rate += (float64(t.count)/now.Sub(t.start).Seconds() - w.rate) / 32 // a stall is one period of many
		w.work, w.usual = work, min(w.usual+time.Millisecond/4, queued)
		return
	case queued < w.usual+shortQueue/2: // whatever held the route back has gone
		if w.limit = max(w.limit, wanted, w.carrying(shortQueue)); !shedding {
			w.until = min(w.until, now.Add(calm))
			return
		}
	default:
		w.limit = max(w.limit, wanted)
	}
	// Lifting the limit lets the whole line in, so a gap in the news must not do it.
	// Gaps are as long as the queue, or as the work of a slow route.
	if w.until = now.Add(calm + 2*queued); shedding {
		w.until = w.until.Add(2 * min(work, maxPatience))
	}
}
