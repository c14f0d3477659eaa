package overload

import (
	"container/list"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// maxRetries is the highest count of earlier attempts that is told from the others.
	maxRetries = 15
	// retryTurn makes every fifth admission a retry's. With none, callers who come straight back
	// after each answer would keep the whole capacity, and those who were once refused would starve.
	retryTurn = 5
)

// waiters holds the requests that wait in a line, in two orders: by arrival, and by their earlier attempts.
type waiters struct {
	all        list.List                 // of *Ticket, oldest first
	byRetries  [maxRetries + 1]list.List // likewise
	sinceRetry int                       // admissions
}

func (w *waiters) len() int { return w.all.Len() }

func (w *waiters) add(t *Ticket) {
	t.line.gate.waiting++
	t.waiter.place, t.waiter.retryPlace = w.all.PushBack(t), w.byRetries[t.waiter.retries].PushBack(t)
}

// remove ends a request's wait.
func (w *waiters) remove(t *Ticket) *waiter {
	t.line.gate.waiting--
	was := t.waiter
	w.all.Remove(was.place)
	w.byRetries[was.retries].Remove(was.retryPlace)
	t.waiter = nil
	return was
}

// take removes a request that is admitted.
func (w *waiters) take(t *Ticket) *waiter {
	w.sinceRetry++
	if t.waiter.retries > 0 {
		w.sinceRetry = 0
	}
	return w.remove(t)
}

// oldest must not be called with nobody waiting, and neither must nextWhileShedding.
func (w *waiters) oldest() *Ticket { return w.all.Front().Value.(*Ticket) }

// nextWhileShedding returns the newest first attempt, or in its turn the request that has been refused
// most often. Backlog says that it is next only because no new request waits.
func (w *waiters) nextWhileShedding(now clock.Time) (next *Ticket, backlog bool) {
	var first, retry *Ticket
	if e := w.byRetries[0].Back(); e != nil {
		first = e.Value.(*Ticket)
	}
	for n := maxRetries; n > 0 && retry == nil; n-- {
		if e := w.byRetries[n].Back(); e != nil {
			retry = e.Value.(*Ticket)
		}
	}
	switch {
	case retry != nil && w.sinceRetry >= retryTurn-1:
		return retry, false
	case first != nil && now.Sub(first.arrived) <= longWait:
		return first, false
	case retry != nil:
		return retry, true
	}
	return first, true
}
