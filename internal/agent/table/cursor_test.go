package table_test

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// An unwritable store fails every write with its error.
type unwritable struct {
	kv.Store
	err error
}

func (s unwritable) Swap(context.Context, kv.Write) (kv.Record, bool, error) {
	return kv.Record{}, false, s.err
}

func storeOfTwoCounters(t *testing.T) kv.Store {
	store := memory.New()
	ctx := process(t, table.Config{Store: store})
	must.Pass(t, errors.Join(blue.Put(ctx, "a", 1), blue.Put(ctx, "b", 2)))
	return store
}

// A full shard takes the secret, but a database with no room at all cannot.
func TestNoCursorIsGivenThatAnotherProcessCouldNotOpen(t *testing.T) {
	t.Parallel()
	store := storeOfTwoCounters(t)
	full := table.Config{Store: unwritable{store, kv.ErrFull}}
	if _, cursor, err := blue.Scan(process(t, full), "", 1); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("with no secret in the store, got the cursor %q and %v", cursor, err)
	}
	_, cursor, err := blue.Scan(process(t, table.Config{Store: store}), "", 1)
	must.Pass(t, err)
	if page, _, err := blue.Scan(process(t, full), cursor, 1); len(page) != 1 {
		t.Errorf("in another process, the second page is %v, %v", page, err)
	}
}

func TestAScanIsOnlyRefusedIfItsSecretMayHaveBeenStored(t *testing.T) {
	t.Parallel()
	ctx := process(t, table.Config{Store: unwritable{storeOfTwoCounters(t), outcome.Unknown("the shard fell silent")}})
	if _, _, err := blue.Scan(ctx, "", 1); !errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrUnknown) {
		t.Errorf("got %v", err)
	}
}
