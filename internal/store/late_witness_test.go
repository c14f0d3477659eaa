package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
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

func TestACopyDoesNotTakeOverFromAServerThatNobodyReaches(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	servers := c.addRemindedShard(2, original.URL(original.Address))
	servers[1].stop()
	seen, copied := c.shownMark(), copyOf(t, original)
	c.loseZone(servers, original, func() *localpg.Server { return copied })
	c.remind(seen, servers[1])
	c.wantDoubt()
}

func (c *cluster) awaitSureServers() {
	must.Eventually(c.t, "both servers have used the rows", func() bool {
		roll := c.manager.CallRoll(c.t.Context(), c.shards.ID(0), c.shards.Shards[0])
		return roll[0].Sure && roll[1].Sure
	})
}

func TestServersThatRanOnProveARestartedDatabaseWithoutTheMachines(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	c.addRemindedShard(2, database.URL(database.Address))
	c.awaitSureServers()
	c.machinesSilent.Store(true)
	database.Crash()
	must.Pass(t, database.Start())
	c.awaitService()
}

// The managers have not logged the write, and whoever was told of it has died. So only the disks have it.
func TestAWriteWithNoWitnessOutlastsARestartOnMostOfItsDisks(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(dir string) error{
		"one is old":   func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)) },
		"one is empty": os.RemoveAll,
	} {
		for lost := range 3 {
			t.Run(fmt.Sprint(name, " ", lost), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t)
				servers, _ := c.addCopiedShard()
				seen := c.shownMark()
				c.confirmAndFallSilent()
				restartTogether(servers, func(dir string) error {
					if dir != servers[lost].config.Dir {
						return nil
					}
					return lose(dir)
				})
				c.remind(seen, servers...)
				must.Pass(t, c.readConfirmed())
				c.awaitService()
			})
		}
	}
}
