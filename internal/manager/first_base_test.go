package manager_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// startBackup returns a check that the store can, in the end, be restored to every instant since a time.
func (c *cluster) startBackup() (wantAllSince func(time.Time)) {
	target := manage.BackupTarget{Location: c.TempDir()}
	backup := must(archive.Open(target))(c.T)
	c.ok(backup.Claim(c.Context(), archive.Owner{Cluster: c.Dialer.Credential.Cluster(), Store: c.storeClient().Map().Store()}))
	c.ok(c.PlanBackup(c.Context(), manage.BackupPlan{Target: target, Retention: time.Hour}))
	var catalog archive.Catalog
	awaitShipped := func() time.Time {
		now := time.Now()
		c.eventually("the backup has the present", func() bool {
			time.Sleep(100 * time.Millisecond)
			catalog = must(backup.Catalog(c.Context(), archive.EveryShard))(c.T)
			return catalog.Latest() >= kv.InstantOf(now)
		})
		return now
	}
	awaitShipped()
	return func(at time.Time) {
		for end := awaitShipped(); !at.After(end); at = at.Add(10 * time.Millisecond) {
			if !catalog.Restores(kv.InstantOf(at)) {
				c.Fatalf("the backup has %v, and not %v", catalog.Windows(), kv.InstantOf(at))
			}
		}
	}
}

func TestTheFirstSecondsOfAnAddedShardCanBeRestored(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, withCard(""))
		wantAllSince, began := c.startBackup(), time.Now()
		c.addStore()
		wantAllSince(began)
	})
}

func TestTheFirstSecondsOfAGenerationCanBeRestored(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		address, stop := c.addStore()
		c.deployAll(withCard(""))
		wantAllSince := c.startBackup()
		stop()
		c.startStore(address)
		must(c.ResetShards(t.Context()))(t)
		c.eventually("the build serves", func() bool { return c.status().Serving > 1 })
		wantAllSince(time.Now())
	})
}

func TestADoubtedPlanHidesNoFailureOfTheBackup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		address, stop := c.addStore()
		c.deployAll(withCard(""))
		c.startBackup()
		restore := c.backUp()
		stop()
		c.ok(os.RemoveAll(c.status().Store.Backup.Target))
		c.startStore(address)
		restore(false)
		must(c.ResetShards(t.Context()))(t)
		c.eventually("the build serves, and status has the shard's problem", func() bool {
			status := c.status()
			return status.Serving != 0 && strings.Contains(status.Store.Backup.Problem, "no backup can be read")
		})
	})
}
