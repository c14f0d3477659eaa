package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

var errHearing = outcome.Refused("this server has just started, and waits to hear from clients whether the shard has lost writes")

// A hearing holds what clients have told a server of its shard's history; see kv.Testimony.
type hearing struct {
	// until is the clock.Time before which the server does not serve the rows that it started with.
	until atomic.Int64

	mu sync.Mutex
	// unchecked has the commits against which no batch has been committed yet.
	unchecked kv.Testimony
}

func (h *hearing) open() bool { return int64(clock.Now()) < h.until.Load() }

func (h *hearing) take(told kv.Testimony) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, commit := range told.Commits {
		h.unchecked.Add(commit)
	}
}

func (h *hearing) commits() []kv.Mark {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.unchecked.Without().Commits
}

func (h *hearing) forget(checked []kv.Mark) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unchecked = h.unchecked.Without(checked...)
}

// shortenHearing ends the wait of a replica that finds its group serving, so that it can take the lead at once.
func (s *server) shortenHearing(ctx context.Context) {
	const askEvery = 50 * time.Millisecond
	for h := &s.history.hearing; h.open() && sleep.For(ctx, askEvery); {
		if _, err := s.forwarder.await(ctx, kv.Testimony{Commits: h.commits()}); err == nil {
			h.until.Store(0)
		}
	}
}
