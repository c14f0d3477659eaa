package task

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// A slowStore takes a millisecond for each step, and calls a function after each Swap.
type slowStore struct {
	kv.Store
	swapped func()
}

func (s slowStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	time.Sleep(time.Millisecond)
	return s.Store.Step(ctx, w, step)
}

func (s slowStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	record, won, err := s.Store.Swap(ctx, w)
	if s.swapped != nil {
		s.swapped()
	}
	return record, won, err
}

func TestOnePollDeletesAllTheCancelledTasksOfALine(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.sendKeyed(1, strings.Fields(strings.Repeat("old ", 5000))...)
		ctx, _ := f.session(1)
		must.Pass(f, table.Cancel(ctx, f.kind.Table, "key"))
		f.sendKeyed(1, "new")
		f.Store = slowStore{Store: f.Store}
		f.start(1, 1, 0)
		f.expect(2*pollEvery, "new on v1")
	})
}

func TestADropOfFailedTasksLeavesThoseThatItHasReleased(t *testing.T) {
	withFleet(t, func(f *fleet) {
		failHead := func() {
			for _, head := range must.Have(queue.AllHeads(f.Context(), f, f.kind.space(), queue.Waiting))(f) {
				failed := f.list(queue.Waiting)[len(f.list(queue.Waiting))-1]
				failed.State, failed.Time = queue.Failed, kv.InstantOf(time.Now())
				must.Have(queue.Change(f.Context(), f, 1, &head, &failed))(f)
			}
		}
		f.sendKeyed(1, "a", "b", "c")
		failHead()
		if dropped := must.Have(f.selection(queue.Failed).Drop(f.Context(), slowStore{f.Store, func() {
			time.Sleep(time.Microsecond)
			failHead()
		}}))(f); dropped != 1 {
			f.Errorf("%d tasks were dropped", dropped)
		}
		f.expectLine("b failed, c waiting")
	})
}
