package txn_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

// A twoShardStore says that it has two shards, and counts the operations that give.
type twoShardStore struct {
	kv.Store
	gives atomic.Int32
	// lost replaces the answer to each of those.
	lost error
}

func (*twoShardStore) LikelyOwner(slot int) uint8 { return uint8(slot % 2) }

func (s *twoShardStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	answer, err := s.Store.Step(ctx, w, step)
	if step.Kind != kv.StepGive {
		return answer, err
	}
	s.gives.Add(1)
	return answer, errors.Join(err, s.lost)
}

func numberedCounter(n int) kv.Key { return kv.Key{Space: kv.CounterPrefix + "c", Name: fmt.Sprint(n)} }

func (s *twoShardStore) startGives(t *testing.T, count int) *txn.Scope {
	scope := txn.New(t.Context(), s)
	for n := range count {
		first := kv.Rider{Kind: kv.StepGive, Number: 1, Write: kv.Write{Key: numberedCounter(n)}}
		must.Pass(t, scope.StartWith(t.Context(), kv.Writer{}, first, func(op *txn.Op) error { return op.Give(1) }))
	}
	return scope
}

func (s *twoShardStore) wantEach(t *testing.T, count int, wantLeast, wantMost int64) {
	t.Helper()
	for n := range count {
		if least, most, err := (kv.Txn{}).Count(t.Context(), s, numberedCounter(n)); least != wantLeast || most != wantMost {
			t.Errorf("counter %d is from %d to %d, %v; want from %d to %d", n, least, most, err, wantLeast, wantMost)
		}
	}
}

func TestARunOfWritesIsSentUnaskedWithFewOperationsForEachShard(t *testing.T) {
	for count, most := range map[int]int32{12: 2, txn.MaxKeys: 8} {
		bubble.Test(t, func(t *testing.T) {
			s := &twoShardStore{Store: memory.New()}
			scope := s.startGives(t, count)
			time.Sleep(time.Millisecond)
			s.wantEach(t, count, 0, 1)
			scope.Close()
			must.Pass(t, scope.Commit(t.Context(), kv.Writer{}, true))
			s.wantEach(t, count, 1, 1)
			if got := s.gives.Load(); got < 2 || got > most {
				t.Errorf("%d gives took %d operations, want from 2 to %d", count, got, most)
			}
		})
	}
}

func TestAnAbortFreesTheRidersOfAStepInDoubt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &twoShardStore{Store: memory.New(), lost: outcome.ErrUnknown}
		scope := s.startGives(t, 12)
		time.Sleep(time.Millisecond)
		scope.Close()
		wantError(t, scope.Commit(t.Context(), kv.Writer{}, true), state.ErrAborted)
		s.wantEach(t, 12, 0, 0)
	})
}

func TestARiderOrItsStepMayLose(t *testing.T) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		wantError(t, errors.Join(accounts.Put(p.Context(), "a", 1), accounts.Put(p.Context(), "b", 2)), nil)
		wantError(t, state.Atomically(p.Context(), func(ctx context.Context) error {
			err := errors.Join(accounts.Put(ctx, "a", 10), accounts.Put(ctx, "c", 30), space.Give(ctx, "ship", 4))
			wantError(t, accounts.Insert(ctx, "b", 20), state.ErrExists)
			return err
		}), nil)
		wantBalances(p.Context(), t, map[string]int{"a": 10, "b": 2, "c": 30})
		wantSpace(p.Context(), t, "ship", 4)
	})
}
