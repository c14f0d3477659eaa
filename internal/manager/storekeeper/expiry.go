package storekeeper

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
)

// expire has the shards delete the records that are due, while this manager leads.
func (k *Keeper) expire() {
	var walks sync.WaitGroup
	defer walks.Wait()
	running, starts := map[walk.Expiry]context.CancelFunc{}, walk.NewStarts()
	for !k.logIsCurrent() && sleep.For(k.ctx, lookEvery/10) {
		continue
	}
	for leading := k.ctx; sleep.For(leading, lookEvery); {
		wanted := k.expiries()
		if k.hasUnreadSeals() {
			wanted = nil
		}
		for e, stop := range running {
			if !wanted[e] {
				stop()
				delete(running, e)
			}
		}
		for e := range wanted {
			if running[e] == nil {
				ctx, stop := context.WithCancel(leading)
				running[e] = stop
				walks.Go(func() { k.runExpiry(ctx, e, starts) })
			}
		}
	}
}

// knownExpiries are those of one state of the managers. Working them out takes long beside many tables, and every page needs them.
type knownExpiries struct {
	mu    sync.Mutex
	state *rollout.State
	all   map[walk.Expiry]bool
}

// expiries returns none while restored managers may have forgotten that one was made longer.
// Each names the serving version, so the shards refuse it if they have seen a later one serve alone.
func (k *Keeper) expiries() map[walk.Expiry]bool {
	state := k.leader.Rollouts()
	if state.Restored || k.shards.Load() == nil {
		return nil
	}
	known := &k.knownExpiries
	known.mu.Lock()
	defer known.mu.Unlock()
	if known.state == state {
		return known.all
	}
	known.state, known.all = state, map[walk.Expiry]bool{}
	// A version that is starting may be cut to while a chore is on its way.
	ahead := withNextExpiries(state).Data
	ahead.Histories = ahead.PromisedHistories()
	for table, keepFor := range ahead.Expiries() {
		known.all[walk.Expiry{Table: table, KeepFor: keepFor, Version: state.Serving.Version}] = true
	}
	return known.all
}

// logIsCurrent reports whether some shard has answered, and none knows of a later deploy than the log does.
func (k *Keeper) logIsCurrent() bool {
	topology := k.latest()
	return topology != nil && slices.ContainsFunc(topology.Shards, kv.Inspection.Answered) && latestSealed(topology) <= k.leader.Rollouts().Last
}

// confirmedStore sends a chore only if its expiry is still in force. The chore's date was read before that,
// and no record that is due later is deleted. So however long this manager is paused, it applies no expiry beyond its end.
type confirmedStore struct {
	kv.Store
	keeper *Keeper
	expiry walk.Expiry
}

func (s confirmedStore) Tend(ctx context.Context, chore kv.Chore) (kv.Page, error) {
	if err := s.keeper.leader.Confirm(ctx); err != nil {
		return kv.Page{}, err
	}
	if !s.keeper.expiries()[s.expiry] {
		return kv.Page{}, errExpiryEnded
	}
	return s.Store.Tend(ctx, chore)
}

var errExpiryEnded = errors.New("the table's expiry has changed")

func (k *Keeper) runExpiry(ctx context.Context, e walk.Expiry, starts walk.Starts) {
	board, subject := k.leader.Notices, notice.Subject{Kind: "expiry_failing", Job: "expiry of " + e.Table}
	defer board.Clear(subject)
	e.Run(ctx, confirmedStore{k.client, k, e}, starts, func(err error) {
		if err == nil || errors.Is(err, errExpiryEnded) {
			board.Clear(subject)
		} else {
			board.Raise(subject, "old records stay in the table; "+err.Error())
		}
	})
}
