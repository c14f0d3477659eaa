package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func newTwins(t *testing.T) (c, twin *cluster) {
	c, twin = newCluster(t), newCluster(t)
	twin.authority = c.authority
	twin.manager = twin.client(pki.Manager)
	return c, twin
}

// keepHistory has the plan carry one from now on, as that of managers does.
func (a *archived) keepHistory(from manage.BackupHistory) {
	a.plan.History, a.plan.Leadership = &from, rand.Uint64()
	must.Eventually(a.t, "the target has the history", func() bool {
		p := a.progress(0)
		chosen, err := a.archive.Choose(a.t.Context(), archive.Choice{Name: archive.NameOf(from)})
		return err == nil && p.Joined && chosen.History.Writes(p.Chain)
	})
}

// wantOwnRecords requires the contest to show, and the cluster's own history to restore the records of only one of two spaces.
func (a *archived) wantOwnRecords(own, other string) {
	a.t.Helper()
	must.Eventually(a.t, "the shard reports the contest", func() bool { p := a.progress(0); return p.Contested && p.Problem == "" })
	at := a.awaitShipped()
	chosen := must.Have(a.archive.Choose(a.t.Context(), archive.Choice{Name: archive.NameOf(*a.plan.History)}))(a.t)
	past := must.Have(restore.Fetch(a.t.Context(), a.archive, chosen.Catalog, at, a.dir))(a.t)
	defer past.Close()
	for space, want := range map[string]int64{own: 5, other: 0} {
		if got := must.Have(past.EachRecord(a.t.Context(), space, func([]byte) {}))(a.t); got != want {
			a.t.Errorf("the history with %s restores %d records of %s", own, got, space)
		}
	}
}

func TestATwinOfTheStoreHidesNothingOfTheOriginal(t *testing.T) {
	t.Parallel()
	c, twin := newTwins(t)
	c.addShard(1, "")
	twin.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	a.keepHistory(manage.BackupHistory{})
	must.Pass(t, a.restoreInto(t.Context(), twin, restore.Store{AcceptLoss: true}))
	rehearsal := &archived{twin, a.plan, a.archive}
	rehearsal.keepHistory(*a.plan.History)
	fill(t, c.store(), "real", 5)
	fill(t, twin.store(), "test", 5)
	rehearsal.awaitShipped()
	a.wantOwnRecords("real", "test")
	rehearsal.wantOwnRecords("test", "real")
	if err := a.restoreInto(t.Context(), c, restore.Store{Replace: true, AcceptLoss: true}); !errors.Is(err, archive.ErrWhichHistory) {
		t.Errorf("a restore that names no history gave %v", err)
	}
}

func TestAShardKeepsItsBackupBesideASnapshotThatShipsFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s, disk := c.addShard(1, "")[0], c.dir+"/original"
	a := c.startBackup(c.backupDirectory())
	a.keepHistory(manage.BackupHistory{})
	a.awaitShipped()
	s.stop()
	must.Pass(t, os.CopyFS(disk, os.DirFS(s.config.Dir)))
	s.start()
	clone := &archived{c, a.plan, a.archive}
	clone.keepHistory(*a.plan.History)
	fill(t, c.store(), "test", 5)
	clone.awaitShipped()
	s.stop()
	must.Pass(t, errors.Join(os.RemoveAll(s.config.Dir), os.Rename(disk, s.config.Dir)))
	s.start()
	a.keepHistory(*a.plan.History)
	fill(t, c.store(), "real", 5)
	a.wantOwnRecords("real", "test")
	must.Eventually(t, "the chain says under which leadership it is written", func() bool {
		return len(must.Have(filepath.Glob(filepath.Join(a.plan.Target.Location, a.progress(0).Chain, fmt.Sprintf("needs/tenure-*-lead%x", a.plan.Leadership))))(t)) > 0
	})
}

func TestAShardLeavesAChainThatACopyOfItHasEntered(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a, clone := c.startBackup(c.backupDirectory()), archive.Tenant{Term: 1 << 62, Process: 1}
	shared := a.progress(0).Chain
	if err := clone.Enter(t.Context(), a.archive, shared); !errors.Is(err, archive.ErrChainTaken) { // The shard may have closed it already.
		must.Pass(t, err)
	}
	must.Eventually(t, "the shard has another chain", func() bool { p := a.progress(0); return p.Chain != shared && p.Base != 0 })
	if err := clone.Renew(t.Context(), a.archive, shared, manage.BackupPlan{}, 0); !errors.Is(err, archive.ErrChainTaken) {
		t.Errorf("the copy may go on with the chain: %v", err)
	}
}

func TestAStrayShardSpoilsNoBackupThatLacksNotes(t *testing.T) {
	t.Parallel()
	c, next := newTwins(t)
	lost := c.addShard(1, "")[0]
	c.addShard(3, "")
	a := c.startBackup(c.backupDirectory())
	(&rounds{t: t, client: c.client(pki.Process)}).run(1)
	a.awaitShipped()
	lost.stop()
	next.addShard(1, "")
	must.Pass(t, a.restoreInto(t.Context(), next, restore.Store{AcceptLoss: true}))
	restored, r := &archived{next, a.plan, a.archive}, &rounds{t: t, client: next.client(pki.Process)}
	r.run(3)
	at := restored.awaitShipped()
	must.Eventually(t, "the stray shard has shipped that instant", func() bool { return a.progress(1).Instant >= at })
	// v0.7.0 wrote none of these.
	for _, notes := range must.Have(filepath.Glob(a.plan.Target.Location + "/*/needs"))(t) {
		must.Pass(t, os.RemoveAll(notes))
	}
	r.wantAsOf(a.tablesAt(at, "rounds"), at)
}
