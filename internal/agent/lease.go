package agent

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/outcome"
)

var errNoLease = outcome.Refused("this process has no lease")

// processLease is the process's right to work. Only the clock decides whether it
// is valid. The timer is there to cancel work that is waiting on something else.
type processLease struct {
	until atomic.Int64
	term  atomic.Pointer[leaseTerm]

	mu    sync.Mutex
	timer *time.Timer
}

// A leaseTerm is an unbroken time under lease.
type leaseTerm struct {
	// ctx is done when the term is over, and next is closed when another begins.
	ctx  *lifetime.Context
	next chan struct{}
	of   *processLease
}

func (l *processLease) newTerm() *leaseTerm {
	return &leaseTerm{ctx: new(lifetime.Context), next: make(chan struct{}), of: l}
}

// Lapsed implements kv.Lease.
func (t *leaseTerm) Lapsed() bool { return !t.of.valid() || t.ctx.Err() != nil }

func (l *processLease) init() {
	t := l.newTerm()
	t.ctx.Cancel()
	l.term.Store(t)
	l.timer = time.AfterFunc(time.Hour, l.expire)
	l.timer.Stop()
}

// Lease lets the agent work until the given instant.
func (a *Agent) Lease(until clock.Time) { a.lease.set(until) }

// ServeUntil stops background work at the given instant, until a later call allows it again. With 0 there is no such instant.
func (a *Agent) ServeUntil(until clock.Time) { a.serving.set(cmp.Or(until, math.MaxInt64)) }

func (l *processLease) set(until clock.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.check() // a renewal must not hide a lapse that a pause kept the timer from seeing
	if old := l.term.Load(); old.ctx.Err() != nil && clock.Now() < until {
		defer close(old.next)
		l.term.Store(l.newTerm())
	}
	l.until.Store(int64(until))
	l.check()
}

// interrupt begins a new term, so that the work under way fares as if the lease had lapsed.
func (l *processLease) interrupt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.term.Swap(l.newTerm())
	old.ctx.Cancel()
	l.check()
	close(old.next)
}

func (l *processLease) end() clock.Time { return clock.Time(l.until.Load()) }

func (l *processLease) valid() bool {
	if clock.Before(l.end()) {
		return true
	}
	l.expire()
	return false
}

func (l *processLease) expire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.check()
}

// check ends the term, or sets the timer for its end.
func (l *processLease) check() {
	if left := l.end().Sub(clock.Now()); left > 0 {
		l.timer.Reset(left)
		return
	}
	l.timer.Stop()
	l.term.Load().ctx.Cancel()
}

// await returns once there is a lease, or false if ctx ends first.
func (l *processLease) await(ctx context.Context) bool {
	for ctx.Err() == nil {
		t := l.term.Load()
		if l.valid() && t.ctx.Err() == nil {
			return true
		}
		select {
		case <-t.next:
		case <-ctx.Done():
		}
	}
	return false
}
