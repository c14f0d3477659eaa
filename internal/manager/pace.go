package manager

import (
	"context"
	"sync"
	"time"
)

// A bell wakes every job that waits for a change. Rings that come while a job is
// busy count as one. The zero value is ready.
type bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// next returns a channel that the next ring closes.
func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}

// The rest after a pass over the fleet. Resting in proportion to the work bounds
// a job's share of a core however large the fleet is and however fast it changes.
const (
	leastRest   = 10 * time.Millisecond
	mostRest    = 500 * time.Millisecond
	restPerWork = 4
)

// repeat runs pass after each ring, and after the time that it returns, until ctx ends.
func (b *bell) repeat(ctx context.Context, pass func() time.Duration) {
	for ctx.Err() == nil {
		changed, began := b.next(), time.Now()
		idle := pass()
		rest := min(max(restPerWork*time.Since(began), leastRest), mostRest, idle)
		pause(ctx, rest, nil)
		pause(ctx, idle-rest, changed)
	}
}

// pause waits for d or for early, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-early:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
