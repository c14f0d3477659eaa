package manager_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
)

func (b *backedUp) noticesLoss() bool {
	status := b.status()
	listed := slices.ContainsFunc(status.Notices, func(n notice.Notice) bool { return n.Kind == "backup_lost" })
	return listed && status.Store.Backup.Lost != ""
}

func (b *backedUp) showsOldest() bool {
	return b.status().Store.Backup.Oldest.Equal(b.catalog().Oldest().Time())
}

func TestDeletedFilesOfABackupLeaveANotice(t *testing.T) {
	for name, c := range map[string]struct {
		// deleted chooses among the paths of the second shard's chain.
		deleted func(chain string, bases, log []string) []string
		jumps   bool
	}{
		"a whole chain":        {func(chain string, _, _ []string) []string { return []string{chain} }, true},
		"the bases' files":     {func(chain string, _, _ []string) []string { return []string{chain + "/files"} }, true},
		"the log":              {func(chain string, _, _ []string) []string { return []string{chain + "/log"} }, true},
		"only the oldest base": {func(_ string, bases, _ []string) []string { return bases[:1] }, true},
		"only some old log":    {func(_ string, _, log []string) []string { return log[3:5] }, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBackup(t, func(b *backedUp) {
				b.addStore()
				b.startBackup(time.Hour)
				time.Sleep(5 * time.Second)
				b.startBackup(time.Hour) // Each shard ships a second base.
				time.Sleep(3 * time.Second)
				oldest := b.status().Store.Backup.Oldest
				b.equal(b.showsOldest() && !b.noticesLoss(), true)

				second := b.catalog()[1]
				chain := filepath.Join(b.target.Location, second.Name)
				first := must(filepath.Glob(fmt.Sprintf("%s/bases/*-%d", chain, second.Bases[0].Instant)))(t)
				for _, path := range c.deleted(chain, first, must(filepath.Glob(chain+"/log/*"))(t)) {
					b.ok(os.RemoveAll(path))
				}
				time.Sleep(10 * time.Second) // The target is checked every 5 s, and a new base takes a few more.
				for range 2 {
					h := b.status().Store.Backup
					if h.Problem != "" || !strings.Contains(h.Lost, "has lost instants") || !b.noticesLoss() || h.Oldest.After(oldest) != c.jumps {
						t.Fatalf("the backup went back to %v, and is now %+v", oldest, h)
					}
					b.startManager(b.stopLeader())
					time.Sleep(5 * time.Second)
				}
				b.startBackup(time.Hour)
				time.Sleep(6 * time.Second)
				b.equal(b.noticesLoss(), false)
			})
		})
	}
}

func TestPruningMovesTheOldestInstantAndIsNoLoss(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.addStore()
		first := b.startBackup(briefRetention)
		for range 40 {
			time.Sleep(time.Second)
			b.equal(b.status().Store.Backup.Lost, "")
		}
		b.eventually("status shows the oldest instant", b.showsOldest)
		b.equal(b.catalog().Oldest() > first, true)
	})
}

func TestTheNoticeOfALossEndsWithTheRetention(t *testing.T) {
	simulateBackup(t, func(b *backedUp) {
		b.startBackup(20 * time.Second)
		time.Sleep(3 * time.Second)
		b.ok(os.RemoveAll(filepath.Join(b.target.Location, b.catalog()[0].Name)))
		time.Sleep(15 * time.Second)
		b.equal(b.noticesLoss(), true)
		time.Sleep(10 * time.Second)
		b.equal(b.noticesLoss(), false)
	})
}
