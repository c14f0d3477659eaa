package manager_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func (c *cluster) storeServes() bool {
	_, err := c.storeClient().Get(c.Context(), kv.Key{Space: "any", Name: "key"})
	return err == nil
}

func TestEveryLeaderWaitsForAMachineThatFellSilentWithItsShard(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, 0, shortLease)
		shard, far := c.addRestartableStore(), c.addPuppet("far")
		c.deployAll(keeping(0, ""))
		shard.stop()
		far.stop()
		time.Sleep(20 * shortLease)
		c.stopLeader()
		shard.start()
		c.eventually("the status names the machine", func() bool { return strings.Contains(c.status().Store.Fault, "told of: far;") })
		c.equal(c.storeServes(), false)
		c.ok(c.Remove(t.Context(), "far"))
		c.equal(c.storeServes(), true)
	})
}

func TestAShardWaitsForNoMachineThatItHasOutlasted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		shard, far := c.addRestartableStore(), c.addPuppet("far")
		c.deployAll(keeping(0, ""))
		far.stop()
		time.Sleep(shortLease*11/9 + 2*time.Second)
		shard.stop()
		shard.start()
		c.equal(c.storeServes(), true)
	})
}

// restoreBesideASilentMachine restores the managers and restarts the shard, and gives an error if that serves.
func restoreBesideASilentMachine(t *testing.T, listed bool) (wrong error) {
	c := startCluster(t, 1, 1, shortLease)
	shard, far := c.addRestartableStore(), c.puppets[0]
	c.deployAll(keeping(0, ""))
	restore := c.backUp()
	if !listed {
		far = c.addPuppet("far")
		c.eventually("the machine has a lease", func() bool { return far.admits() != 0 })
	}
	shard.stop()
	far.stop()
	restore(false)
	if shard.start(); c.storeServes() {
		wrong = errors.New("the shard serves without the machine's word")
	}
	return wrong
}

func TestRestoredManagersWaitForASilentMachineOfTheirBackup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		if wrong := restoreBesideASilentMachine(t, true); wrong != nil {
			t.Error(wrong)
		}
	})
}

func TestRestoredManagersWaitForASilentMachineThatJoinedLater(t *testing.T) {
	simulate(t, func(t *testing.T) {
		knownbug.Expect(t, "restored-managers-skip-silent-witness", restoreBesideASilentMachine(t, false))
	})
}
