package overload

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// The shared limit aims for the mean queue that keeps queuedConnections busy for each core, from leastSharedQueue to mostSharedQueue.
	// A longer one lets requests share packets, but empties the clients' pools.
	queuedConnections, leastSharedQueue, mostSharedQueue = 25, 8 * time.Millisecond, 40 * time.Millisecond
	// It is set once in each sharedSpan, and a request counts for one or two of those. The rest is its own sleep, or a hang.
	sharedSpan = 100 * time.Millisecond
	// Each core may always have leastShared in flight. In a hurry sharedRoom more may wait, since a wait of 40 ms costs an acknowledgement.
	leastShared, sharedRoom = 4, 8
	// In a surge, each may have surgeFlight beyond four times the usual before the limit applies.
	surgeFlight = 32
)

// shared is one limit for all the lines of a gateway that sheds on saturated cores.
//
// A request that stays on its machine never meets the queue of packets, but takes the CPU from it. Under one limit, those that
// do meet it keep the others out for as long as they wait. That slows all work within milliseconds, which no line's own news could.
type shared struct {
	until  clock.Time
	limit  float64
	flight flight

	// These are since setAt: the most in flight, the arrivals, and the ends with their total queue.
	setAt            clock.Time
	most, came, ends int
	queued           time.Duration
}

func (s *shared) lasts(now clock.Time) bool { return now < s.until }

func (s *shared) inFlight(now clock.Time) int { return s.flight.count(now, sharedSpan) }

// swollen reports whether far more are in flight than usually are, or would be but for the limit.
func (s *shared) swollen(now clock.Time, cores int) bool {
	return s.lasts(now) || float64(s.inFlight(now)) > 4*s.limit+float64(surgeFlight*cores)
}

func (s *shared) start(now clock.Time) clock.Time {
	s.most = max(s.most, s.inFlight(now)+1)
	return s.flight.start(now)
}

// observe follows what is usually in flight, and while the limit lasts, what keeps the queue at its aim.
func (s *shared) observe(now clock.Time, queue time.Duration, cores int, saturated bool) {
	s.ends++
	if s.queued += min(queue, shortQueue); now.Sub(s.setAt) < sharedSpan {
		return
	}
	aim := min(max(now.Sub(s.setAt)*time.Duration(queuedConnections*cores)/time.Duration(s.came+1), leastSharedQueue), mostSharedQueue)
	switch mean := s.queued / time.Duration(s.ends); {
	case !s.lasts(now):
		s.limit += (float64(s.most)/2 - s.limit) / usualSpans
	case !saturated:
		s.limit = min(s.limit*3/2, 2*float64(s.most))
	case mean < aim: // It slows as it nears the aim, since the queue then grows steeply.
		s.limit = min(s.limit*(1+float64(aim-mean)/float64(8*aim)), 2*float64(s.most))
	default:
		s.limit *= 7.0 / 8
	}
	s.limit = max(s.limit, float64(leastShared*cores))
	s.setAt, s.most, s.came, s.ends, s.queued = now, 0, 0, 0, 0
}

// hasRoom applies the shared limit. While the machine is behind, no priority may exceed it.
func (g *Gate) hasRoom(now clock.Time, p Priority, r rank) bool {
	part := classes[p+1].part
	switch {
	case g.holdsWork(now) && p < Critical:
		return false
	case g.behind(now):
		part = 1
	case !g.shared.lasts(now):
		return true
	}
	if r == modest || r == unlike {
		part *= 1.5
	}
	return float64(g.shared.inFlight(now)) < part*max(g.shared.limit, float64(leastShared*g.cores()))
}

// passOn gives free places under the shared limit to the lines by their priority, and then by their longest wait.
func (g *Gate) passOn(now clock.Time) {
	slices.SortFunc(g.lines, func(a, b *line) int {
		return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(b.waited(now), a.waited(now)))
	})
	for _, l := range g.lines {
		if l.waiters > 0 && g.hasRoom(now, l.priority, modest) {
			l.advance(now)
		}
	}
}

// waitersFrom counts the requests of at least that priority that wait for their turn.
func (g *Gate) waitersFrom(p Priority) (n int) {
	for _, l := range g.lines {
		for r := range probed {
			if l.priorityOf(r) >= p {
				n += l.waiting[r].Len()
			}
		}
	}
	return n
}
