package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/agent/job"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestEveryShardRefusesADismissedHolder(t *testing.T) {
	t.Parallel()
	const former, successor = 101, 103
	c := newCluster(t)
	c.addShard(1, "")
	c.addShard(1, "")
	paused, other := c.client(pki.Process), c.store()
	paused.SetMap(c.shards)
	writes := func(holder uint64, want error) {
		t.Helper()
		for i := range 20 {
			w := kv.Write{Key: kv.Key{Space: "t", Name: fmt.Sprint(i)}, Always: true, Holder: holder}
			if _, _, err := paused.Swap(t.Context(), w); !errors.Is(err, want) {
				t.Fatalf("write %d of holder %d gave %v, not %v", i, holder, err, want)
			}
		}
	}
	permit := func(holder uint64, permitted bool) {
		swap(t, other, kv.Write{Key: kv.Permit(holder), Always: true, Delete: !permitted}, true)
	}
	permit(former, true)
	permit(successor, true)
	writes(former, nil)
	must.Pass(t, other.Dismiss(t.Context(), former))
	must.Pass(t, other.Dismiss(t.Context(), former))
	writes(former, kv.ErrDismissed)
	writes(successor, nil)
	writes(0, nil)

	permit(former, false)
	c.addShard(1, "")
	paused.SetMap(c.shards)
	writes(former, kv.ErrDismissed)
	writes(successor, nil)
}

// runJob runs a job that ends at once, and returns the holder of that run.
func runJob(t *testing.T, store kv.Store) (holder uint64) {
	ended := errors.New("the run has ended")
	err := job.Run(t.Context(), store, 1, "job", func(_ context.Context, own uint64) error {
		holder = own
		swap(t, store, kv.Write{Key: kv.Key{Space: "t"}, Always: true, Holder: holder}, true)
		return ended
	})
	if !errors.Is(err, ended) {
		t.Fatal(err)
	}
	return holder
}

func TestAJobsFormerRunsStayRefusedAfterARestoreAndAnAddedShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	before, during := runJob(t, c.store()), runJob(t, c.store())
	var backup bytes.Buffer
	must.Pass(t, c.client(pki.Admin).Backup(t.Context(), &backup))
	after := runJob(t, c.store())

	c = newCluster(t)
	c.addShard(1, "")
	must.Pass(t, c.client(pki.Admin).Restore(t.Context(), bytes.NewReader(backup.Bytes()), c.beginGeneration))
	runJob(t, c.store())
	c.addShard(1, "")
	store := c.store()
	for name, holder := range map[string]uint64{"before": before, "during": during, "after": after} {
		for i := range 20 {
			w := kv.Write{Key: kv.Key{Space: "t", Name: fmt.Sprint(i)}, Always: true, Holder: holder}
			if _, _, err := store.Swap(t.Context(), w); !errors.Is(err, kv.ErrDismissed) {
				t.Fatalf("write %d of the run %s the backup gave %v", i, name, err)
			}
		}
		if kv.Slot(kv.Permit(holder).Name) != kv.Slot("job") {
			t.Errorf("the permit of the run %s the backup does not lie with the job", name)
		}
	}
}
