package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

// An added shard serves for about a second before a manager gives it the backup's plan.
func TestARestoreKeepsTheFirstKeysOfAShardThatWasAddedLater(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	order := restore.Store{At: a.awaitShipped(), Replace: true}
	c.addShard(3, "")
	c.raiseFormat()
	book, keys := ledger.New(c.client(pki.Process), ledger.Retention{}), strings.Fields("a b c d e f g h i j k l")
	defer book.Close()
	for _, key := range keys {
		attempt, _, err := book.Claim(t.Context(), ledger.Key("", key), ledger.Fingerprint{}, time.Hour)
		must.Pass(t, err)
		must.Pass(t, book.Settle(attempt, 1, []byte("paid")))
	}
	if err := a.restoreInto(t.Context(), c, order); !errors.Is(err, restore.ErrLoss) {
		t.Fatalf("while the new shard had shipped nothing, the restore gave %v", err)
	}

	a.awaitShipped()
	must.Pass(t, a.archive.Prune(t.Context(), a.catalog(), a.progress(1).Chain, order.At))
	must.Pass(t, a.restoreInto(t.Context(), c, order))
	for _, key := range keys {
		_, verdict, err := book.Claim(t.Context(), ledger.Key("", key), ledger.Fingerprint{}, time.Hour)
		if err != nil || verdict.Standing != ledger.Unknown {
			t.Errorf("the key %s, which was used after the instant, is %v: %v", key, verdict.Standing, err)
		}
	}
}

func TestARestoreSaysWhenTheFirstLogOfALaterShardIsGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	order := restore.Store{At: a.awaitShipped(), Replace: true}
	c.addShard(1, "")
	c.raiseFormat()
	fill(t, c.store(), "later", 20)
	a.awaitShipped()
	first := a.progress(1).Base
	a.plan.Given++
	must.Eventually(t, "the new shard has a second base", func() bool { return a.progress(1).Base > first })
	a.awaitShipped()
	must.Pass(t, a.archive.Prune(t.Context(), a.catalog(), a.progress(1).Chain, kv.InstantOf(time.Now())))
	if err := a.restoreInto(t.Context(), c, order); !errors.Is(err, restore.ErrLoss) || !strings.Contains(err.Error(), "first writes of shard 2") {
		t.Errorf("the restore gave %v", err)
	}
}

// The shard may have been resumed after its last segment, and have served requests.
func TestABackupThatEndsWithAStopDoesNotVouchForALostShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	order := restore.Store{At: a.awaitShipped()}
	must.Pass(t, c.client(pki.Admin).Stop(t.Context(), 0))
	must.Eventually(t, "the stop is shipped", func() bool { return a.catalog()[0].End().State == archive.Stopped })

	next := newCluster(t)
	next.addShard(1, "")
	if err := a.restoreInto(t.Context(), next, order); !errors.Is(err, restore.ErrLoss) {
		t.Fatalf("the restore gave %v", err)
	}
}

func TestDamageAfterTheInstantCostsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	c, next := newCluster(t), newCluster(t)
	s := c.addShard(1, "")[0]
	next.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	order := restore.Store{At: a.awaitShipped(), AcceptLoss: true}
	a.awaitShipped()
	s.stop()
	log := must.Have(filepath.Glob(a.plan.Target.Location + "/*/log/[0-9]*"))(t)
	must.Pass(t, os.WriteFile(log[len(log)-1], []byte("damaged"), 0o600))
	must.Pass(t, a.restoreInto(t.Context(), next, order))
	wantValues(t, next.store(), "1", roundKeys()...)
}
