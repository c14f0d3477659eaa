// Package lifetime is cancellation for work that comes and goes by the thousand
// each second. A [Context] is part of its work's own struct, and follows others
// through [Link]s that are too, so it allocates at most a timer and a channel.
// Package context would make several objects and a map for each generation.
package lifetime

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// The states of a Context, in the order in which it passes through them.
const (
	unwatched = iota // its deadline, if any, has no timer
	watched
	cancelled
	expired
)

var reasons = [...]error{cancelled: context.Canceled, expired: context.DeadlineExceeded}

// Context is a context.Context without values. The zero one lasts until Cancel.
// It must not be copied.
type Context struct {
	// Until is its deadline, if it has one. It is set before any other use.
	Until time.Time

	state atomic.Int32
	// awaited is set once done is, which then never changes.
	awaited atomic.Bool

	mu    sync.Mutex
	done  chan struct{}
	timer *time.Timer
	links *Link // the newest; nil once it has ended
}

// Link makes one Context, or one function, follow another. It is used once.
type Link struct {
	parent       *Context
	child        *Context
	runner       Runner
	older, newer *Link // guarded by parent.mu, until the parent ends
	attached     bool
	// stop is set in place of all these if the parent is no Holder.
	stop func() bool
}

// A Runner is a function that is part of another struct, and so needs no allocation.
// Run must not block.
type Runner interface{ Run() }

type runnerFunc func()

func (f runnerFunc) Run() { f() }

// A Holder is a context that ends exactly when its Context does.
type Holder interface{ Lifetime() *Context }

// Lifetime implements Holder, also for a type that embeds c.
func (c *Context) Lifetime() *Context { return c }

// Deadline implements context.Context.
func (c *Context) Deadline() (time.Time, bool) { return c.Until, !c.Until.IsZero() }

// Value implements context.Context.
func (c *Context) Value(any) any { return nil }

// Done implements context.Context.
func (c *Context) Done() <-chan struct{} {
	if c.awaited.Load() {
		return c.done
	}
	c.watch()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done == nil {
		if c.done = make(chan struct{}); c.state.Load() > watched {
			close(c.done)
		}
		c.awaited.Store(true)
	}
	return c.done
}

// Err implements context.Context. Once anything follows c, it reads no clock.
func (c *Context) Err() error {
	state := c.state.Load()
	if state == watched {
		return nil
	}
	if state == unwatched {
		if c.Until.IsZero() || time.Until(c.Until) > 0 {
			return nil
		}
		c.end(expired)
	}
	c.mu.Lock() // so that no error is seen before done is closed
	defer c.mu.Unlock()
	return reasons[c.state.Load()]
}

// Cancel ends c, and all that follows it, before it returns.
func (c *Context) Cancel() { c.end(cancelled) }

// EndAs is Cancel for the reason of another context, which has ended.
func (c *Context) EndAs(other context.Context) {
	if errors.Is(other.Err(), context.DeadlineExceeded) {
		c.end(expired)
	} else {
		c.end(cancelled)
	}
}

// Lasts is a part of Err that is inlined. If it reports true, Err is nil.
func (c *Context) Lasts() bool { return c.state.Load() == watched }

// Follow makes c end when parent does, and for the same reason, until l is broken.
func (c *Context) Follow(parent context.Context, l *Link) {
	c.watch()
	if h, ok := parent.(Holder); ok {
		l.child = c
		h.Lifetime().attach(l)
	} else if parent.Err() != nil {
		c.EndAs(parent)
	} else {
		l.stop = context.AfterFunc(parent, func() { c.EndAs(parent) })
	}
}

// OnEnd has r run when parent ends, unless l is broken first.
func (l *Link) OnEnd(parent context.Context, r Runner) {
	if h, ok := parent.(Holder); ok {
		l.runner = r
		h.Lifetime().attach(l)
	} else {
		l.stop = context.AfterFunc(parent, r.Run)
	}
}

// AfterFunc lets package context attach children without a goroutine for each.
// Unless c has already ended, run is called by whoever ends it, and must not block.
func (c *Context) AfterFunc(run func()) (stop func() bool) {
	l := &Link{runner: runnerFunc(run)}
	c.attach(l)
	return l.Break
}

// Break reports whether it parted the link before its parent ended.
func (l *Link) Break() bool {
	c := l.parent
	if c == nil {
		return l.stop != nil && l.stop()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !l.attached || c.state.Load() > watched {
		return false
	}
	if l.older != nil {
		l.older.newer = l.newer
	}
	if l.newer != nil {
		l.newer.older = l.older
	} else {
		c.links = l.older
	}
	l.attached, l.older, l.newer = false, nil, nil
	return true
}

func (c *Context) attach(l *Link) {
	c.watch()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state := c.state.Load(); {
	case state == watched:
		if l.parent, l.attached, l.older = c, true, c.links; c.links != nil {
			c.links.newer = l
		}
		c.links = l
	case l.child != nil:
		l.child.end(state)
	default:
		go l.runner.Run() // package context holds the child's lock
	}
}

// watch gives the deadline its timer.
func (c *Context) watch() {
	if c.state.Load() != unwatched {
		return
	}
	var left time.Duration
	if !c.Until.IsZero() {
		if left = time.Until(c.Until); left <= 0 {
			c.end(expired)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.CompareAndSwap(unwatched, watched) && left > 0 {
		c.startTimer(left)
	}
}

func (c *Context) startTimer(left time.Duration) {
	c.timer = time.AfterFunc(left, func() { c.end(expired) })
}

// end reports whether this call ended c, and did so before any timer of its own fired.
func (c *Context) end(reason int32) (first bool) {
	c.mu.Lock()
	if c.state.Load() > watched {
		c.mu.Unlock()
		return false
	}
	c.state.Store(reason)
	if c.done != nil {
		close(c.done)
	}
	first = c.timer == nil || c.timer.Stop()
	l := c.links
	c.links = nil
	c.mu.Unlock()
	for l != nil {
		older := l.older
		l.older, l.newer = nil, nil // a follower that lives on must not keep the others
		if l.child != nil {
			l.child.end(reason)
		} else {
			l.runner.Run()
		}
		l = older
	}
	return first
}
