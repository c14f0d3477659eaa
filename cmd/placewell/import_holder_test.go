package main

import (
	"context"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

func TestABatchWithNoAnswerCannotWriteLater(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), memory.New()
	// attempt returns the holder of a batch that ends with the given error.
	attempt := func(h *importHolder, result error) (holder uint64) {
		if err := h.attempt(ctx, func(given uint64) error { holder = given; return result }); !errors.Is(err, result) {
			t.Fatal(err)
		}
		return holder
	}
	expect := func(holder uint64, want error, when string) {
		t.Helper()
		if _, _, err := store.Swap(ctx, kv.Write{Key: kv.Key{Space: "lanes"}, Always: true, Holder: holder}); !errors.Is(err, want) {
			t.Errorf("%s, a write got %v, want %v", when, err, want)
		}
	}
	silence := outcome.Unknown("the process fell silent")

	h := &importHolder{store: store, table: "lanes"}
	first, second := attempt(h, silence), attempt(h, silence)
	expect(first, kv.ErrDismissed, "once the import has gone on")
	expect(second, nil, "from the batch that took its place")
	interrupted, interrupt := context.WithCancel(ctx)
	interrupt()
	must.Pass(t, h.end(interrupted))
	expect(second, kv.ErrDismissed, "once the import has been interrupted")

	other := &importHolder{store: store, table: "ports"}
	killed, ofOtherTable := attempt(&importHolder{store: store, table: "lanes"}, silence), attempt(other, nil)
	must.Pass(t, (&importHolder{store: store, table: "lanes"}).dismissEarlier(ctx))
	expect(killed, kv.ErrDismissed, "once the next import has begun after a kill")
	expect(ofOtherTable, nil, "from an import into another table")

	must.Pass(t, other.end(ctx))
	must.Pass(t, store.Scan(ctx, kv.PermitSpace, func(string, kv.Record) error { return errors.New("a permit is left") }))
}
