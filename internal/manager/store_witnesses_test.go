package manager_test

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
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
