// Package sleep has the ways in which a goroutine waits for time or for a change,
// and is woken. None of them carries a value: a sleeper that wakes looks again.
package sleep

import (
	"context"
	"sync"
	"time"
)

// For waits for d, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool { return AtMost(ctx, d, nil) }

// AtMost is For, cut short when early can be received from.
func AtMost(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-early:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// awakeStep is the most that one pause of this process counts for in Awake.
const awakeStep = 250 * time.Millisecond

// Awake is For, without the time in which this process is paused. It suits a limit on
// work that is paused with the process, and would otherwise be overdue as both go on.
func Awake(ctx context.Context, d time.Duration) bool {
	for d > 0 && For(ctx, min(d, awakeStep)) {
		d -= awakeStep
	}
	return ctx.Err() == nil
}

// AfterAwake returns a channel that is closed once Awake has waited for d. It stays open if ctx ends first.
func AfterAwake(ctx context.Context, d time.Duration) <-chan struct{} {
	over := make(chan struct{})
	go func() {
		if Awake(ctx, d) {
			close(over)
		}
	}()
	return over
}

// Wake leaves a token for the one sleeper on a channel that has room for one. It
// never blocks: wakes that come while the sleeper is busy count as one.
func Wake(sleeper chan<- struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}

// A Bell wakes any number of sleepers. The zero value is ready.
type Bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// Next returns a channel that the next Ring closes. To miss no change, call it
// before looking at what may change.
func (b *Bell) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

// Ring wakes everyone who has called Next since the last Ring.
func (b *Bell) Ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}

// A Mutex may be held across the network. Waiting for a channel, unlike waiting
// for a sync.Mutex, lets the time of a simulation pass.
type Mutex chan struct{}

// NewMutex returns one that is unlocked.
func NewMutex() Mutex { return make(Mutex, 1) }

// Lock implements sync.Locker.
func (m Mutex) Lock() { m <- struct{}{} }

// Unlock implements sync.Locker.
func (m Mutex) Unlock() { <-m }
