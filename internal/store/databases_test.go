package store_test

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/manage"
)

// awaitBarToResuming returns once the managers would refuse a generation, and show a problem, with the given words.
func (c *cluster) awaitBarToResuming(words string) {
	c.t.Helper()
	must.Eventually(c.t, "the shard cannot be resumed", func() bool {
		topology := manage.DiscoverTopology(c.shards, c.manager.Inspector(c.t.Context()))
		return strings.Contains(topology.Outdated(), words) && topology.Fault() == topology.Outdated()
	})
}

func TestAServerDoesNotServeACopyWhileAnotherUsesTheOriginal(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	servers := c.addShard(2, original.URL(original.Address))
	servers[0].restartOn(copyOf(t, original)) // The shard is idle, so the copy lacks nothing yet.
	c.wantRefusals(servers[0], anyKey)
	c.awaitBarToResuming("use different databases")

	meanwhile := c.useKeys("meanwhile")
	c.wantRefusals(servers[0], anyKey)
	c.awaitBarToResuming("use different databases")
	fill(t, c.store(), "later", 10)
	servers[0].restartOn(original)
	meanwhile.want(ledger.Answered, true)
}

func TestACopyIsNotResumedWhileAServerIsSilent(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	servers := c.addShard(2, original.URL(original.Address))
	copied := copyOf(t, original)
	servers[1].stop()
	fill(t, c.store(), "lost", 10)
	servers[0].restartOn(copied)
	c.awaitBarToResuming(servers[1].config.Address + " does not show which database")
}
