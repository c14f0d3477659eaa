package queue_test

import (
	"context"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
)

// decidedElsewhere is a shard that has not yet heard of the commit of a transaction, as after a move of slots.
type decidedElsewhere struct {
	kv.Store
	committed kv.Txn
}

func (s decidedElsewhere) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	answer, err := s.Store.Step(ctx, w, step)
	for i, l := range step.Locks {
		if step.Kind == kv.StepAsk && l.Txn == s.committed {
			answer.Value[i] = byte(kv.Apply)
		}
	}
	return answer, err
}

// withUnresolvedSends returns a store in which one task's transaction has committed, and another's has not.
func withUnresolvedSends(t *testing.T) kv.Store {
	store := decidedElsewhere{memory.New(), kv.NewTxn(1, 1)}
	for id, txn := range map[string]kv.Txn{"sent": store.committed, "open": kv.NewTxn(1, 2)} {
		task := queue.Task{Space: queue.SpacePrefix + "mail", Slot: 7, State: queue.Waiting, ID: id}
		must.Pass(t, txn.Begin(t.Context(), store, kv.Writer{}))
		_, _, _, err := txn.Swap(t.Context(), store, kv.Write{Key: task.Key(), Always: true, Value: []byte("x")})
		must.Pass(t, err)
	}
	return store
}

func TestAnOperatorFindsATaskWhoseCommitIsNotYetResolved(t *testing.T) {
	if dropped := must.Have(queue.Selection{Kind: "mail", State: queue.Waiting}.Drop(t.Context(), withUnresolvedSends(t)))(t); dropped != 1 {
		t.Errorf("%d tasks were dropped", dropped)
	}
	if !must.Have(queue.Any(t.Context(), withUnresolvedSends(t), "mail"))(t) {
		t.Error("a deploy would find no task")
	}
}
