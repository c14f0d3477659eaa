package store_test

import (
	"context"
	"errors"
	"math"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestARestoreFromATargetThatGetsNoMoreStopsNoShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	order := restore.Store{At: a.awaitShipped(), Replace: true}
	var target manage.BackupTarget
	must.Eventually(t, "the target is copied while no upload renames a file", func() bool {
		target.Location = t.TempDir()
		return os.CopyFS(target.Location, os.DirFS(a.plan.Target.Location)) == nil
	})
	r.run(1)
	a.awaitShipped()
	a.archive = must.Have(archive.Open(target))(t)
	if err := a.restoreInto(t.Context(), c, order); !errors.Is(err, restore.ErrLoss) {
		t.Fatalf("the restore gave %v", err)
	}
	if c.manager.Inspect(t.Context(), c.shards.Shards[0]).Stopped {
		t.Fatal("the restore was refused after it had stopped the shard")
	}
}

// afterARestore are managers whose last restore has ended.
type afterARestore struct{ restore.Unmanaged }

func (afterARestore) Restoring(context.Context) (bool, error) { return false, nil }

func TestARestoredShardThatShippedNothingIsNotReplacedUnasked(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	order := restore.Store{At: a.awaitShipped(), Replace: true}
	must.Pass(t, a.restoreInto(t.Context(), c, order))

	// The restored shard is never given the plan.
	next := newCluster(t)
	next.addShard(1, "")
	order.Managers = afterARestore{restore.Unmanaged{Client: next.client(pki.Admin), BeginGeneration: next.beginGeneration}}
	if err := a.restoreInto(t.Context(), next, order); !errors.Is(err, restore.ErrLoss) {
		t.Fatalf("the restore gave %v", err)
	}
}

func TestATablesCopyFailsInAnotherGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	fill(t, c.store(), "kept", 20)
	a := c.startBackup(c.backupDirectory())
	at := a.awaitShipped()
	past := must.Have(restore.Fetch(t.Context(), a.archive, a.catalog(), at, a.dir))(t)
	defer past.Close()
	err := past.RestoreTable(t.Context(), "kept", c.client(pki.Admin), "copy", func(ctx context.Context, _ string) (uint64, error) {
		return math.MaxInt64, c.beginGeneration(ctx)
	})
	if !errors.Is(err, kv.ErrOtherGeneration) {
		t.Errorf("the copy gave %v", err)
	}
}
