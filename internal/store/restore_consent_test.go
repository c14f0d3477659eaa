package store_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/archive"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/restore"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestARestoreFromATargetThatGetsNoMoreStopsNoShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	order := restore.Store{At: a.awaitShipped(), Replace: true}
	var target kv.BackupTarget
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
