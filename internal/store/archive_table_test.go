package store_test

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
)

func permitAlways(context.Context, string) (uint64, error) { return math.MaxInt64, nil }

// afterADeploy is a store whose floor is 2.
type afterADeploy struct{ kv.Store }

func (s afterADeploy) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if w.Fenced(2) {
		return kv.Record{}, false, kv.ErrFenced
	}
	return s.Store.Swap(ctx, w)
}

func TestATablesCopyGoesOnAfterADeployOnlyIfItIsPermittedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	kept := fill(t, c.store(), "kept", 50)
	a := c.startBackup(c.backupDirectory())
	past := must.Have(restore.Fetch(t.Context(), a.archive, a.catalog(), 0, c.dir))(t)
	defer past.Close()
	for _, want := range []struct {
		refusal error
		records int
	}{{errors.New("the table is in use"), 0}, {nil, len(kept)}} {
		var version uint64
		_, err := past.CopyTable(t.Context(), "kept", afterADeploy{c.store()}, "copy", func(context.Context, string) (uint64, error) {
			version++
			if version == 1 {
				return version, nil
			}
			return version, want.refusal
		})
		if got := len(contents(t, c.store(), "copy")); !errors.Is(err, want.refusal) || got != want.records {
			t.Errorf("the copy wrote %d records and gave %v, want %v", got, err, want)
		}
	}
}
