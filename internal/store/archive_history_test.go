package store_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAContinuousBackupKeepsTheWritesThatARecoveryLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	c.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	servers[0].stop()
	r.run(2)
	before := a.awaitShipped()
	c.recoverFrom(servers[0], servers)
	must.Eventually(t, "the stopped shard has a new base", func() bool {
		p := a.progress(0)
		return p.Base > before || len(a.catalog().Windows()) == 3
	})
	c.resume(0)
	a.awaitShipped()
	wantValues(t, a.tablesAt(before, "rounds"), "3", roundKeys()...)
}

func TestAContinuousBackupRestoresTheMiddleOfAShardsRemoval(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for range 3 {
		c.addShard(1, "")
	}
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	kept := fill(t, c.store(), "kept", 600)
	r.run(1)
	next, moved := must.Have(c.shards.Remove(0))(t), make(chan error, 1)
	go func() { moved <- c.manager.Install(t.Context(), next) }()
	for r.run(1); len(moved) == 0; {
		r.run(1)
	}
	must.Pass(t, <-moved)
	c.shards = next.Settled()
	c.manager.SetMap(c.shards)
	a.awaitShipped()

	first, last := r.committed[0], r.committed[len(r.committed)-1]
	must.Eventually(t, "the removed shard holds nothing back", func() bool { return a.catalog().Latest() >= last })
	for part := range kv.Instant(12) {
		at := first + (last-first)*part/12
		s := a.tablesAt(at, "rounds", "kept")
		if r.wantAsOf(s, at); len(contents(t, s, "kept")) != len(kept) {
			t.Fatalf("records are missing as of %v", at)
		}
	}
	middle := (first + last) / 2
	must.Pass(t, a.restoreInto(t.Context(), c, restore.Store{At: middle, Replace: true, AcceptLoss: true}))
	if r.wantAsOf(c.store(), middle); len(contents(t, c.store(), "kept")) != len(kept) {
		t.Error("records are missing from the restored store")
	}
}

func TestAGapInAContinuousBackupIsNeverPassedOverInSilence(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	before, plan := a.awaitShipped(), a.plan
	a.plan = manage.BackupPlan{Given: plan.Given + 1}
	must.Eventually(t, "the backup has stopped", func() bool { return a.progress(0).Stopped() })
	r.run(2)
	// This log is too short to be trimmed, so it would be shipped after all. Another target takes it.
	c.startBackup(manage.BackupTarget{Location: c.dir + "/elsewhere"})
	plan.Given = kv.InstantOf(time.Now())
	a.plan = plan
	must.Eventually(t, "the backup is back", func() bool { return a.progress(0).Plan == plan.Given })
	wantValues(t, a.tablesAt(a.awaitShipped(), "rounds"), "3", roundKeys()...)
	if err := a.restoreInto(t.Context(), c, restore.Store{At: before, Replace: true}); !errors.Is(err, restore.ErrLoss) {
		t.Errorf("a restore to before the gap gave %v", err)
	}
	err := a.restoreInto(t.Context(), c, restore.Store{At: r.committed[1], Replace: true, AcceptLoss: true})
	if err == nil || !strings.Contains(err.Error(), "does not have every shard") {
		t.Errorf("a restore into the gap gave %v", err)
	}
	wantValues(t, r.client, "3", roundKeys()...)
}

// A command that is killed while it empties a shard's servers leaves them like this.
func TestAContinuousBackupIsRestoredOverAShardThatHasNoMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	order := restore.Store{At: a.awaitShipped(), Replace: true}
	r.run(1)
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	first := order
	first.Say = func(step string) {
		if strings.HasPrefix(step, "replacing") {
			kill()
		}
	}
	if a.restoreInto(ctx, c, first) == nil {
		t.Fatal("the restore was not interrupted")
	}
	for _, s := range servers[1:] {
		s.stop()
		must.Pass(t, os.RemoveAll(s.config.Dir))
	}
	for _, s := range servers[1:] {
		s.start()
	}
	if err := a.restoreInto(t.Context(), c, restore.Store{At: order.At}); err == nil || !strings.Contains(err.Error(), "--replace") {
		t.Fatalf("while one server had the shard's state, the restore gave %v", err)
	}
	must.Pass(t, a.restoreInto(t.Context(), c, order))
	wantValues(t, c.store(), "1", roundKeys()...)
}

func TestARestoredTableIsNotMixedWithOtherRecords(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	kept := fill(t, c.store(), "kept", 5)
	a := c.startBackup(c.backupDirectory())
	past := must.Have(restore.Fetch(t.Context(), a.archive, a.catalog(), 0, c.dir))(t)
	defer past.Close()
	for range 2 {
		must.Have(past.CopyTable(t.Context(), "kept", c.store(), "copy", permitAlways))(t)
	}
	_, _, err := c.store().Swap(t.Context(), kv.Write{Key: kv.Key{Space: "other", Name: "later"}, Value: []byte("v")})
	must.Pass(t, err)
	_, err = past.CopyTable(t.Context(), "kept", c.store(), "other", permitAlways)
	if err == nil || len(contents(t, c.store(), "other")) != 1 || len(contents(t, c.store(), "copy")) != len(kept) {
		t.Errorf("a copy into a table that has another record gave %v", err)
	}
}

// The manual says to stop a removed shard's servers, and they may not have shipped their last second by then.
func TestAContinuousBackupGoesOnPastARemovedShardThatWasStoppedAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	leaving := c.addShard(1, "")[0]
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	leaving.stop()
	leaving.start() // It has no plan now, so it ships no more.
	next := must.Have(c.shards.Remove(1))(t)
	must.Pass(t, c.manager.Install(t.Context(), next))
	c.shards = next.Settled()
	must.Pass(t, c.manager.Install(t.Context(), c.shards))
	r.run(1)
	a.awaitShipped()
	a.awaitShipped()
	wantValues(t, a.tablesAt(0, "rounds"), "2", roundKeys()...)
}

func TestAContinuousBackupIsNotRestoredIntoPostgres(t *testing.T) {
	t.Parallel()
	primary, c, other := startPostgres(t), newCluster(t), newCluster(t)
	c.addShard(1, "")
	other.addShard(1, primary.URL(primary.Address))
	err := c.startBackup(c.backupDirectory()).restoreInto(t.Context(), other, restore.Store{AcceptLoss: true})
	if err == nil || !strings.Contains(err.Error(), "shard 1 is on PostgreSQL") {
		t.Errorf("the restore gave %v", err)
	}
}

func TestARemovedShardThatRunsOnWritesNothingToTheBackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	leaving := c.addShard(1, "")[0]
	a, next := c.startBackup(c.backupDirectory()), must.Have(c.shards.Remove(1))(t)
	chain := a.progress(1).Chain
	end := func() archive.Segment {
		catalog := a.catalog()
		return catalog[slices.IndexFunc(catalog, func(c *archive.Chain) bool { return c.Name == chain })].End()
	}
	must.Pass(t, c.manager.Install(t.Context(), next))
	c.shards = next.Settled()
	must.Eventually(t, "its chain is closed", func() bool { return end().State == archive.Vacant })
	closed := end()
	a.awaitShipped()
	a.awaitShipped()
	must.Pass(t, c.manager.PlanBackup(t.Context(), leaving.config.Address, a.plan))
	a.awaitShipped()
	if now := end(); now != closed {
		t.Errorf("its chain has gone on from %+v to %+v", closed, now)
	}
}
