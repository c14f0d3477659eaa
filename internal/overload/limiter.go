// Package overload keeps a gateway from starting more requests than the cluster
// can carry. It is pure: it is handed the time.
//
// While a route's requests meet queues inside the cluster, only so many may be in
// flight (window.go). The rest wait at the gateway, where nothing of them has run.
// They would have waited as long inside, so a false alarm costs nothing, and the
// limit can act at once. Only a request that has waited out its patience is refused,
// which also slows the clients that retry.
package overload

import (
	"container/list"
	"time"

	"github.com/placewell/placewell/internal/clock"
)

// maxPatience outlasts a stall of two seconds, or the election of a store's leader.
const maxPatience = 3 * time.Second

// Patience is how long a request may wait, on a route with the given timeout.
func Patience(timeout time.Duration) time.Duration { return min(timeout, maxPatience) }

// Limiter guards one route. The zero value is ready, and limits nothing.
//
// The oldest waiter goes first, which keeps the longest wait short, so a backlog
// that can be cleared is cleared without a refusal. Once one cannot, the limiter is
// shedding until nobody waits. Then the newest goes first, so that those who are
// served are served promptly, as is everyone who comes after the load has fallen.
type Limiter struct {
	window   window
	inFlight int
	waiting  list.List // of *Ticket, oldest first; empty unless the window is full
	shedding bool
	left     int // clients that have left, since nobody last waited
}

// Ticket is one request's place in a Limiter.
type Ticket struct {
	since    clock.Time // when it began to wait, and then when it was admitted
	ahead    int        // in flight when it was admitted, itself included; 0 unless it is in flight
	place    *list.Element
	admitted func()
}

// InFlight reports whether the request has been admitted, and has not left.
func (t *Ticket) InFlight() bool { return t.ahead > 0 }

// Enter reports whether a request may start now. If not, it may Wait.
func (l *Limiter) Enter(now clock.Time, t *Ticket) bool {
	if l.admitWaiters(now); !l.open(now) {
		return false
	}
	l.admit(now, t)
	return true
}

// Wait puts in line a request that could not Enter. A later call of any method
// may admit it, and then calls admitted.
func (l *Limiter) Wait(now clock.Time, t *Ticket, admitted func()) {
	t.since, t.admitted, t.place = now, admitted, l.waiting.PushBack(t)
}

// Expire ends the wait of a request that may wait no longer. It is either in flight
// after all, or must be refused.
func (l *Limiter) Expire(now clock.Time, t *Ticket) {
	if l.admitWaiters(now); t.place != nil {
		l.shedding = true
		l.remove(t)
	}
}

// Observe learns from a request in flight, whose work has ended after it spent
// queued in queues. Timeout is its route's.
func (l *Limiter) Observe(now clock.Time, t *Ticket, queued, timeout time.Duration) {
	s := sample{ahead: t.ahead, queued: queued, work: max(now.Sub(t.since)-queued, 0)}
	l.window.observe(now, s, min(shortQueue, timeout/4)+l.leeway(now), l.shedding)
}

// Abandoned counts a request whose client has left. Impatient clients never let a
// wait expire, but they leave in numbers.
func (l *Limiter) Abandoned() {
	if waiting := l.waiting.Len(); waiting > 0 {
		l.left++
		l.shedding = l.shedding || l.left > spare+waiting/4
	}
}

// Leave gives up whatever place a request has, in flight or in line.
func (l *Limiter) Leave(now clock.Time, t *Ticket) {
	switch {
	case t.InFlight():
		t.ahead = 0
		l.inFlight--
	case t.place != nil:
		l.remove(t)
	}
	l.admitWaiters(now)
}

// leeway is how much delay is borne beyond a short queue. Some delays are not cured
// by admitting less: a slow disk, a busy neighbour. So it grows with the wait, until
// that has proved useless, and it comes back if the route is starved.
func (l *Limiter) leeway(now clock.Time) time.Duration {
	oldest := l.waiting.Front()
	if oldest == nil || l.shedding && l.window.limit > l.window.carrying(shortQueue)/2 {
		return 0
	}
	return min(now.Sub(oldest.Value.(*Ticket).since), maxPatience) / 4
}

func (l *Limiter) open(now clock.Time) bool {
	w, inFlight := &l.window, float64(l.inFlight)
	// The limit grows back only step by step, so until there is a reason to shed,
	// the usual rate is kept up whatever it says.
	return now >= w.until || inFlight < w.limit || !l.shedding && inFlight < w.carrying(shortQueue+l.leeway(now))
}

func (l *Limiter) admit(now clock.Time, t *Ticket) {
	l.inFlight++
	t.since, t.ahead = now, l.inFlight
}

func (l *Limiter) admitWaiters(now clock.Time) {
	for l.waiting.Len() > 0 && l.open(now) {
		next := l.waiting.Front()
		if l.shedding {
			next = l.waiting.Back()
		}
		t := next.Value.(*Ticket)
		l.remove(t)
		l.admit(now, t)
		t.admitted()
	}
}

func (l *Limiter) remove(t *Ticket) {
	l.waiting.Remove(t.place)
	if t.place = nil; l.waiting.Len() == 0 {
		l.shedding, l.left = false, 0
	}
}
