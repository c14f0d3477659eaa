package store_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

const lockShard = "SELECT pg_advisory_xact_lock('placewell_rows'::regclass::oid::bigint);"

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
	writer := func() time.Duration { return c.manager.CallRoll(c.t.Context(), c.shards.Shards[0][:1])[0].Time }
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
			lost.want(ledger.Unknown, false)
			c.useKeys("after").want(ledger.Answered, true)
		})
	}
}

func TestAResumedDatabaseIsNoticedWithoutTheServerThatWroteToIt(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	servers := c.addShard(2, database.URL(database.Address))
	c.addShard(1, "")
	servers[1].stop()
	resume := snapshotMemory(t, database)
	lost := c.useKeysToLose(0)
	servers[0].stop()
	must.Pass(t, os.RemoveAll(servers[0].config.Dir))
	resume()
	servers[1].start()
	var verdict ledger.Verdict
	must.Eventually(t, "a retry is not refused", func() bool {
		var err error
		verdict, err = lost.book.Look(t.Context(), lost.answers[0], ledger.Fingerprint{})
		return err == nil
	})
	var wrong error
	if verdict.Standing != ledger.Unknown {
		wrong = fmt.Errorf("the retry of a request whose writes are lost has the standing %d", verdict.Standing)
	}
	knownbug.Expect(t, "postgres-resumed-from-memory", wrong)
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
		return !slices.ContainsFunc(c.manager.CallRoll(t.Context(), c.shards.Shards[0]), func(m kv.Mark) bool { return m.Time != 0 })
	})
	must.Pass(t, admin.Restore(t.Context(), bytes.NewReader(backup.Bytes())))
	c.awaitCommits(0)
	before.running = nil
	before.want(ledger.Answered, false)
}

func TestNoBackupIsTakenWhileAShardHasForgottenItsNeighbour(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	recovered := c.addShard(3, "")
	survivor := c.serving(recovered)
	survivor.stop()
	c.addShard(1, "")
	c.useKeys("before")
	c.recoverFrom(survivor, recovered)
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{})) // It has noted its loss.

	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	admin := c.client(pki.Admin)
	if admin.Backup(brief, new(bytes.Buffer)) == nil {
		t.Error("a backup was taken while the other shard had the answers to lost writes")
	}
	must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: c.shards}))
	var backup bytes.Buffer
	must.Pass(t, admin.Backup(t.Context(), &backup))
	if bytes.Contains(backup.Bytes(), []byte("donedone")) {
		t.Error("a backup would bring the answers back")
	}
}
