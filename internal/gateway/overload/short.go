package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// short reports whether the line holds no more than it will soon start.
func (l *line) short(now clock.Time, r rank) bool {
	return l.gate.hurry.lasts(now) && (l.shedsRank(now, r) || l.shut)
}

// slack multiplies the length and the wait of a short line. While a greedy caller is the cause, the others have time to outlast its first requests.
func (l *line) slack(now clock.Time, r rank) int {
	if r != greedy && now < l.greedyUntil {
		return 6
	}
	return 1
}

// sharesRoom reports whether a short line has room only as far as all lines together do. Each route is then served in proportion to its demand.
func (l *line) sharesRoom(now clock.Time, r rank) bool {
	return l.gate.shared.lasts(now) && (l.priority < Critical || r == greedy) && l.slack(now, r) == 1
}

func (l *line) full(now clock.Time, r rank) bool {
	return l.waiting[r].Len() >= l.room(now, r) ||
		l.sharesRoom(now, r) && l.gate.waitersFrom(l.priorityOf(r)) >= sharedRoom*l.gate.cores()
}

func (l *line) room(now clock.Time, r rank) int {
	if l.shut || l.sharesRoom(now, r) && l.gate.holdsWork(now) {
		return 0
	}
	return l.slack(now, r) * (noiseCount + int(min(l.limit(now, r), l.inFlight(now))))
}

// overstays reports whether the oldest waiter of a short line must go.
func (l *line) overstays(now clock.Time, t *Ticket) bool {
	return t.rank != probed && l.short(now, t.rank) &&
		(now.Sub(t.arrived) > time.Duration(l.slack(now, t.rank))*shortQueue || l.waiting[t.rank].Len() > 2*l.room(now, t.rank))
}

// causesStorm reports whether the line's own waiters keep the clients dialling, so that it must shed although it is critical.
func (l *line) causesStorm(now clock.Time) bool {
	g := l.gate
	return g.hurry.lasts(now) && g.behind(now) && time.Duration(l.waiters)*g.dials.interval(g.cores()) > 2*stormTime
}
