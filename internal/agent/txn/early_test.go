package txn_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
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
	// Each letter is a write of the one record, and each ">" a call to a further process. A "+" writes another record, with which the next write could ride.
	for script, waits := range map[string]time.Duration{"z>": 0, "z>>": 0, "az>": 2, "a>z>": 2, "ab>z>": 3, ">z>": 1, "a>+z>": 2} {
		bubble.Test(t, func(t *testing.T) {
			ctx, store, key, began := t.Context(), slowSwapStore{memory.New()}, kv.Key{Space: "t", Name: "k"}, time.Now()
			scope := txn.New(ctx, store)
			for _, action := range []byte(script) {
				switch action {
				case '>':
					scope = must.Get(txn.Join(ctx, store, must.Get(scope.Depart(ctx, kv.Writer{}, nil))))
				case '+':
					must.Pass(t, scope.Overwrite(t.Context(), kv.Writer{}, kv.Key{Space: "t", Name: "other"}, nil))
				default:
					must.Pass(t, scope.Overwrite(t.Context(), kv.Writer{}, key, []byte{action}))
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

// depart begins a call to another process. It returns the method's scope, and what ends the call.
func depart(t *testing.T, caller *txn.Scope, store kv.Store) (method *txn.Scope, reply func()) {
	call := must.Have(caller.Enter())(t)
	method = must.Have(txn.Join(t.Context(), store, must.Have(call.Depart(t.Context(), kv.Writer{}, nil))(t)))(t)
	return method, func() {
		method.Close()
		must.Have(call.CutReport(method.AppendReport(nil), nil))(t)
		call.Leave(nil)
	}
}

func get(ctx context.Context, s *txn.Scope, key kv.Key) (value string, err error) {
	err = s.Do(ctx, kv.Writer{}, key, func(op *txn.Op) error {
		record, err := op.Get()
		value = string(record.Value)
		return err
	})
	return value, err
}

func TestAMethodDoesNotTakeAnotherCallsWriteForItsCallers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, key := slowSwapStore{memory.New()}, kv.Key{Space: "t", Name: "k"}
		handler := txn.New(t.Context(), store)
		beside, _ := depart(t, handler, store)
		must.Pass(t, beside.Overwrite(t.Context(), kv.Writer{}, key, []byte("earlier")))
		must.Pass(t, beside.Flush(t.Context()))

		must.Pass(t, handler.Overwrite(t.Context(), kv.Writer{}, key, []byte("later")))
		method, _ := depart(t, handler, store)
		if saw, err := get(t.Context(), method, key); saw != "later" {
			t.Errorf("the method saw %q, %v", saw, err)
		}
		must.Pass(t, handler.Flush(t.Context()))
	})
}

func TestACallOvertakesAWriteOnceTheEarlierCallsHaveEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, began := slowSwapStore{memory.New()}, time.Now()
		handler := txn.New(t.Context(), store)
		defer handler.Close()
		_, reply := depart(t, handler, store)
		reply()
		must.Pass(t, handler.Overwrite(t.Context(), kv.Writer{}, kv.Key{Space: "t", Name: "k"}, nil))
		_, reply = depart(t, handler, store)
		reply()
		if took := time.Since(began); took > 0 {
			t.Errorf("the second call waited for %v", took)
		}
	})
}

// A fullStore refuses each write, after a while.
type fullStore struct{ kv.Store }

func (s fullStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if step.Kind == kv.StepSwap {
		time.Sleep(swapTime)
		return kv.Answer{}, kv.ErrFull
	}
	return s.Store.Step(ctx, w, step)
}

func TestAMethodStopsWaitingForAWriteThatTheStoreHasRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, key, began := fullStore{memory.New()}, kv.Key{Space: "t", Name: "k"}, time.Now()
		handler := txn.New(t.Context(), store)
		must.Pass(t, handler.Overwrite(t.Context(), kv.Writer{}, key, []byte("new")))
		method, _ := depart(t, handler, store)
		_, err := get(t.Context(), method, key)
		wantError(t, err, state.ErrAborted)
		if took := time.Since(began); took > 2*kv.WoundAfter {
			t.Errorf("the method waited for %v", took)
		}
	})
}

func TestAMethodSeesTheOldRecordIfItsCallersWriteHasFailed(t *testing.T) {
	for _, old := range []string{"", "old"} {
		bubble.Test(t, func(t *testing.T) {
			ctx, store, key := t.Context(), memory.New(), kv.Key{Space: "t", Name: "k"}
			before, _, err := store.Swap(ctx, kv.Write{Key: key, Value: []byte(old), Delete: old == ""})
			must.Pass(t, err)
			handler := txn.New(ctx, store)
			must.Pass(t, handler.StartWith(t.Context(), kv.Writer{}, kv.Rider{Kind: kv.StepSwap, Write: kv.Write{Key: key}}, func(*txn.Op) error {
				time.Sleep(swapTime)
				return errOwn
			}))
			method, reply := depart(t, handler, store)
			if saw, err := get(ctx, method, key); saw != old || err != nil {
				t.Fatalf("the method saw %q, %v; want %q", saw, err, old)
			}
			reply()
			handler.Close()
			wantError(t, handler.Commit(ctx, kv.Writer{}, true), errOwn)
			if after := must.Have(store.Get(ctx, key))(t); after.Revision != before.Revision {
				t.Errorf("the record %+v became %+v", before, after)
			}
		})
	}
}
