package store_test

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/transport/pki"
)

// awaitCommits returns once each server of a shard has a commit to show.
func (c *cluster) awaitCommits(shard int) {
	must.Eventually(c.t, "every server has committed", func() bool {
		roll := c.manager.CallRoll(c.t.Context(), c.shards.Shards[shard])
		return !slices.ContainsFunc(roll, func(m kv.Mark) bool { return m.Time == 0 })
	})
}

func copyOf(t *testing.T, database *localpg.Server) *localpg.Server {
	copied := must.Have(database.NewCopy())(t)
	t.Cleanup(func() { must.Pass(t, copied.Close()) })
	return copied
}

// pointedAt returns a connection string, and the database to which its new connections lead.
func pointedAt(t *testing.T, first *localpg.Server) (string, *atomic.Pointer[localpg.Server]) {
	target := new(atomic.Pointer[localpg.Server])
	target.Store(first)
	return first.URL(proxy(t, clientHost, func() string { return target.Load().Address }, func(string) filter {
		return func([]byte, bool) bool { return true }
	})), target
}

func TestAFailoverKeepsTheAnswersIfEveryServerRuns(t *testing.T) {
	t.Parallel()
	primary, c := startPostgres(t), newCluster(t)
	standby := startStandby(t, primary)
	c.failsOver = true
	c.addShard(2, primary.URL(primary.Address, standby.Address))
	c.addShard(1, "")
	before := c.useKeys("before")
	c.awaitCommits(0)
	primary.Crash()
	promote(t, standby)
	before.want(ledger.Answered, true)
}

// The second server's last commit is in the backup, so it has seen nothing that was lost.
func TestAServerThatWasCutOffDoesNotHideARestore(t *testing.T) {
	t.Parallel()
	for name, lone := range map[string]bool{"one shard": true, "two shards": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, c := startPostgres(t), newCluster(t)
			servers := c.addShard(2, database.URL(database.Address))
			url, target := pointedAt(t, database)
			servers[1].stop()
			servers[1].config.Postgres = url
			servers[1].start()
			retries := ledger.Answered
			if !lone {
				c.addShard(1, "")
				retries = ledger.Unknown
			}
			before := c.useKeys("before")
			c.awaitCommits(0)
			target.Store(&localpg.Server{})
			database.Crash()
			must.Pass(t, database.Start())
			backup := copyOf(t, database)
			fill(t, c.store(), "lost", 10)

			servers[0].stop()
			database.Crash()
			target.Store(backup)
			before.want(retries, false)
		})
	}
}

func TestAReturnToADatabaseThatKeptRunningIsALoss(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	server := c.addShard(1, original.URL(original.Address))[0]
	c.addShard(1, "")
	restartOn := func(database *localpg.Server) {
		server.stop()
		server.config.Postgres = database.URL(database.Address)
		server.start()
	}
	restartOn(copyOf(t, original))
	c.manager.AwaitLosses(t.Context())
	onTheCopy := c.useKeys("on the copy")
	onTheCopy.answers = slices.DeleteFunc(onTheCopy.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })
	restartOn(original)
	onTheCopy.want(ledger.Unknown, false)
}

func TestASecondReturnToACopyThatKeptRunningIsALoss(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	server := c.addShard(1, original.URL(original.Address))[0]
	c.addShard(1, "")
	copied := copyOf(t, original)
	restartOn := func(database *localpg.Server) {
		server.stop()
		server.config.Postgres = database.URL(database.Address)
		server.start()
		c.manager.AwaitLosses(t.Context())
	}
	restartOn(copied)
	restartOn(original)
	lost := c.useKeys("on the original")
	lost.answers = slices.DeleteFunc(lost.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })
	restartOn(copied)
	lost.want(ledger.Unknown, false)
}

func TestAServerThatCannotWriteItsDiskLeavesTheShardToAnother(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	first := c.addShard(2, database.URL(database.Address))[0]
	c.addShard(1, "")
	before := c.useKeys("before")
	c.awaitCommits(0)
	must.Pass(t, os.RemoveAll(first.config.Dir))
	database.Crash()
	must.Pass(t, database.Start())
	dialer := c.dialer(pki.Admin, clientHost)
	health := func() admin.Replica { return admin.ShardHealth(t.Context(), dialer, c.manager, c.shards)[0][0] }
	must.Eventually(t, "its health names the file", func() bool { return strings.Contains(health().Waiting, "database-start") })
	before.want(ledger.Answered, true)
	fill(t, c.store(), "meanwhile", 10)

	must.Pass(t, os.Mkdir(first.config.Dir, 0o700))
	must.Eventually(t, "it serves again", func() bool { return health().State == admin.Reachable })
	before.running = nil
	before.want(ledger.Answered, true)
}

func TestAnswersAreReplayedWhileAPostgresShardAwaitsItsSetUp(t *testing.T) {
	t.Parallel()
	old, added, c := startPostgres(t), startPostgres(t), newCluster(t)
	c.addShard(1, old.URL(old.Address))
	k := c.useKeys("before")
	servers, addresses := c.startServers(2, added.URL(added.Address))
	c.serving(servers)
	k.client.SetMap(must.Have(c.shards.Add(addresses))(t))
	k.want(ledger.Answered, true)
}
