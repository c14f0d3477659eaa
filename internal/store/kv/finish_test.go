package kv

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

// A laggingStore has a shard for each slot, which finds every lock after that slot's delay.
type laggingStore struct {
	Store
	delays    []time.Duration
	decidedAt map[uint64][]time.Time
}

func (*laggingStore) LikelyOwner(slot int) uint8 { return uint8(slot) }

func (s *laggingStore) Step(_ context.Context, w Write, step Step) (answer Answer, _ error) {
	time.Sleep(s.delays[w.Key.Slot()])
	for _, l := range step.Locks {
		if answer.Value = append(answer.Value, byte(Apply)); step.Kind == StepDecide {
			s.decidedAt[l.Txn.ID] = append(s.decidedAt[l.Txn.ID], time.Now())
		}
	}
	return answer, nil
}

func TestASlowShardHoldsUpOnlyTheStagedCommitsThatNameIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &laggingStore{delays: []time.Duration{0, time.Millisecond, 50 * time.Millisecond, time.Second}, decidedAt: map[uint64][]time.Time{}}
		var locks []Lock
		for slot := 1; slot < len(s.delays); slot++ {
			locks = append(locks, Lock{Txn: Txn{ID: uint64(slot)}, Key: Pin("@any", slot, ""), Fate: Staged})
		}
		began := time.Now()
		if err := Conclude(t.Context(), s, locks); err != nil {
			t.Fatal(err)
		}
		for _, l := range locks {
			if at := s.decidedAt[l.Txn.ID]; len(at) != 1 || at[0].Sub(began) > s.delays[l.Txn.ID]+decideEvery {
				t.Errorf("the commit that names shard %d was decided at %v, from %v", l.Txn.ID, at, began)
			}
		}
	})
}
