package main

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// watchedStore returns a store whose imports are watched as the managers do it.
func watchedStore(t *testing.T) kv.Store {
	store := memory.New()
	go func() {
		for watch := new(manage.ImportWatch); sleep.For(t.Context(), 2*time.Second); {
			_ = watch.DismissLapsed(t.Context(), store)
		}
	}()
	return store
}

func TestAKilledImportWritesNothingAnHourLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), watchedStore(t)
		// The command hands a batch to a process, and does nothing more.
		late := kv.Write{Key: kv.Key{Space: "lanes", Name: "k"}, Always: true, Value: []byte("imported")}
		must.Pass(t, (&importHolder{store: store, table: "lanes"}).attempt(ctx, func(holder uint64) error {
			late.Holder = holder
			return nil
		}))

		for _, pause := range []time.Duration{10 * time.Second, time.Hour} {
			time.Sleep(pause)
			if _, _, err := store.Swap(ctx, late); !errors.Is(err, kv.ErrDismissed) {
				t.Errorf("after %v, the import's write got %v", pause, err)
			}
		}
	})
}

func TestAnImportThatRunsIsNotDismissed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), watchedStore(t)
		h := &importHolder{store: store, table: "lanes"}
		for _, batch := range []time.Duration{time.Minute, 100 * time.Millisecond} {
			for began := time.Now(); time.Since(began) < time.Minute; {
				must.Pass(t, h.attempt(ctx, func(holder uint64) error {
					time.Sleep(batch)
					_, _, err := store.Swap(ctx, kv.Write{Key: kv.Key{Space: "lanes"}, Always: true, Holder: holder})
					return err
				}))
			}
		}
	})
}

func TestAnImportDoesNotRenewAPermitThatWasDeleted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), memory.New()
		must.Pass(t, (&importHolder{store: store, table: "lanes"}).attempt(ctx, func(holder uint64) error {
			must.Pass(t, manage.DismissImport(ctx, store, holder))
			time.Sleep(time.Minute)
			return store.Scan(ctx, kv.PermitSpace, func(string, kv.Record) error { return errors.New("the permit is back") })
		}))
	})
}
