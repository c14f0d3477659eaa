package store_test

import (
	"fmt"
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
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// awaitCommits returns once each server of a shard has a commit to show.
func (c *cluster) awaitCommits(shard int) {
	must.Eventually(c.t, "every server has committed", func() bool {
		roll := c.manager.CallRoll(c.t.Context(), c.shards.ID(shard), c.shards.Shards[shard])
		return !slices.ContainsFunc(roll, func(a manage.RollAnswer) bool { return a.Clock == 0 })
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

func TestAFailoverStopsNoShard(t *testing.T) {
	t.Parallel()
	for name, takesAServer := range map[string]bool{"every server runs": false, "a server dies with the primary": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary, c := startPostgres(t), newCluster(t)
			standby := startStandby(t, primary)
			c.failsOver = true
			first := c.addShard(2, primary.URL(primary.Address, standby.Address))[0]
			c.addShard(1, "")
			before := c.useKeys("before")
			c.awaitCommits(0)
			primary.Crash()
			if takesAServer {
				first.stop()
			}
			promote(t, standby)
			before.want(ledger.Answered, true)
			if takesAServer {
				first.start()
				c.serving([]*server{first})
			}
			c.useKeys("after").want(ledger.Answered, true)
		})
	}
}

// The second server's last commit is in the backup, so it has seen nothing that was lost.
func TestAServerThatWasCutOffDoesNotHideARestore(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string]bool{"the first server answers": false, "the first server returns later": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, c := startPostgres(t), newCluster(t)
			servers := c.addShard(2, database.URL(database.Address))
			url, target := pointedAt(t, database)
			servers[1].stop()
			servers[1].config.Postgres = url
			servers[1].start()
			c.addShard(1, "")
			before := c.useKeys("before")
			c.awaitCommits(0)
			target.Store(&localpg.Server{})
			database.Crash()
			must.Pass(t, database.Start())
			backup := copyOf(t, database)
			fill(t, c.store(), "lost", 10)

			if silent {
				servers[0].stop()
			}
			database.Crash()
			target.Store(backup)
			if silent {
				fill(t, c.store(), "meanwhile", 10)
				servers[0].config.Postgres = url
				servers[0].start()
			}
			c.resume(0)
			before.want(ledger.Unknown, false)
		})
	}
}

func TestAServerThatWasPointedAtAnOldCopyServesAgainFromTheOriginal(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	only := c.addShard(1, original.URL(original.Address))[0]
	copied := copyOf(t, original)
	before := c.useKeys("before")
	only.restartOn(copied)
	must.Eventually(t, "the copy has stopped", func() bool { return c.stopped(0) })
	only.restartOn(original)
	before.want(ledger.Answered, true)
}

func (s *server) restartOn(database *localpg.Server) {
	s.stop()
	s.config.Postgres = database.URL(database.Address)
	s.start()
}

func TestEachReturnToADatabaseThatKeptRunningStopsTheShard(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	only := c.addShard(1, original.URL(original.Address))[0]
	c.addShard(1, "")
	copied := copyOf(t, original)
	for i, database := range []*localpg.Server{copied, original, copied} {
		lost := c.useKeys(fmt.Sprint(i))
		lost.answers = slices.DeleteFunc(lost.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })
		only.restartOn(database)
		c.resume(0)
		lost.want(ledger.Unknown, false)
	}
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
