package walk

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// An Expiry is a table's: the version that serves keeps its records for so long after their last write.
type Expiry struct {
	Table   string
	KeepFor time.Duration
	Version uint64
}

// Pass deletes every record that was due when the pass began, and then the index entries that are as old and have no record.
func (e Expiry) Pass(ctx context.Context, store kv.Store) error {
	if err := e.pass(ctx, store, e.Table); err != nil {
		return err
	}
	return e.pass(ctx, store, kv.IndexSpace(e.Table))
}

func (e Expiry) pass(ctx context.Context, store kv.Store, space string) error {
	task := Task{Name: "expiry", Space: space, Round: uint64(e.KeepFor), Version: e.Version}
	return Resume(ctx, store, task, func(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
		page, err := store.Tend(ctx, kv.Chore{Version: e.Version, KeepFor: e.KeepFor, Now: kv.InstantOf(time.Now()), Page: kv.Page{Next: from}})
		if err == nil && kv.IsIndex(space) {
			err = Prune(ctx, store, e.Version, page, func([]byte, kv.Key) bool { return true })
		}
		return page.Next, false, err
	})
}

// A pass begins startEvery after the last one of any table has ended, or has run for longPass. So the passes over
// small tables come one at a time, however many those are, and no large table holds up another.
const startEvery, longPass = 20 * time.Millisecond, 250 * time.Millisecond

// Starts are the turns in which the passes of several tables begin.
type Starts chan struct{}

// NewStarts returns those of one store.
func NewStarts() Starts { return make(Starts, 1) }

func (s Starts) inTurn(ctx context.Context, pass func() error) error {
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	next := time.AfterFunc(longPass, func() { <-s })
	defer func() {
		if next.Stop() {
			next.Reset(startEvery)
		}
	}()
	return pass()
}

// Run makes passes until ctx ends, and reports how each one went.
func (e Expiry) Run(ctx context.Context, store kv.Store, starts Starts, report func(error)) {
	for rest := time.Second; sleep.For(ctx, rest); {
		err := starts.inTurn(ctx, func() error { return e.Pass(ctx, store) })
		rest = min(max(e.KeepFor/100, time.Second), 6*time.Hour)
		if err != nil {
			rest = min(rest, kv.RetryTimeout)
		}
		if ctx.Err() == nil {
			report(err)
		}
	}
}

// StartExpiries runs the expiry of each table in a store that has no managers, until it is stopped.
func StartExpiries(store kv.Store, keepFor map[string]time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	starts := NewStarts()
	for table, d := range keepFor {
		running.Go(func() { Expiry{Table: table, KeepFor: d}.Run(ctx, store, starts, func(error) {}) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}
