package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

// follower starts a standby with a name, and returns once it streams.
func follower(t *testing.T, upstream *localpg.Server, name string) *localpg.Server {
	t.Helper()
	standby := must.Have(upstream.NewFollower(name))(t)
	t.Cleanup(func() { must.Pass(t, standby.Close()) })
	must.Pass(t, standby.Await("SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')"))
	return standby
}

// addFailingOverShard returns a shard of two servers, whose primary has the given synchronous_standby_names.
func (c *cluster) addFailingOverShard(primary *localpg.Server, names string) []*server {
	c.failsOver = true
	must.Pass(c.t, errors.Join(primary.Set("synchronous_standby_names", names),
		primary.Await("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync' AND replay_lsn IS NOT NULL)")))
	return c.addRemindedShard(2, primary.URL(primary.Address))
}

// catchUp returns once a standby has replayed all that the primary has now.
func catchUp(t *testing.T, standby, primary *localpg.Server) {
	var position string
	must.Pass(t, primary.Scan("SELECT pg_current_wal_flush_lsn()::text", &position))
	must.Pass(t, standby.Await("SELECT pg_last_wal_replay_lsn() >= '"+position+"'"))
}

// loseZone ends the primary and the first server, which alone has made the last write. The machines are silent from then on.
// The second server has been stopped, and then gets the database that successor returns.
func (c *cluster) loseZone(servers []*server, primary *localpg.Server, successor func() *localpg.Server) {
	c.confirmAndFallSilent()
	servers[0].stop()
	primary.Crash()
	c.machinesSilent.Store(true)
	servers[1].restartOn(successor())
}

func TestARecordedStandbyTakesOverWithoutAWitness(t *testing.T) {
	t.Parallel()
	for _, names := range []string{"*", "near", "FIRST 1 (near, far)"} {
		t.Run(names, func(t *testing.T) {
			t.Parallel()
			primary, c := startPostgres(t), newCluster(t)
			near := follower(t, primary, "near")
			servers := c.addFailingOverShard(primary, names)
			follower(t, primary, "far")
			seen := c.shownMark()
			servers[1].stop()
			c.loseZone(servers, primary, func() *localpg.Server { promote(t, near); return near })
			c.remind(seen, servers[1])
			must.Pass(t, c.readConfirmed())
			c.awaitService()
		})
	}
}

func TestAStandbyThatWasNotRecordedDoesNotTakeOver(t *testing.T) {
	t.Parallel()
	promoted := func(t *testing.T, s *localpg.Server) { must.Pass(t, s.Start()); promote(t, s) }
	for name, test := range map[string]struct {
		synchronous, other string
		cascades           bool
		takeOver           func(*testing.T, *localpg.Server)
	}{
		"a spare":                  {"near", "far", false, promoted},
		"a standby of the standby": {"near", "far", true, promoted},
		"one of two with no names": {"", "", true, promoted},
		"one that has restarted since": {"near", "far", false, func(t *testing.T, s *localpg.Server) {
			promoted(t, s)
			s.Crash()
			must.Pass(t, s.Start())
		}},
		"one that was started as a primary": {"near", "far", false, func(t *testing.T, s *localpg.Server) {
			must.Pass(t, s.StartAsPrimary())
			startStandby(t, s)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary, c := startPostgres(t), newCluster(t)
			upstream := follower(t, primary, test.synchronous)
			servers := c.addFailingOverShard(primary, "*")
			if !test.cascades {
				upstream = primary
			}
			servers[1].stop()
			other, seen := follower(t, upstream, test.other), c.shownMark()
			catchUp(t, other, primary)
			other.Crash()
			c.loseZone(servers, primary, func() *localpg.Server { test.takeOver(t, other); return other })
			c.machinesSilent.Store(false) // Their leases have ended.
			c.remind(seen, servers[1])
			must.Eventually(t, "the server asks for the operator", func() bool {
				in := c.manager.Inspect(t.Context(), c.shards.Shards[0])
				return in.Doubtful && in.Unrecorded
			})
			wantNoService(t, c.store())
		})
	}
}

