package main

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/kv"
)

const counters = 1000

func counter(n int) kv.Key { return kv.Key{Space: kv.CounterPrefix + "load", Name: strconv.Itoa(n)} }

func (l *load) fillCounters(ctx context.Context) error {
	var all errgroup.Group
	for n := range counters {
		all.Go(func() error { return kv.Txn{}.Give(ctx, l.stores[0], kv.Writer{}, counter(n), 1<<50) })
	}
	return all.Wait()
}

// transact runs a keyed request as one transaction. In a booking, the nth counter is taken from about 1/n as often as the first.
func (l *load) transact(ctx context.Context, s kv.Store) error {
	claim := l.newClaim()
	t := kv.NewTxn(claim.Key.Slot(), rand.Uint64()|1)
	r, _, err := t.BeginWith(ctx, s, claim)
	if err != nil {
		return err
	}
	keys := []kv.Key{counter(0)}
	if l.workload == "booking" {
		first := int(math.Pow(counters-2, rand.Float64())) - 1
		keys = []kv.Key{counter(first), counter(first + 1), counter(first + 2), fresh()}
	}
	var all errgroup.Group
	for _, key := range keys {
		all.Go(func() (err error) {
			if key.IsCounter() {
				_, _, err = t.Take(ctx, s, kv.Writer{}, key, 1)
			} else {
				_, _, _, err = t.Swap(ctx, s, kv.Write{Key: key, Value: noise(l.size)})
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	claim.If, claim.Value = r.Revision, noise(l.size)
	return t.Commit(ctx, s, kv.Decision{Keys: keys, Writes: []kv.Write{claim}})
}
