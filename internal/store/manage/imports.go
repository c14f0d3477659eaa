package manage

import (
	"context"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// An import's command rewrites its permit while it waits for a batch, and the managers dismiss the holder of one that stays unchanged.
// A dismissal that comes too early is safe, since the command then repeats its batch under a new holder.
const (
	// RenewImportEvery is how often the command rewrites its permit.
	RenewImportEvery = time.Second
	importLapse      = 5 * RenewImportEvery

	importPermit = "import "
)

// ImportPermit returns the value of the permits of a table's imports. A job's have none.
func ImportPermit(table string) []byte { return []byte(importPermit + table) }

// DismissImport deletes the permit last, since that is how others find the holder.
func DismissImport(ctx context.Context, store kv.Store, holder uint64) error {
	err := store.Dismiss(ctx, holder)
	if err == nil {
		err = DeletePermit(ctx, store, holder)
	}
	if err == nil {
		err = store.Dismiss(ctx, holder) // A shard that was added meanwhile may be sent a write that has seen the permit.
	}
	return err
}

// DeletePermit is enough for a holder that has no write on its way.
func DeletePermit(ctx context.Context, store kv.Store, holder uint64) error {
	_, _, err := store.Swap(ctx, kv.Write{Key: kv.Permit(holder), Always: true, Delete: true})
	return err
}

// An ImportWatch remembers since when each import's permit has been unchanged. The zero value has seen none.
type ImportWatch struct{ permits map[string]watchedPermit }

type watchedPermit struct {
	revision uint64
	since    time.Time
}

// DismissLapsed looks at the permits once, and dismisses the imports whose commands have stopped renewing them.
func (w *ImportWatch) DismissLapsed(ctx context.Context, store kv.Store) error {
	if w.permits == nil {
		w.permits = map[string]watchedPermit{}
	}
	present, began := map[string]watchedPermit{}, time.Now()
	err := store.Scan(ctx, kv.PermitSpace, func(name string, permit kv.Record) error {
		if !strings.HasPrefix(string(permit.Value), importPermit) {
			return nil
		}
		if w.permits[name].revision != permit.Revision {
			w.permits[name] = watchedPermit{permit.Revision, time.Now()}
		}
		if present[name] = w.permits[name]; began.Sub(present[name].since) < importLapse {
			return nil
		}
		return DismissImport(ctx, store, kv.HolderOf(name))
	})
	if err == nil {
		w.permits = present
	}
	return err
}
