package store_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestDisksThatLackOnlyTheCommitsSinceTheLastReminderDoNotServe(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	seen := c.shownMark()
	restartTogether(servers, func(dir string) error { return os.CopyFS(dir+".old", os.DirFS(dir)) })
	c.remind(seen, servers...)
	overwrite(t, c.store(), anyKey, "confirmed")

	// The servers stop before the managers have looked again.
	restartTogether(servers, func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)) })
	c.remind(seen, servers...)
	c.wantStopBeforeAbsence(c.store(), anyKey)
}

func TestAStaleReminderDoesNotVouchForOldDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	others, away := servers[:2], servers[2]
	c.remind(c.shownMark(), servers...)
	away.stopReminders()
	for _, s := range others {
		s.stop()
	}
	began := time.Now()
	must.Eventually(t, "its reminder is old", func() bool { return time.Since(began) > 2*kv.TestifyWithin })

	// No server can tell these disks from old ones.
	restartTogether(others, func(string) error { return nil })
	leader := c.serving(servers)
	if confirms(t, c.store(), 2*time.Second) {
		t.Error("the shard serves before the managers have spoken")
	}
	c.remind(c.shownMark(), leader)
	overwrite(t, c.store(), anyKey, "later")
}

// storeWithout returns a client that cannot reach one server.
func (c *cluster) storeWithout(s *server) kv.Store {
	hangsUp := proxy(c.t, clientHost, func() string { return "" }, nil)
	c.detours = map[string]string{s.config.Address: hangsUp}
	defer func() { c.detours = nil }()
	return c.store()
}

func betweenServers(from, to string) bool {
	return from != to && from != clientHost && to != clientHost
}

// confirms reports whether a client gets a write confirmed within some time.
func confirms(t *testing.T, s kv.Store, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	_, won, _ := s.Swap(ctx, kv.Write{Key: anyKey, Always: true, Value: []byte("confirmed")})
	return won
}

// wantNoService tries a client for longer than any lease would hold it up.
func wantNoService(t *testing.T, s kv.Store) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*manage.DatabaseLeaseOver)
	defer cancel()
	if record, err := s.Get(ctx, anyKey); err == nil {
		t.Errorf("a second database has answered with %+v", record)
	}
	if confirms(t, s, time.Second) {
		t.Error("a second database has confirmed a write")
	}
}

func TestServersThatAreCutApartDoNotServeTwoDatabases(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	servers := c.addRemindedShard(2, original.URL(original.Address))
	staying, moved := servers[0], servers[1]
	seen := c.shownMark()
	moved.stop()
	c.network.block(betweenServers)
	served, other := c.storeWithout(moved), c.storeWithout(staying)
	moved.restartOn(copyOf(t, original))
	c.remind(seen, servers...)

	// The copy lacks nothing yet, so either database may serve.
	must.Eventually(t, "a database confirms a write", func() bool {
		served, other = other, served
		return confirms(t, served, time.Second)
	})
	wantNoService(t, other)
}

func TestAServerThatOnlyClientsReachStopsBeforeACopyServes(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	servers := c.addRemindedShard(2, original.URL(original.Address))
	staying, moved := servers[0], servers[1]
	seen := c.shownMark()
	staying.stopReminders()
	ofOriginal, ofCopy, copied := c.storeWithout(moved), c.storeWithout(staying), copyOf(t, original)
	c.network.block(betweenServers)
	moved.config.Dir = t.TempDir()
	moved.restartOn(copied)
	c.remind(seen, moved)
	must.Eventually(t, "the copy serves, as after a failover", func() bool { return confirms(t, ofCopy, time.Second) })
	wantNoService(t, ofOriginal)
}

func TestAPostgresShardOutlastsItsLeasesWithoutManagersOrWithoutAServer(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	servers, client := c.addRemindedShard(2, database.URL(database.Address)), c.store()
	outlast := func(what string) {
		began := time.Now()
		must.Eventually(t, what, func() bool {
			return time.Since(began) > manage.DatabaseLeaseOver && confirms(t, client, kv.RetryTimeout)
		})
	}
	for _, s := range servers {
		s.stopReminders()
	}
	outlast("the shard serves with no manager")
	c.remind(c.shownMark(), servers...)
	servers[0].stop()
	database.Crash()
	must.Pass(t, database.Start())
	outlast("one server serves the restarted database")
}
