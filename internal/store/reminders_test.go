package store_test

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// remind is a leading manager that tells some servers of the first shard what it has seen, until each is restarted.
func (c *cluster) remind(seen kv.Mark, servers ...*server) {
	seen.Shard = c.shards.ID(0)
	for _, s := range servers {
		s.stopReminders()
		ctx, cancel := context.WithCancel(c.t.Context())
		address, reminder := s.config.Address, manage.Reminder{Seen: seen, Lasting: true, Recent: !c.managersRestored}
		send := func() bool {
			reminder.Fence = *cmp.Or(c.fence.Load(), new(kv.Mark))
			reminder.Generations = *cmp.Or(c.required.Load(), new(kv.Generations))
			standing, err := c.manager.Remind(ctx, address, reminder)
			if standing.Fenced && standing.After(reminder.Fence) && !c.logFrozen.Load() {
				c.fence.Store(&standing.Mark)
			}
			reminder.Since = standing.Stopwatch
			if verdict := reminder; err == nil && standing.Doubt != 0 && standing.Unrecorded == 0 && !c.machinesSilent.Load() {
				verdict.Verdict = &kv.Verdict{Doubt: standing.Doubt}
				_, err = c.manager.Remind(ctx, address, verdict)
			}
			return err == nil && c.grantor.Answer(ctx, address, standing.Bid, reminder) == nil
		}
		for range 2 {
			must.Eventually(c.t, "the server is reminded", send)
		}
		var sending sync.WaitGroup
		sending.Go(func() {
			for sleep.For(ctx, 100*time.Millisecond) {
				send()
			}
		})
		s.stopReminders = func() { cancel(); sending.Wait() }
		c.t.Cleanup(s.stopReminders)
	}
}

// addRemindedShard adds a first shard, which expects reminders.
func (c *cluster) addRemindedShard(count int, database string) []*server {
	servers := c.addShard(count, database)
	must.Pass(c.t, c.manager.Configure(c.t.Context(), kv.Settings{Format: kv.RowFormat}))
	c.remind(kv.Mark{}, servers...)
	fill(c.t, c.store(), "first", 1)
	return servers
}

func (c *cluster) shownMark() (mark kv.Mark) {
	must.Eventually(c.t, "the shard shows a mark", func() bool {
		mark = c.manager.Inspect(c.t.Context(), c.shards.Shards[0]).Mark
		return mark.Clock != 0
	})
	return mark
}

// restartTogether gives each server's directory to change while all are stopped.
func restartTogether(servers []*server, change func(dir string) error) {
	for _, s := range servers {
		s.stop()
	}
	for _, s := range servers {
		must.Pass(s.t, change(s.config.Dir))
		s.start()
	}
}

// writeAndLeave makes writes of which no client is left to testify.
func (c *cluster) writeAndLeave() {
	writer := c.client(pki.Process)
	defer writer.Close()
	fill(c.t, writer, "lost", 10)
}

var anyKey = kv.Key{Space: "any", Name: "key"}

func TestAShardWithOldDisksNeverServes(t *testing.T) {
	t.Parallel()
	c, snapshots := newCluster(t), t.TempDir()
	snapshot := func(dir string) string { return filepath.Join(snapshots, filepath.Base(dir)) }
	servers := c.addRemindedShard(3, "")
	seen := c.shownMark()
	restartTogether(servers, func(dir string) error { return os.CopyFS(snapshot(dir), os.DirFS(dir)) })
	c.remind(seen, servers...)
	c.writeAndLeave()
	seen = c.shownMark()

	restartTogether(servers, func(dir string) error {
		must.Pass(t, os.RemoveAll(dir))
		return os.Rename(snapshot(dir), dir)
	})
	c.wantRefusals(c.serving(servers), anyKey)
	c.remind(seen, servers...)
	c.wantRefusals(c.serving(servers), anyKey)
	c.resume(0)
	c.useKeys("after").want(ledger.Answered, true)
}

func TestALeaderThatTheManagersCannotReachIsRemindedByAFollower(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	before, seen := c.useKeys("before"), c.shownMark()
	restartTogether(servers, func(string) error { return nil })
	follower := servers[0]
	if c.serving(servers) == follower {
		follower = servers[1]
	}
	c.remind(seen, follower)
	before.want(ledger.Answered, true)
}

func TestTheManagersSpeakForAServerThatIsSilentWhenItsDatabaseGoesBack(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	servers := c.addRemindedShard(2, database.URL(database.Address))
	servers[1].stop()
	older := copyOf(t, database)
	c.writeAndLeave()
	seen := c.shownMark()
	servers[0].stop()
	database.Crash()

	servers[1].restartOn(older)
	wantNoService(t, c.store())
	c.wantRefusals(servers[1], anyKey)
	c.remind(seen, servers[1])
	must.Eventually(t, "the shard has stopped", func() bool { return c.stopped(0) })
}

func TestAnEmptiedTableDoesNotHideTheRestoreThatFollows(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	only := c.addRemindedShard(1, database.URL(database.Address))[0]
	older := copyOf(t, database)
	c.writeAndLeave()
	seen := c.shownMark()
	must.Pass(t, database.Exec(lockShard+"TRUNCATE placewell_rows"))
	must.Eventually(t, "the server has seen the shard empty", func() bool {
		return c.manager.CallRoll(t.Context(), c.shards.ID(0), c.shards.Shards[0])[0].Clock == 0
	})
	only.config.Dir = t.TempDir()
	only.restartOn(older)
	c.remind(seen, only)
	c.wantRefusals(c.serving([]*server{only}), anyKey)
	c.resume(0)
}
