package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// A charge has a key and no retries. So it gives up into a refund if it fails, if its attempt is lost, or if its commit is in doubt.
var (
	chargeTask = withFallback(taskKind("charge", true, 0), refundTask)
	refundTask = taskKind("refund", true, 1000)
)

func withFallback(kind, fallback *task.Kind) *task.Kind {
	kind.Fallback = &task.Fallback{Name: fallback.Name, Send: func(ctx context.Context, stored []byte, how table.Sending) error {
		if err := table.Flush(ctx); err != nil { // See perform.
			return err
		}
		return table.Send(ctx, fallback.Table, must.Get(table.Argument[int](ctx, kind.Table, stored)), how)
	}}
	return kind
}

func TestGivenUpTasksThroughFaults(t *testing.T) {
	if *seeds == 1 {
		t.Skip("the race detector has no time for it")
	}
	testTasks(t, taskLoad{[]*task.Kind{chargeTask, refundTask}, (*taskWorld).keepCharging, (*taskWorld).chargeOrRefund, (*taskWorld).auditRefunds})
}

func (w *taskWorld) keepCharging(ctx context.Context, kind *task.Kind, random *rand.Rand) {
	if kind == chargeTask {
		w.keepSendingKeyed(ctx, kind, random)
	}
}

func (w *taskWorld) chargeOrRefund(ctx context.Context, kind *task.Kind, t *queue.Task) error {
	if kind == chargeTask {
		return w.performKeyed(ctx, kind, t)
	}
	number := must.Get(table.Argument[int](ctx, kind.Table, t.Value))
	return errors.Join(table.Flush(ctx), effects.Give(ctx, fmt.Sprint(number), 1)) // See perform.
}

// auditRefunds requires that each charge has run or been refunded, and not both, unless a cancellation has followed it.
func (w *taskWorld) auditRefunds(store kv.Store) {
	ctx, _ := taskContext(w.Context(), store, w.version)
	var refunded int64
	for key := range taskKeys {
		events, _, err := table.Get[[]int](ctx, histories, historyKey(chargeTask, key))
		must.Pass(w, err)
		for place, event := range events {
			_, refunds, err := effects.Bounds(ctx, fmt.Sprint(place*taskKeys+key))
			must.Pass(w, err)
			refunded += refunds
			ends := refunds
			if slices.Contains(events, place) {
				ends++
			}
			sent, cancelled := event == sentEvent, slices.Contains(events[place:], cancelEvent)
			if ends > 1 || ends == 1 && !sent || ends == 0 && sent && !cancelled {
				w.Errorf("charge %d of key %d broke a promise: it has %d refunds, and the history is %v", place, key, refunds, events)
			}
		}
	}
	if w.note("%d charges were refunded", refunded); refunded == 0 {
		w.Error("that is too few to show anything")
	}
}
