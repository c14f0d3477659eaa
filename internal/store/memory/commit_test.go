package memory_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

func begin(t *testing.T, store kv.Store, id uint64) kv.Txn {
	t.Helper()
	txn := kv.NewTxn(0, id)
	must.Pass(t, txn.Begin(t.Context(), store, kv.Writer{}))
	return txn
}

func TestACommitWhoseContextHasEndedFreesItsLocks(t *testing.T) {
	store, key := memory.New(), kv.Key{Space: "t", Name: "a"}
	txn := begin(t, store, 1)
	_, _, _, err := txn.Swap(t.Context(), store, kv.Write{Key: key, Value: []byte("x")})
	must.Pass(t, err)
	ended, cancel := context.WithCancelCause(t.Context())
	cancel(outcome.ErrUnknown) // It is another request's.
	if err := txn.Commit(ended, store, kv.Decision{Keys: []kv.Key{key}}); !errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrUnknown) {
		t.Errorf("the commit gave %v", err)
	}
	if must.Have(txn.Wrote(t.Context(), store, key))(t) {
		t.Error("the record is still locked")
	}
}
