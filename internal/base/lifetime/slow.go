package lifetime

import (
	"sync"
	"time"
)

// SlowList acts on the work that is still on it after Delay. All of its work shares
// one timer, which work that ends sooner neither starts nor stops.
type SlowList struct {
	Delay time.Duration

	mu             sync.Mutex
	oldest, newest *SlowEntry
	timer          *time.Timer
	running        bool // the timer is, for no later than oldest is due
}

// SlowEntry is a place on a SlowList. It may be used again once it has been removed.
type SlowEntry struct {
	runner       Runner // nil unless it is on a list
	began        time.Time
	older, newer *SlowEntry
}

// Add has r run once Delay has passed since now, unless e is removed first. The list is locked while r runs.
func (l *SlowList) Add(e *SlowEntry, now time.Time, r Runner) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.runner, e.began, e.older = r, now, l.newest
	if l.newest != nil {
		l.newest.newer = e
	} else {
		l.oldest = e
	}
	l.newest = e
	switch {
	case l.running:
	case l.timer == nil:
		l.timer = time.AfterFunc(l.Delay, l.runDue)
	default:
		l.timer.Reset(l.Delay)
	}
	l.running = true
}

// Remove reports whether e was still waiting. If not, its Runner has returned, or it was never added.
func (l *SlowList) Remove(e *SlowEntry) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.runner == nil {
		return false
	}
	l.unlink(e)
	return true
}

func (l *SlowList) unlink(e *SlowEntry) {
	if e.older != nil {
		e.older.newer = e.newer
	} else {
		l.oldest = e.newer
	}
	if e.newer != nil {
		e.newer.older = e.older
	} else {
		l.newest = e.older
	}
	*e = SlowEntry{}
}

func (l *SlowList) runDue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.oldest != nil {
		if left := l.Delay - time.Since(l.oldest.began); left > 0 {
			l.timer.Reset(left)
			return
		}
		r := l.oldest.runner
		l.unlink(l.oldest)
		r.Run()
	}
	l.running = false
}

// Timeout is a Context whose deadline gets a timer only if its work turns out to be slow.
type Timeout struct {
	Context
	// OnSlow, if set, is run then too, as the list's Runner.
	OnSlow Runner

	list      *SlowList
	entry     SlowEntry
	postponed bool
}

// Start sets the deadline to d after now, which must be the present. It comes before
// any use but Cancel and Err, and Finish must follow.
func (t *Timeout) Start(list *SlowList, now time.Time, d time.Duration) {
	t.Until = now.Add(d)
	t.postponed = d >= 2*list.Delay && t.state.CompareAndSwap(unwatched, watched)
	if t.postponed || t.OnSlow != nil {
		t.list = list
		list.Add(&t.entry, now, (*slowTimeout)(t))
	}
}

// Finish cancels the context, after which OnSlow is not running and will not.
// It reports false if a timer, or whoever else has ended t, may still refer to it.
func (t *Timeout) Finish() (reusable bool) {
	if t.list != nil {
		t.list.Remove(&t.entry)
	}
	return t.end(cancelled)
}

type slowTimeout Timeout

func (t *slowTimeout) Run() {
	t.mu.Lock()
	if t.postponed && t.state.Load() == watched {
		t.startTimer(time.Until(t.Until))
	}
	t.mu.Unlock()
	if t.OnSlow != nil {
		t.OnSlow.Run()
	}
}
