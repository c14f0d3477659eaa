package job

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// flaky is one replica's way to the store. It is cut off at times, and loses replies.
type flaky struct {
	kv.Store
	cutOff atomic.Bool
	mu     sync.Mutex // guards random
	random *rand.Rand
}

func (f *flaky) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if f.cutOff.Load() {
		return kv.Record{}, false, outcome.ErrRefused
	}
	r, won, err := f.Store.Swap(ctx, w)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.random.IntN(5) == 0 {
		return kv.Record{}, false, outcome.ErrUnknown
	}
	return r, won, err
}

func TestOneReplicaRunsTheJobThroughFaults(t *testing.T) {
	for seed := range uint64(50) {
		bubble.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			store := memory.New()
			var running, starts atomic.Int32
			work := func(ctx context.Context, _ uint64) error {
				if starts.Add(1); running.Add(1) > 1 {
					t.Errorf("seed %d: the job runs twice", seed)
				}
				<-ctx.Done()
				running.Add(-1)
				return nil
			}
			var replicas sync.WaitGroup
			var links []*flaky
			for i := range uint64(3) {
				link := &flaky{Store: store, random: rand.New(rand.NewPCG(seed, i))}
				links = append(links, link)
				replicas.Go(func() {
					for ctx.Err() == nil {
						_ = Run(ctx, link, 1, "job", work) // it only ever ends by losing its claim
					}
				})
			}
			for round := range 9 {
				links[round%3].cutOff.Store(true)
				time.Sleep(3 * term)
				links[round%3].cutOff.Store(false)
			}
			if starts.Load() < 3 {
				t.Errorf("seed %d: the job was taken over %d times", seed, starts.Load())
			}
			stop()
			replicas.Wait()
		})
	}
}
