package txn_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

const swapTime = 20 * time.Millisecond

// A slowSwapStore locks a record some time before it writes it, as an edit that has lost twice does.
type slowSwapStore struct{ kv.Store }

func (s slowSwapStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepSwap && w.Key.Name == "k" {
		time.Sleep(swapTime / 2)
		if _, err := step.Txn.Lock(ctx, s.Store, kv.Writer{}, w.Key); err != nil {
			return kv.Answer{}, err
		}
		time.Sleep(swapTime / 2)
	}
	return s.Store.Step(ctx, w, step)
}

func TestACallOvertakesOnlyARecordsFirstWriteAndStillSeesIt(t *testing.T) {
	t.Parallel()
	// Each letter is a write of the one record, and each ">" a call to a further process. A "+" writes another record, with which the next write could ride.
	for script, waits := range map[string]time.Duration{"z>": 0, "z>>": 0, "az>": 2, "a>z>": 2, "ab>z>": 3, ">z>": 1, "a>+z>": 2} {
		synctest.Test(t, func(t *testing.T) {
			ctx, store, key, began := t.Context(), slowSwapStore{memory.New()}, kv.Key{Space: "t", Name: "k"}, time.Now()
			scope := txn.New(ctx, store)
			for _, action := range []byte(script) {
				switch action {
				case '>':
					scope = must.Get(txn.Join(ctx, store, must.Get(scope.Depart(ctx, kv.Writer{}))))
				case '+':
					must.Pass(t, scope.Overwrite(kv.Writer{}, kv.Key{Space: "t", Name: "other"}, nil))
				default:
					must.Pass(t, scope.Overwrite(kv.Writer{}, key, []byte{action}))
				}
			}
			if took := time.Since(began).Truncate(swapTime); took != waits*swapTime {
				t.Errorf("%s: the calls waited for %v", script, took)
			}
			must.Pass(t, scope.Do(ctx, kv.Writer{}, key, func(op *txn.Op) error {
				record, err := op.Get()
				if string(record.Value) != "z" {
					t.Errorf("%s: the last method saw %q", script, record.Value)
				}
				return err
			}))
		})
	}
}
