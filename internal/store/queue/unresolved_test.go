package queue_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/testing/bubble"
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

// withUnresolvedSends returns a store in which one task's transaction has committed, behind pages of open ones.
func withUnresolvedSends(t *testing.T) kv.Store {
	store := decidedElsewhere{memory.New(), kv.NewTxn(1, 1)}
	send(t, store, store.committed, 1000, 1)
	for id := range uint64(kv.MaxLocks + 100) {
		size := 1
		if id > kv.MaxLocks {
			size = queue.MaxArgument
		}
		send(t, store, kv.NewTxn(1, 2+id), kv.Instant(id), size)
	}
	return store
}

func send(t *testing.T, store kv.Store, txn kv.Txn, due kv.Instant, size int) {
	task := queue.Task{Space: queue.SpacePrefix + "mail", Slot: 7, State: queue.Waiting, Time: due, ID: "a"}
	must.Pass(t, txn.Begin(t.Context(), store, kv.Writer{}))
	_, _, _, err := txn.Swap(t.Context(), store, kv.Write{Key: task.Key(), Always: true, Value: make([]byte, size)})
	must.Pass(t, err)
}

// In a busyQueue, a send ends and another begins before each question about locks.
type busyQueue struct {
	kv.Store
	t         *testing.T
	questions uint64
}

func (s *busyQueue) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepAsk {
		if s.questions++; s.questions > 20 {
			return kv.Answer{}, errors.New("it keeps asking")
		}
		must.Pass(s.t, step.Locks[0].Txn.Abort(ctx, s.Store, nil))
		send(s.t, s.Store, kv.NewTxn(1, 2000+s.questions), kv.Instant(2000+s.questions), 1)
	}
	return s.Store.Step(ctx, w, step)
}

func TestAListingEndsThoughSendsKeepComing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := &busyQueue{Store: memory.New(), t: t}
		for id := range uint64(kv.MaxLocks) {
			send(t, store, kv.NewTxn(1, 1+id), kv.Instant(id), 1)
		}
		must.Pass(t, queue.Selection{Kind: "mail", State: queue.Waiting}.Each(t.Context(), store, func(queue.Task) bool { return true }))
	})
}

func TestAnOperatorFindsATaskWhoseCommitIsNotYetResolved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if dropped := must.Have(queue.Selection{Kind: "mail", State: queue.Waiting}.Drop(t.Context(), withUnresolvedSends(t)))(t); dropped != 1 {
			t.Errorf("%d tasks were dropped", dropped)
		}
		if !must.Have(queue.Any(t.Context(), withUnresolvedSends(t), "mail"))(t) {
			t.Error("a deploy would find no task")
		}
	})
}
