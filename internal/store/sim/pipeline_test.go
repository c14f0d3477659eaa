package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// unseen is the output of an update whose outcome is unknown.
const unseen = -1

// A dial is a number that each update turns on by its input, and returns. Its values
// recur all the time, so a write often meets the one that it was made from long before.
const dialPositions = 7

var dial = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, output any) (bool, any) {
		next := (state.(int) + input.(int)) % dialPositions
		return output == unseen || output == next, next
	},
}

type dialHistory struct {
	clock      atomic.Int64
	mu         sync.Mutex
	operations []porcupine.Operation
}

func (h *dialHistory) turn(ctx context.Context, key string, by int) {
	op := porcupine.Operation{Input: by, Call: h.clock.Add(1)}
	got, err := counters.Update(ctx, key, func(n *int, _ bool) error { *n = (*n + by) % dialPositions; return nil })
	if op.Output, op.Return = got, h.clock.Add(1); errors.Is(err, outcome.ErrRefused) {
		return
	} else if err != nil {
		op.Output, op.Return = unseen, math.MaxInt64
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.operations = append(h.operations, op)
}

// One machine keeps a key's pipeline full and a second interrupts it, while the
// shard's servers crash or are cut off, and the key may move to a new shard.
func TestPipelinedUpdatesAreLinearizable(t *testing.T) {
	for seed := range uint64(max(*seeds/4, 1)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			var h dialHistory
			bubble.Test(t, func(t *testing.T) { h.run(newStore(t, seed, 2*time.Millisecond)) })
			if result := porcupine.CheckOperationsTimeout(dial, h.operations, time.Minute); result != porcupine.Ok || len(h.operations) < 500 {
				t.Errorf("the check of %d updates gave %s", len(h.operations), result)
			}
		})
	}
}

func (h *dialHistory) run(w *world) {
	key := fmt.Sprint(w.random.Uint64())
	running, stop := context.WithCancel(w.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for _, load := range []struct {
		clients int
		pause   time.Duration
	}{{4, 20 * time.Millisecond}, {1, time.Second}} {
		ctx := w.startProcess(new(atomic.Int64))
		for range load.clients {
			random := rand.New(rand.NewPCG(w.random.Uint64(), 0))
			clients.Go(func() {
				for sleep.For(running, time.Duration(random.Int64N(int64(load.pause)))) {
					h.turn(ctx, key, random.IntN(dialPositions))
				}
			})
		}
	}
	// Each server has each fault, so that the leader has both.
	w.awaitTrusted(w.shards[0])
	for _, s := range w.shards[0] {
		w.wait(time.Second)
		s.crash()
		w.start(s)
		w.awaitTrusted(w.shards[0])
		w.cutOff(s.address)
	}
	finish := w.beginAddShard()
	w.wait(time.Second)
	w.restart(w.shards[0])
	finish()
	w.serve()
}