// It shows just what the primary shows after a power cut. With a standby that is built from it, the whole group has gone back.
func TestAStandbyThatIsStartedAsThePrimaryUnderItsName(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	near := follower(t, primary, "near")
	servers := c.addFailingOverShard(primary, "near")
	servers[1].stop()
	namesake, seen := follower(t, primary, primary.Name), c.shownMark()
	catchUp(t, namesake, primary)
	namesake.Crash()
	c.loseZone(servers, primary, func() *localpg.Server {
		near.Crash()
		must.Pass(t, namesake.StartAsPrimary())
		follower(t, namesake, "near")
		return namesake
	})
	c.machinesSilent.Store(false) // Their leases have ended.
	c.remind(seen, servers[1])
	knownbug.Expect(t, "namesake-standby-passes-for-primary", c.readConfirmed())
}

func TestAStandbyThatWasDroppedLacksACommitThatTheManagersHaveLogged(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	dropped := follower(t, primary, "near")
	servers := c.addFailingOverShard(primary, "near, far")
	follower(t, primary, "far")
	seen := c.shownMark()

	c.logFrozen.Store(true)
	dropped.Crash()
	must.Pass(t, primary.Await("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'far' AND sync_state = 'sync')"))
	wantNoService(t, c.store())
	c.logFrozen.Store(false)
	must.Eventually(t, "the spare has taken its place", func() bool {
		_, err := c.store().Get(t.Context(), anyKey)
		return err == nil
	})

	// Its own rows still name it as synchronous. The second server forgets its last commit, which may be the one that dropped it.
	servers[1].stop()
	servers[1].config.Dir = t.TempDir()
	c.loseZone(servers, primary, func() *localpg.Server {
		must.Pass(t, dropped.Start())
		promote(t, dropped)
		return dropped
	})
	c.remind(seen, servers[1])
	c.wantStopBeforeAbsence(c.store(), anyKey)
}

func TestRestoredManagersVouchForNoPromotion(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	dropped := follower(t, primary, "near")
	servers := c.addFailingOverShard(primary, "near, far")
	follower(t, primary, "far")
	seen := c.shownMark()
	servers[1].stop()
	must.Pass(t, dropped.Set("primary_conninfo", ""))
	must.Eventually(t, "the spare has taken its place", func() bool {
		client := c.client(pki.Process)
		defer client.Close() // It must not be left to testify.
		_, err := client.Get(t.Context(), anyKey)
		return err == nil && c.fence.Load() != nil
	})

	servers[1].config.Dir = t.TempDir()
	c.loseZone(servers, primary, func() *localpg.Server {
		promote(t, dropped)
		for _, s := range servers {
			s.stopReminders()
		}
		c.managersRestored = true
		c.fence.Store(nil)
		return dropped
	})
	c.remind(seen, servers[1])
	must.Eventually(t, "the server asks for a verdict", func() bool { return c.manager.Inspect(t.Context(), c.shards.Shards[0]).Doubtful })
	wantNoService(t, c.store())
}

func TestServersThatRanOnProveAStandbyThatHasNoName(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	standby := follower(t, primary, "")
	c.failsOver = true
	must.Pass(t, errors.Join(primary.Set("synchronous_standby_names", "*"),
		primary.Await("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync' AND replay_lsn IS NOT NULL)")))
	c.addRemindedShard(2, primary.URL(primary.Address, standby.Address))
	c.awaitSureServers()
	c.confirmAndFallSilent()
	c.machinesSilent.Store(true)
	primary.Crash()
	promote(t, standby)
	must.Pass(t, c.readConfirmed())
	must.Eventually(t, "the shard serves", func() bool { return confirms(t, c.store(), time.Second) })
}

// A primary shows that it was once a standby until it restarts, and rows of the previous release have no record.
func TestAnEarlierPromotionDoesNotHoldUpAnUpgrade(t *testing.T) {
	t.Parallel()
	former, c := startPostgres(t), newCluster(t)
	primary := startStandby(t, former)
	former.Crash()
	promote(t, primary)
	c.failsOver = true
	servers := c.addShard(2, primary.URL(primary.Address))
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Format: kv.FencingFormat}))
	c.remind(kv.Mark{}, servers...)
	c.confirmAndFallSilent()
	seen := c.shownMark()
	restartTogether(servers, func(string) error { return nil })
	c.remind(seen, servers...)
	c.awaitService()
}
