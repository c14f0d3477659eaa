package walk

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

type sharded struct {
	kv.Store
	shards int
}

func (s sharded) Map() *kv.Map { return kv.Unlisted(s.shards) }

// visits counts the steps over each slot. A step covers 64 slots in a second.
type visits struct {
	sync.Mutex
	count map[int]int
	bad   int
}

func (v *visits) step(ctx context.Context, from kv.Listing, end int) (kv.Listing, bool, error) {
	if !sleep.For(ctx, time.Second) {
		return from, false, ctx.Err()
	}
	v.Lock()
	defer v.Unlock()
	for slot := from.Slot; slot < min(from.Slot+64, end); slot++ {
		v.count[slot]++
	}
	return kv.Listing{Slot: from.Slot + 64}, kv.Span{From: from.Slot, To: from.Slot + 64}.Has(v.bad), nil
}

func timed(t *testing.T, store kv.Store, round uint64, v *visits) time.Duration {
	began := time.Now()
	must.Pass(t, Resume(t.Context(), store, Task{Space: "s", Round: round}, v.step))
	return time.Since(began)
}

func TestAWalkResumesOnlyInItsOwnRound(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		store := memory.New()
		whole := timed(t, store, 1, &visits{count: map[int]int{}, bad: -1})
		for round, want := range map[uint64]time.Duration{1: whole / 2, 2: whole} {
			v := &visits{count: map[int]int{}, bad: -1}
			ctx, cancel := context.WithTimeout(t.Context(), whole/2)
			err := Resume(ctx, store, Task{Space: "s", Round: 1}, v.step)
			if cancel(); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("half a walk gave %v", err)
			}
			if took := timed(t, store, round, v); took < want || took > want+2*saveEvery || len(v.count) != kv.Slots {
				t.Errorf("round %d took %v and not %v, and %d slots were covered", round, took, want, len(v.count))
			}
		}
	})
}

func TestAWalkComesBackToWhatItLeftUnfinished(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		store, v := memory.New(), &visits{count: map[int]int{}, bad: 1000}
		for range 3 {
			timed(t, store, 1, v)
		}
		if v.count[v.bad] != 3 || v.count[0] != 1 || v.count[2000] != 1 {
			t.Errorf("the bad slot had %d visits, and two others %d and %d", v.count[v.bad], v.count[0], v.count[2000])
		}
	})
}

func TestAWalkGrowsWithTheShards(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		v := &visits{count: map[int]int{}, bad: -1}
		if one, eight := timed(t, sharded{memory.New(), 1}, 1, v), timed(t, sharded{memory.New(), 8}, 1, v); eight > one/7 {
			t.Errorf("one shard took %v, and eight %v", one, eight)
		}
	})
}

// full takes only deletes.
type full struct{ kv.Store }

func (s full) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if !w.Delete {
		return kv.Record{}, false, kv.Full.Err()
	}
	return s.Store.Swap(ctx, w)
}

func TestAFullDiskDoesNotSlowAWalk(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		v := &visits{count: map[int]int{}, bad: -1}
		if usual, took := timed(t, memory.New(), 1, v), timed(t, full{memory.New()}, 1, v); took != usual {
			t.Errorf("it took %v, and not %v", took, usual)
		}
	})
}
