package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// keepPutting writes one record in transaction after transaction, until ctx ends.
func keepPutting(ctx context.Context, s kv.Store, key kv.Key, random *rand.Rand) {
	for ctx.Err() == nil {
		x := kv.NewTxn(0, random.Uint64()|1)
		if x.Begin(ctx, s, kv.Writer{}) != nil {
			continue
		}
		_, _, _, err := x.Swap(ctx, s, kv.Write{Key: key, Always: true, Value: []byte("put")})
		_ = x.Commit(ctx, s, kv.Decision{Keys: []kv.Key{key}, Discard: err != nil})
	}
}

// Transactions always queue for the record, so each that gets it would spoil the update's next try.
// An update takes two tries, and one more for each that loses between two locks, since that earns no turn.
func TestAnUpdateGetsItsTurnAmongTransactions(t *testing.T) { updateAmongTransactions(t, 0, 20, 4) }

// Its turns of 25, 50 and 100 ms lapse.
func TestASlowUpdateGetsItsTurnAmongTransactions(t *testing.T) {
	updateAmongTransactions(t, 150*time.Millisecond, 4, 4+3)
}

func updateAmongTransactions(t *testing.T, betweenTries time.Duration, updates, triesEach int) {
	bubble.Test(t, func(t *testing.T) {
		const rivals = 64
		w := newStore(t, 1, nearby)
		w.newGeneration()
		s, updater, key := w.txnClient("rivals"), w.txnClient("updater"), kv.Key{Space: "contended"}
		var crowd sync.WaitGroup
		defer crowd.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for rival := range uint64(rivals) {
			crowd.Go(func() { keepPutting(ctx, s, key, rand.New(rand.NewPCG(rival, 0))) })
		}
		time.Sleep(time.Second)
		tries := 0
		for wins := range updates {
			for known, won := (kv.Record{Revision: 1}), false; !won; tries++ {
				if tries == triesEach*updates {
					t.Fatalf("only %d updates have won in %d tries", wins, tries)
				}
				time.Sleep(betweenTries)
				var err error
				known, won, err = updater.Swap(ctx, kv.Write{Key: key, If: known.Revision, Value: []byte("updated"), Queue: true})
				must.Pass(t, err)
			}
		}
		t.Log(tries, "tries")
	})
}
