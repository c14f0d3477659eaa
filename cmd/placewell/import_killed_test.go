package main

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAKilledImportWritesNothingAnHourLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), memory.New()
		// The command hands a batch to a process, and does nothing more.
		late := kv.Write{Key: kv.Key{Space: "lanes", Name: "k"}, Always: true, Value: []byte("imported")}
		must.Pass(t, (&importHolder{store: store, table: "lanes"}).attempt(ctx, func(holder uint64) error {
			late.Holder = holder
			return nil
		}))

		time.Sleep(time.Hour)
		_, _, err := store.Swap(ctx, kv.Write{Key: late.Key, Always: true, Value: []byte("confirmed")})
		must.Pass(t, err)
		if _, _, err := store.Swap(ctx, late); err != nil && !errors.Is(err, kv.ErrDismissed) {
			t.Fatal(err)
		}
		var wrong error
		if string(must.Have(store.Get(ctx, late.Key))(t).Value) != "confirmed" {
			wrong = errors.New("the import's line replaced a later write")
		}
		knownbug.Expect(t, "killed-import-writes-late", wrong)
	})
}
