package storekeeper

import (
	"context"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/walk"
)

// expire has the shards delete the records that are due, while this manager leads.
func (k *Keeper) expire() {
	var walks sync.WaitGroup
	defer walks.Wait()
	running := map[walk.Expiry]context.CancelFunc{}
	for leading := k.ctx; sleep.For(leading, lookEvery); {
		wanted := k.expiries()
		for e, stop := range running {
			if !slices.Contains(wanted, e) {
				stop()
				delete(running, e)
			}
		}
		for _, e := range wanted {
			if running[e] == nil {
				ctx, stop := context.WithCancel(leading)
				running[e] = stop
				walks.Go(func() { k.runExpiry(ctx, e) })
			}
		}
	}
}

// expiries returns none while restored managers may have forgotten that one was made longer.
// Each names the serving version, so the shards refuse it if they have seen a later one serve alone.
func (k *Keeper) expiries() (expiries []walk.Expiry) {
	state := k.leader.Rollouts()
	if state.Restored || k.shards.Load() == nil {
		return nil
	}
	for table, keepFor := range state.Data.Expiries() {
		expiries = append(expiries, walk.Expiry{Table: table, KeepFor: keepFor, Version: state.Serving.Version})
	}
	return expiries
}

func (k *Keeper) runExpiry(ctx context.Context, e walk.Expiry) {
	board, subject := k.leader.Notices, notice.Subject{Kind: "expiry_failing", Job: "expiry of " + e.Table}
	defer board.Clear(subject)
	e.Run(ctx, k.client, func(err error) {
		if err == nil {
			board.Clear(subject)
		} else {
			board.Raise(subject, "old records stay in the table; "+err.Error())
		}
	})
}
