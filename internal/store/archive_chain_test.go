package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAShardThatReturnsWithOldDisksBeginsAnotherChain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s, snapshot := c.addShard(1, "")[0], c.dir+"/snapshot"
	a := c.startBackup(c.backupDirectory())
	s.stop()
	must.Pass(t, os.CopyFS(snapshot, os.DirFS(s.config.Dir)))
	s.start()
	undone := fill(t, c.store(), "undone", 300)
	before, former := a.awaitShipped(), a.progress(0).Chain
	s.stop()
	must.Pass(t, os.RemoveAll(s.config.Dir))
	must.Pass(t, os.Rename(snapshot, s.config.Dir))
	s.start()
	must.Eventually(t, "the shard has another chain", func() bool { p := a.progress(0); return p.Chain != former && p.Base != 0 })
	later := fill(t, c.store(), "later", 20)
	if got := contents(t, a.tablesAt(a.awaitShipped(), "later"), "later"); len(got) != len(later) {
		t.Errorf("%d of the %d later records are restored", len(got), len(later))
	}
	if got := contents(t, a.tablesAt(before, "undone"), "undone"); len(got) != len(undone) {
		t.Errorf("%d of the %d records that the disks lost are restored", len(got), len(undone))
	}
}

func TestAShardMakesUpForWhatTheTargetLoses(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"files", "log"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.addShard(1, "")
			a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
			r.run(1)
			was := a.progress(0)
			must.Pass(t, os.Rename(filepath.Join(a.plan.Target.Location, was.Chain, folder), c.dir+"/lost"))
			// If the audit finds the loss of the log first, the next base is in a chain that the shard then leaves.
			var base kv.Instant
			must.Eventually(t, "the shard has another base, and the log since", func() bool {
				base = a.progress(0).Base
				return base > was.Base && a.catalog().Restores(base)
			})
			wantValues(t, a.tablesAt(base, "rounds"), "1", roundKeys()...)
		})
	}
}

func TestARestoreGoesBackToTheBaseBeforeADamagedOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s := c.addShard(1, "")[0]
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	r.run(1)
	first := a.progress(0).Base
	a.plan.Given++
	must.Eventually(t, "the shard has another base", func() bool { return a.progress(0).Base > first })
	a.awaitShipped()
	s.stop()
	last := a.catalog().At(a.catalog().Latest())[0]
	must.Pass(t, os.WriteFile(fmt.Sprintf("%s/%s/bases/%d-%d", a.plan.Target, last.Name, last.Base.Index, last.Base.Instant), nil, 0o600))
	wantValues(t, a.tablesAt(0, "rounds"), "1", roundKeys()...)
}

// A server that was paused during the stop still has the plan when it comes to lead.
func TestAShardRefusesAPlanFromBeforeItsStop(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s := c.addShard(1, "")[0]
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	must.Pass(t, c.manager.PlanBackup(t.Context(), s.config.Address, manage.BackupPlan{Given: a.plan.Given + 1}))
	must.Eventually(t, "the backup has stopped", func() bool { p := a.progress(0); return p.Plan > a.plan.Given && p.Stopped() })
	s.stop()
	s.start()
	must.Eventually(t, "the shard answers", func() bool { return a.progress(0).Plan != 0 })
	soon := kv.InstantOf(time.Now().Add(2 * time.Second))
	must.Eventually(t, "the other shard has shipped twice", func() bool {
		if p := a.progress(0); !p.Stopped() {
			t.Fatalf("the stopped shard ships again: %+v", p)
		}
		return a.progress(1).Instant > soon
	})
}

func TestTheDefaultInstantIsFromBeforeAnAddedShardThatNeverShipped(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	kept := fill(t, c.store(), "kept", 50)
	c.addShard(1, "")
	now := kv.InstantOf(time.Now())
	must.Eventually(t, "the first shard has shipped the move", func() bool { return a.progress(0).Instant > now })
	if got := contents(t, a.tablesAt(0, "kept"), "kept"); len(got) != len(kept) {
		t.Errorf("%d of %d records are restored", len(got), len(kept))
	}
}

