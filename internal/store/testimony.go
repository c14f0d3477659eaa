package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

var errHearing = outcome.Refused("this server has just started, and waits to hear from clients whether the shard has lost writes")

// A hearing holds what clients have told a server of its shard's history; see kv.Testimony.
type hearing struct {
	// until, if set, is the time before which the server does not serve the rows that it started with.
	// It is no clock.Time, since a machine hears nobody while it is suspended.
	until atomic.Pointer[time.Time]

	mu sync.Mutex
	// unchecked has the commits against which no batch has been committed yet.
	unchecked kv.Testimony
}

func (h *hearing) open() bool {
	until := h.until.Load()
	return until != nil && time.Now().Before(*until)
}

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

// shortenHearing ends the wait and the doubt of a replica that finds its group serving, so that it can take the lead at once.
func (s *server) shortenHearing(ctx context.Context) {
	const askEvery = 50 * time.Millisecond
	h, group := &s.history, s.forwarder.group
	for pause := askEvery; group != nil && sleep.For(ctx, pause); {
		status := group.Status()
		era := embedded.EraOf(status)
		if pause = askEvery; !h.hearing.open() && h.doubts.settled.Load() == era {
			pause = shard.TickEvery
			// A candidate has its ballot's term before it has that era, so only a follower's term counts.
			if follows := status.Leader != "" && status.Leader != status.Address; follows {
				h.doubts.trustedTerm.Store(status.Term)
			}
		} else if d, err := s.forwarder.await(ctx, kv.Testimony{Commits: h.hearing.commits()}); err == nil && !d.Doubtful {
			h.hearing.until.Store(nil)
			h.doubts.settled.Store(era)
		}
	}
}
