package manager_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// These tests run on simulated time, so their minutes cost little.

// backedUp is a cluster with a target for a continuous backup.
type backedUp struct {
	*cluster
	target  manage.BackupTarget
	archive *archive.Archive
	// address is the server of its first shard, and stopStore ends that.
	address   string
	stopStore func()
}

func simulateBackup(t *testing.T, test func(*backedUp)) {
	simulate(t, func(t *testing.T) {
		b := &backedUp{cluster: startCluster(t, 1, 0, shortLease), target: manage.BackupTarget{Location: t.TempDir()}}
		b.address, b.stopStore = b.addStore()
		b.archive = must(archive.Open(b.target))(t)
		b.ok(b.claim())
		test(b)
	})
}

func (b *backedUp) claim() error {
	return b.archive.Claim(b.Context(), archive.Owner{Cluster: b.dialer(pki.Store).Credential.Cluster(), Store: must(b.Stores(b.Context()))(b.T).Store()})
}

// startBackup returns an instant that the backup restores.
func (b *backedUp) startBackup(retention time.Duration) kv.Instant {
	b.ok(b.PlanBackup(b.Context(), manage.BackupPlan{Target: b.target, Retention: retention}))
	b.eventually("the backup is whole", func() bool { return !b.status().Store.Backup.Copying })
	at := b.catalog().Latest()
	b.equal(at != 0, true)
	return at
}

func (b *backedUp) catalog() archive.Catalog {
	return must(b.archive.Catalog(b.Context(), archive.EveryShard))(b.T)
}

// saveManagers returns what takes the managers back to the present.
func (b *backedUp) saveManagers() (goBack func(forgetShards bool)) {
	file := must(os.Create(filepath.Join(b.TempDir(), "backup")))(b.T)
	b.ok(b.Backup(b.Context(), file))
	b.ok(file.Close())
	return func(forgetShards bool) {
		b.emptyManager()
		b.ok(b.Restore(b.Context(), file.Name(), forgetShards))
	}
}

func (b *backedUp) wantShipping(want bool) {
	b.Helper()
	time.Sleep(5 * time.Second)
	before := b.catalog().Latest()
	time.Sleep(3 * time.Second)
	b.equal(b.catalog().Latest() > before, want)
}

func (b *backedUp) wantProblem(words string) {
	b.Helper()
	if h := b.status().Store.Backup; h == nil || !strings.Contains(h.Problem, words) {
		b.Fatalf("the backup is %+v, and its problem should have %q", h, words)
	}
}

// briefRetention has a base shipped, and the target pruned, every 3 s.
const briefRetention = 6 * time.Second

func TestALostShardAgesTheBackupAndHoldsBackItsPruning(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		_, lose := b.addStore()
		first := b.startBackup(briefRetention)
		b.eventually("the first instant is pruned", func() bool { return !b.catalog().Restores(first) })
		lose()
		time.Sleep(7 * briefRetention) // The next pruning is 30 s after the last.
		latest := b.catalog().Latest()
		b.equal(len(b.catalog().At(latest)), 2)
		for range 2 {
			b.wantProblem("shard 2")
			if excess := b.status().Store.Backup.AgeSeconds - time.Since(latest.Time()).Seconds(); excess < -1 || excess > 6 {
				b.Errorf("the age is %v s above that of the last instant which can be restored", excess)
			}
			b.equal(slices.ContainsFunc(b.status().Notices, func(n notice.Notice) bool { return n.Kind == "backup_failing" }), true)
			b.startManager(b.stopLeader())
			time.Sleep(briefRetention)
		}
	})
}

func TestManagersFromBeforeABackupDoNotEndIt(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		goBack := b.saveManagers()
		b.startBackup(time.Hour)
		goBack(false)
		b.wantShipping(true)
		b.wantProblem("backup start")
		b.startBackup(time.Hour)
		b.equal(b.status().Store.Backup.Problem, "")
	})
}

func TestManagersFromBeforeAStopDoNotResumeTheBackup(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.startBackup(time.Hour)
		goBack := b.saveManagers()
		b.ok(b.PlanBackup(b.Context(), manage.BackupPlan{}))
		b.wantShipping(false)
		goBack(false)
		b.wantShipping(false)
		b.equal(b.status().Store.Backup == nil, true)
	})
}

