package store_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestTheBackupPassesOverARestoreFromAFile(t *testing.T) {
	t.Parallel()
	old, c := newCluster(t), newCluster(t)
	old.addShard(1, "")
	fill(t, old.store(), "kept", 20)
	var file bytes.Buffer
	must.Pass(t, old.client(pki.Admin).Backup(t.Context(), &file))
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())

	var during kv.Instant
	must.Pass(t, c.client(pki.Admin).Restore(t.Context(), bytes.NewReader(file.Bytes()), func(ctx context.Context) error {
		during = kv.InstantOf(time.Now())
		must.Eventually(t, "the shard has stopped shipping", func() bool {
			p := a.progress(0)
			if p.Instant > during {
				t.Fatal("the backup reaches an instant at which the shard lacks the file")
			}
			return strings.Contains(p.Problem, "until its restore has ended")
		})
		return c.beginGeneration(ctx)
	}))
	a.awaitShipped()
	if _, err := restore.Fetch(t.Context(), a.archive, a.catalog(), during, a.dir); err == nil || !strings.Contains(err.Error(), "a part of its file") {
		t.Errorf("an instant within the restore gave %v", err)
	}
}
