package store_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/state/statetest"
)

var counters = statetest.NewTable[int]("counters")

// counter models increments that return the new count, or nil if their outcome is unknown.
var counter = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(n, _, output any) (bool, any) { return output == nil || output == n.(int)+1, n.(int) + 1 },
}

// startUpdates has several callers of one process increment a key, so that their
// writes are pipelined, and a second process interrupt them now and then.
func (tr *traffic) startUpdates(running context.Context, workers *sync.WaitGroup, newClient func() kv.Store) {
	start := time.Now()
	for callers, pause := range map[int]time.Duration{3: 5 * time.Millisecond, 1: 200 * time.Millisecond} {
		session := table.NewSession(table.Config{Store: newClient(), Tables: []table.Any{counters}})
		tr.t.Cleanup(session.Close)
		ctx := context.WithValue(context.Background(), table.SessionKey{}, session)
		for range callers {
			workers.Go(func() {
				for ; running.Err() == nil; time.Sleep(rand.N(pause)) {
					called := time.Since(start)
					n, err := counters.Update(ctx, "hot", func(n *int, _ bool) error { *n++; return nil })
					op := porcupine.Operation{Output: n, Call: int64(called), Return: int64(time.Since(start))}
					if err != nil {
						op.Output, op.Return = nil, math.MaxInt64
					}
					if !errors.Is(err, outcome.ErrRefused) {
						tr.mu.Lock()
						tr.updates = append(tr.updates, op)
						tr.mu.Unlock()
					}
					if !tr.tolerates(err) {
						tr.t.Error(err)
						return
					}
				}
			})
		}
	}
}

func (tr *traffic) verifyUpdates() {
	tr.t.Helper()
	if result := porcupine.CheckOperationsTimeout(counter, tr.updates, time.Minute); result != porcupine.Ok || len(tr.updates) == 0 {
		tr.t.Errorf("the check of %d updates gave %s", len(tr.updates), result)
	}
}
