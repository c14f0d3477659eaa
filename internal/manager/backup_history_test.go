package manager_test

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestAContestedBackupIsAProblemAndGoesOnUnpruned(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		first := b.startBackup(time.Minute)
		own := must(b.BackupHistory(b.Context()))(b.T)
		rehearsal := manage.BackupHistory{Chains: []string{"another"}, Former: []manage.FormerChain{{Name: own.Chains[0]}}}
		b.ok(b.archive.Note(b.Context(), rehearsal))
		b.eventually("status shows the contest", func() bool { return strings.Contains(b.status().Store.Backup.Problem, "another history") })
		time.Sleep(2 * time.Minute)
		chosen := must(b.archive.Choose(b.Context(), archive.Choice{Name: archive.NameOf(own), Own: b.BackupHistory, Cluster: own.Cluster}))(b.T)
		b.equal(chosen.Restores(first), true)
		b.equal(time.Since(chosen.Latest().Time()) < 5*time.Second, true)
	})
}

func TestManagersThatAreRestoredTwiceDoNotShortenTheRetention(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.startBackup(briefRetention)
		goBack := b.saveManagers()
		at := b.startBackup(time.Hour)
		b.stopStore()
		b.startStore(b.address)
		goBack(false)
		must(b.ResetShards(b.Context()))(b.T)
		b.wantShipping(true)
		goBack(false)
		time.Sleep(8 * briefRetention)
		b.equal(b.catalog().Restores(at), true)
		b.equal(must(b.archive.LastRetention(b.Context(), 0))(b.T), time.Hour)
	})
}

func TestManagersThatAreRestoredTwiceDoNotPruneAStoppedBackup(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.startBackup(briefRetention)
		goBack := b.saveManagers()
		b.ok(b.PlanBackup(b.Context(), manage.BackupPlan{}))
		b.wantShipping(false)
		at := b.catalog().Latest()
		b.stopStore()
		b.startStore(b.address)
		goBack(false)
		must(b.ResetShards(b.Context()))(b.T)
		b.wantShipping(true)
		goBack(false)
		time.Sleep(8 * briefRetention)
		b.equal(b.catalog().Restores(at), true)
		b.wantProblem("backup start")
	})
}