func TestWritesAfterAnOutageAreDatedAfterIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s, other := c.addShard(1, "")[0], c.addShard(1, "")[0]
	c.startBackup(c.backupDirectory())
	key := kv.Key{Space: "t", Name: "k"}
	for c.shards.Owner(key.Slot()) != 0 {
		key.Name += "k"
	}
	other.stop() // So no majority tells the first shard the time before it is written to.
	s.stop()
	s.start()
	writer, sent := c.client(pki.Process), kv.InstantOf(time.Now())
	_, _, err := writer.Swap(t.Context(), kv.Write{Key: key, Value: []byte("v")})
	must.Pass(t, err)
	if writer.Instant() < sent {
		t.Errorf("a write that was sent at %v is dated %v", sent, writer.Instant())
	}
}

func TestALeaderThatBeganFromACopyShipsTheLogOfTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	a, r := c.startBackup(c.backupDirectory()), &rounds{t: t, client: c.client(pki.Process)}
	must.Pass(t, os.Rename(a.plan.Target.Location, c.dir+"/away"))
	r.run(3)
	fresh := servers[(slices.Index(servers, c.serving(servers))+1)%3]
	fresh.stop()
	must.Pass(t, os.RemoveAll(fresh.config.Dir))
	fresh.start()
	must.Eventually(t, "the emptied replica leads", func() bool {
		leader := c.serving(servers)
		_ = c.manager.HandOver(t.Context(), leader.config.Address, fresh.config.Address) // It is refused until that one is ready.
		return leader == fresh
	})
	must.Pass(t, os.Rename(c.dir+"/away", a.plan.Target.Location))
	a.awaitShipped()
	must.Pass(t, a.catalog().CheckGaps())
	r.wantAsOf(a.tablesAt(r.committed[1], "rounds"), r.committed[1])
}

func TestOldDisksThatNeverServedCostARestoreNoWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s, old, later := c.addShard(1, "")[0], c.dir+"/old", c.dir+"/later"
	a := c.startBackup(c.backupDirectory())
	at := a.awaitShipped()
	s.stop()
	must.Pass(t, os.CopyFS(old, os.DirFS(s.config.Dir)))
	s.start()
	fill(t, c.store(), "later", 300)
	a.awaitShipped()
	swap := func(out, in string) {
		s.stop()
		must.Pass(t, os.Rename(s.config.Dir, out))
		must.Pass(t, os.Rename(in, s.config.Dir))
		s.start()
	}
	swap(later, old)
	must.Pass(t, c.manager.Stop(t.Context(), 0))
	must.Eventually(t, "the old disks have shipped their stop", func() bool {
		a.progress(0)
		return slices.ContainsFunc(a.catalog(), func(c *archive.Chain) bool { return c.End().State == archive.Stopped })
	})
	swap(old, later)
	a.awaitShipped()
	must.Pass(t, a.restoreInto(t.Context(), c, restore.Store{At: at, Replace: true}))
}

func TestAShorterRetentionPrunesThoughTheTargetCannotNoteIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	first := a.awaitShipped()
	a.plan.Given++
	must.Eventually(t, "the shard has another base", func() bool { return a.progress(0).Base > first })
	a.awaitShipped()
	a.plan.Given, a.plan.Retention, a.plan.InForce = a.plan.Given+1, time.Microsecond, kv.InstantOf(time.Now())
	// A folder under the order's name fails its put.
	must.Pass(t, os.Mkdir(fmt.Sprintf("%s/orders/%d-%d", a.plan.Target.Location, a.plan.Given, a.plan.Retention), 0o700))
	must.Eventually(t, "the first instant is pruned", func() bool { return a.progress(0).Problem != "" && !a.catalog().Restores(first) })
}
