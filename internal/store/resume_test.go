package store_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// lockShard keeps batches away from a transaction, and lets that pass for a store server's.
const lockShard = "SET LOCAL placewell.server = 'on'; SELECT pg_advisory_xact_lock('placewell_rows'::regclass::oid::bigint);"

// snapshotMemory returns a function that leaves the database as a machine shows it that is resumed from
// a snapshot of this moment. The rows are older, while the start, the ids and the origin are the same.
func snapshotMemory(t *testing.T, database *localpg.Server) (resume func()) {
	must.Pass(t, database.Await("SELECT EXISTS (SELECT FROM placewell_rows WHERE key = 'l')"))
	must.Pass(t, database.Exec("CREATE TABLE snapshot AS SELECT * FROM placewell_rows WHERE key <> 'o'"))
	return func() {
		must.Pass(t, database.Exec(lockShard+"DELETE FROM placewell_rows WHERE key <> 'o'; INSERT INTO placewell_rows TABLE snapshot"))
	}
}

// A gate is a way to a database that can be shut.
type gate struct{ shut atomic.Bool }

func (s *server) putBehindGate(database *localpg.Server) *gate {
	g := new(gate)
	s.stop()
	s.config.Postgres = database.URL(proxy(s.t, clientHost, func() string { return database.Address }, func(string) filter {
		return func([]byte, bool) bool { return !g.shut.Load() }
	}))
	s.start()
	return g
}

// useKeysToLose lets the first shard's time pass, and then returns answers that are stored in the second.
func (c *cluster) useKeysToLose(later time.Duration) *keysInUse {
	fill(c.t, c.store(), "lost", 10)
	writer := func() time.Duration {
		return c.manager.CallRoll(c.t.Context(), c.shards.ID(0), c.shards.Shards[0][:1])[0].Time
	}
	must.Eventually(c.t, "the server has committed", func() bool { return writer() != 0 })
	from := writer()
	must.Eventually(c.t, "the shard's time has passed", func() bool { return writer() > from+later })
	k := c.useKeys("lost")
	k.answers = slices.DeleteFunc(k.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) == 0 })
	k.running = nil
	return k
}

func TestARestartedServerNoticesAResumedDatabase(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	server := c.addShard(1, database.URL(database.Address))[0]
	c.addShard(1, "")
	resume := snapshotMemory(t, database)
	lost := c.useKeysToLose(0)
	server.stop()
	resume()
	server.start()
	c.resume(0)
	lost.want(ledger.Unknown, false)
}

// The first server makes the lost writes, and cannot reach the resumed database. The second has seen none of them.
func TestAServerThatWasAwayAsksWhetherTheDatabaseWasResumed(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"cut off": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, c := startPostgres(t), newCluster(t)
			servers := c.addShard(2, database.URL(database.Address))
			first, second := servers[0].putBehindGate(database), servers[1].putBehindGate(database)
			c.addShard(1, "")
			c.awaitCommits(0)
			second.shut.Store(true)
			resume := snapshotMemory(t, database)
			lost := c.useKeysToLose(2500 * time.Millisecond)
			first.shut.Store(true)
			resume()
			if restarts {
				servers[1].stop()
				servers[1].start()
			}
			second.shut.Store(false)
			c.resume(0)
			lost.want(ledger.Unknown, false)
			c.useKeys("after").want(ledger.Answered, true)
		})
	}
}

func TestAServerThatMovesLateToACopyNoticesWhatItWroteMeanwhile(t *testing.T) {
	t.Parallel()
	original, c := startPostgres(t), newCluster(t)
	servers := c.addShard(2, original.URL(original.Address))
	c.addShard(1, "")
	c.awaitCommits(0)
	copied := copyOf(t, original)
	servers[1].stop()
	servers[1].config.Postgres = copied.URL(copied.Address)
	servers[1].start()
	c.awaitCommits(0)
	servers[1].stop()
	lost := c.useKeysToLose(0)
	servers[0].stop()
	servers[0].config.Postgres = copied.URL(copied.Address)
	servers[0].start()
	c.resume(0)
	lost.want(ledger.Unknown, false)
}

func TestARestoreNeedsNoRestartOfTheServersOfAnEmptiedDatabase(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	c.addShard(2, database.URL(database.Address))
	before, admin := c.useKeys("before"), c.client(pki.Admin)
	var backup bytes.Buffer
	must.Pass(t, admin.Backup(t.Context(), &backup))
	c.useKeysToLose(time.Second)
	must.Pass(t, database.Exec(lockShard+"TRUNCATE placewell_rows"))
	must.Eventually(t, "every server has seen the shard empty", func() bool {
		return !slices.ContainsFunc(c.manager.CallRoll(t.Context(), c.shards.ID(0), c.shards.Shards[0]), func(a manage.RollAnswer) bool { return a.Clock != 0 })
	})
	must.Pass(t, admin.Restore(t.Context(), bytes.NewReader(backup.Bytes()), c.beginGeneration))
	c.awaitCommits(0)
	before.running = nil
	before.want(ledger.Answered, false)
}
