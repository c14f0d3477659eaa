package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

// confirmAndFallSilent writes anyKey by a client that never reaches the shard again.
func (c *cluster) confirmAndFallSilent() {
	writer := c.client(pki.Process)
	defer writer.Close()
	overwrite(c.t, writer, anyKey, "confirmed")
}

func (c *cluster) awaitService() {
	client := c.store()
	must.Eventually(c.t, "the shard serves", func() bool { return confirms(c.t, client, time.Second) })
}

// wantDoubt requires the first shard to serve nothing while machines are silent, and to serve once they have answered.
func (c *cluster) wantDoubt() {
	wantNoService(c.t, c.store())
	c.machinesSilent.Store(false)
	c.awaitService()
}

// readConfirmed gives an error if the first shard serves without anyKey.
func (c *cluster) readConfirmed() (wrong error) {
	reader := c.store()
	must.Eventually(c.t, "the shard answers or stops", func() bool {
		record, err := reader.Get(c.t.Context(), anyKey)
		if err == nil && record.Revision == 0 {
			wrong = errors.New("a confirmed record reads as absent")
		}
		return err == nil || c.stopped(0)
	})
	return wrong
}

func TestAServerThatRanOnDoubtsAMajorityThatRestarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	seen := c.shownMark()
	c.machinesSilent.Store(true)
	restartTogether(servers[1:], func(dir string) error { return os.RemoveAll(filepath.Join(dir, "parting")) }) // as after a crash
	c.remind(seen, servers...)
	c.wantDoubt()
}

func (c *cluster) vouchesForSomeTerm(s *server) bool {
	const asked, terms = kv.Doubt(2), 64
	for term := range uint64(terms) {
		answer, err := c.manager.RecallFor(c.t.Context(), s.config.Address, kv.Appeal{Doubt: asked, Term: term})
		if err == nil && answer.Verdict != nil && answer.Verdict.Doubt == asked {
			return true
		}
	}
	return false
}

func TestALeaderThatRestartsBesideAServerThatRanOnNeedsNoVerdict(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addRemindedShard(3, "")
	seen, leader := c.shownMark(), c.serving(servers)
	followers := slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return s == leader })
	followers[0].stop()
	follower := followers[1]
	// Chance decides which of the two is elected, so the follower's own verdict is asked for in each round too.
	for range 10 {
		must.Eventually(t, "the follower vouches for a leader", func() bool { return c.vouchesForSomeTerm(follower) })
		c.machinesSilent.Store(true)
		restartTogether([]*server{leader}, func(string) error { return nil })
		c.remind(seen, leader)
		if c.awaitService(); c.serving(servers) == leader {
			return
		}
		leader, follower = follower, leader
	}
}

// takeOverUnseen has a database take over from a server that nobody reaches. It is made before that server's last write.
func (c *cluster) takeOverUnseen(original *localpg.Server, makeSuccessor func() *localpg.Server) {
	servers := c.addRemindedShard(2, original.URL(original.Address))
	seen := c.shownMark()
	servers[1].stop()
	successor := makeSuccessor()
	c.confirmAndFallSilent()
	servers[0].stop()
	c.machinesSilent.Store(true)
	servers[1].restartOn(successor)
	c.remind(seen, servers[1])
}

func TestACopyDoesNotTakeOverFromAServerThatNobodyReaches(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	c.takeOverUnseen(original, func() *localpg.Server { return copyOf(t, original) })
	c.wantDoubt()
}

func TestServersThatRanOnProveARestartedDatabaseWithoutTheMachines(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	c.addRemindedShard(2, database.URL(database.Address))
	must.Eventually(t, "both servers have used the rows", func() bool {
		roll := c.manager.CallRoll(t.Context(), c.shards.ID(0), c.shards.Shards[0])
		return roll[0].Sure && roll[1].Sure
	})
	c.machinesSilent.Store(true)
	database.Crash()
	must.Pass(t, database.Start())
	c.awaitService()
}

// A zone's loss must need no operator, and a promoted standby does not show whether it was the synchronous one.
func TestAnAsynchronousStandbyDoesNotTakeOverFromAServerThatNobodyReaches(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	c.failsOver = true
	startStandby(t, primary)
	c.takeOverUnseen(primary, func() *localpg.Server {
		other := startStandby(t, primary)
		must.Pass(t, other.Await("SELECT pg_last_wal_receive_lsn() IS NOT NULL"))
		promote(t, other)
		return other
	})
	knownbug.Expect(t, "postgres-servers-serve-two-copies", c.readConfirmed())
}

func TestOldDisksDoNotServeOnceTheirOnlyWitnessHasDied(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, rewind := c.addCopiedShard()
	c.confirmAndFallSilent()
	rewind()
	knownbug.Expect(t, "old-disks-lose-writes-unnoticed", c.readConfirmed())
}
