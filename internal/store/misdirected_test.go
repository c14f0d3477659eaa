package store_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/store/manage"
)

// addUpgradedShard adds a shard of one server, and raises its format as the managers do.
func (c *cluster) addUpgradedShard(database *localpg.Server) *server {
	only := c.addShard(1, database.URL(database.Address))[0]
	must.Pass(c.t, c.manager.Configure(c.t.Context(), kv.Settings{Index: len(c.shards.Shards) - 1, Format: kv.RowFormat}))
	return only
}

// commitOn has a server run a batch on whichever rows its database holds, in the name of a shard.
func (c *cluster) commitOn(s *server, shard int) {
	misled := &kv.Map{Epoch: c.shards.Epoch, Shards: [][]string{{"s1:7410"}, {"s2:7410"}}}
	misled.Shards[shard] = []string{s.config.Address}
	client := manage.NewClient(s.config.Dialer, 0)
	defer client.Close()
	client.SetMap(misled)
	must.Pass(c.t, client.Configure(c.t.Context(), kv.Settings{Index: shard, Floor: 1}))
}

func TestAServerWithTheWrongConnectionStringStopsNoShard(t *testing.T) {
	t.Parallel()
	own, other, empty, c := startPostgres(t), startPostgres(t), startPostgres(t), newCluster(t)
	stray := c.addUpgradedShard(own)
	c.addUpgradedShard(other)
	before := c.useKeys("before")
	stray.restartOn(other)
	c.commitOn(stray, 1)
	stray.restartOn(own)
	c.commitOn(stray, 0)
	stray.restartOn(empty)
	c.commitOn(stray, 0)
	stray.restartOn(own)
	before.want(ledger.Answered, true)
}

func TestARestartedServerAnswersOnlyItsOwnShardsRollCall(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	only := c.addUpgradedShard(database)
	database.Crash()
	only.restartOn(database)
	c.wantRollCallOnlyFromFirstShard(only)
}
