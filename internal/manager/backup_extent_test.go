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
	"github.com/placewell/placewell/internal/store/backup/archive"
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
		// deleted returns a pattern of paths within the second shard's chain.
		deleted func(*archive.Chain) string
		jumps   bool
	}{
		"a whole chain":        {func(*archive.Chain) string { return "." }, true},
		"the bases' files":     {func(*archive.Chain) string { return "files" }, true},
		"the log":              {func(*archive.Chain) string { return "log" }, true},
		"only the oldest base": {func(c *archive.Chain) string { return fmt.Sprintf("bases/*-%d", c.Bases[0].Instant) }, true},
		"only some old log": {func(c *archive.Chain) string {
			log := c.Runs[0].Through(c.Bases[1].Instant)
			return fmt.Sprintf("log/%020d-*", log[len(log)-3].After)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBackup(t, func(b *backedUp) {
				b.addStore()
				b.startBackup(time.Hour)
				time.Sleep(6 * time.Second)
				b.startBackup(time.Hour) // Each shard ships a second base.
				time.Sleep(3 * time.Second)
				oldest := b.status().Store.Backup.Oldest
				b.equal(b.showsOldest() && !b.noticesLoss(), true)

				second := b.catalog()[1]
				for _, path := range must(filepath.Glob(filepath.Join(b.target.Location, second.Name, c.deleted(second))))(b.T) {
					b.ok(os.RemoveAll(path))
				}
				time.Sleep(10 * time.Second) // The target is checked every 5 s, and a new base takes a few more.
				for range 2 {
					h := b.status().Store.Backup
					if h.Problem != "" || !strings.Contains(h.Lost, "has lost instants") || !b.noticesLoss() || h.Oldest.After(oldest) != c.jumps {
						b.Fatalf("the backup went back to %v, and is now %v, with %q and %q", oldest, h, h.Problem, h.Lost)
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

// Without its last tenure, a shard's log would seem to be another cluster's since the election.
func TestAShardMakesUpForLostNotes(t *testing.T) {
	for _, kind := range []string{"tenure", "dated"} {
		t.Run(kind, func(t *testing.T) {
			simulateBackup(t, func(b *backedUp) {
				b.addStore()
				b.startBackup(time.Hour)
				notes := filepath.Join(b.target.Location, b.catalog()[1].Name, "needs", kind+"-*")
				earlier := must(filepath.Glob(notes))(b.T)
				b.startManager(b.stopLeader())
				time.Sleep(6 * time.Second)
				for _, path := range must(filepath.Glob(notes))(b.T) {
					if kind == "dated" || !slices.Contains(earlier, path) {
						b.ok(os.Remove(path))
					}
				}
				b.wantShipping(true)
				b.equal(b.noticesLoss(), true)
				b.equal(len(must(filepath.Glob(notes))(b.T)) > 0, true)
			})
		})
	}
}