func TestRestoredManagersDoNotShortenTheRetention(t *testing.T) {
	for name, storeIsLost := range map[string]bool{"the store runs on": false, "the store is lost too": true} {
		t.Run(name, func(t *testing.T) {
			simulateBackup(t, func(b *backedUp) {
				b.startBackup(briefRetention)
				goBack := b.saveManagers()
				at := b.startBackup(time.Hour)
				if storeIsLost {
					b.stopStore()
					b.startStore(b.address)
				}
				goBack(false)
				if storeIsLost {
					must(b.ResetShards(b.Context()))(b.T)
				}
				time.Sleep(8 * briefRetention)
				b.equal(b.catalog().Restores(at), true)
				b.wantShipping(true)
				b.wantProblem("backup start")
			})
		})
	}
}

func TestRestoredManagersGoOnWithAPlanThatTheShardsConfirm(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.startBackup(briefRetention)
		b.saveManagers()(false)
		b.wantShipping(true)
		at := b.catalog().Latest()
		b.eventually("the instant is pruned", func() bool { return !b.catalog().Restores(at) })
		b.equal(b.status().Store.Backup.Problem, "")
	})
}

func TestAForgottenStoreStopsShippingUnlessARehearsalForgotIt(t *testing.T) {
	for name, rehearsal := range map[string]bool{"shard forget": false, "rehearsal": true} {
		t.Run(name, func(t *testing.T) {
			simulateBackup(t, func(b *backedUp) {
				b.startBackup(time.Hour)
				if rehearsal {
					b.saveManagers()(true)
				} else {
					b.ok(b.ForgetShards(b.Context()))
				}
				b.wantShipping(rehearsal)
				b.addStore()
				b.wantProblem("another store")
				if err := b.claim(); err == nil || !strings.Contains(err.Error(), "another store") {
					b.Errorf("the new store's claim of the target gave %v", err)
				}
			})
		})
	}
}

func TestAMendedTargetIsSoonNoProblem(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.startBackup(briefRetention)
		files, away := filepath.Join(b.target.Location, b.catalog()[0].Name, "files"), filepath.Join(b.TempDir(), "away")
		b.ok(errors.Join(os.Rename(files, files+"-away"), os.WriteFile(files, nil, 0o600)))
		time.Sleep(briefRetention * 3 / 4) // A base fails.
		b.ok(errors.Join(os.Remove(files), os.Rename(files+"-away", files), os.Rename(b.target.Location, away)))
		time.Sleep(2 * time.Second)
		b.wantProblem("shard 1")
		b.ok(os.Rename(away, b.target.Location))
		time.Sleep(4 * time.Second)
		b.equal(b.status().Store.Backup.Problem, "")
	})
}

func TestADefaultRetentionShortensNone(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.startBackup(1000 * time.Hour)
		for range 2 {
			b.ok(b.PlanBackup(b.Context(), manage.BackupPlan{Target: b.target, Retention: time.Hour, AtLeastAsBefore: true}))
			b.equal(b.status().Store.Backup.Retention, "1000h0m0s")
			b.ok(b.PlanBackup(b.Context(), manage.BackupPlan{}))
		}
	})
}

func TestARemovalWaitsUntilTheShardsLastWritesAreBackedUp(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		_, stop := b.addStore()
		b.startBackup(time.Hour)
		away, removal := filepath.Join(b.TempDir(), "away"), admin.Rearrangement{Shard: 1, Remove: true}
		b.ok(os.Rename(b.target.Location, away))
		time.Sleep(2 * time.Second)
		at := kv.InstantOf(time.Now())
		if err := b.Rearrange(b.Context(), removal); err == nil || !strings.Contains(err.Error(), "keep its servers running") {
			b.Fatalf("while the target was away, the removal gave %v", err)
		}
		b.ok(os.Rename(away, b.target.Location))
		b.eventually("the removal has ended", func() bool { return b.Rearrange(b.Context(), removal) == nil })
		stop()
		b.wantShipping(true)
		b.equal(len(b.catalog().At(at)), 2)
	})
}
