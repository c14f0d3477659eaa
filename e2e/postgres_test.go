package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/trial/local"
)

// kept takes a PostgreSQL server that has started, and closes it when the test ends.
func kept(server *localpg.Server, err error) func(*testing.T) *localpg.Server {
	return func(t *testing.T) *localpg.Server {
		t.Helper()
		must.Pass(t, err)
		t.Cleanup(func() { must.Pass(t, server.Close()) })
		return server
	}
}

// startOnPostgres returns a cluster of one shard with one server, once that has confirmed a write.
func startOnPostgres(t *testing.T) (c cluster, primary, standby *localpg.Server) {
	primary = startDatabase(t)
	standby = kept(primary.NewStandby())(t)
	c = start(t, local.Options{Postgres: []string{primary.URL(primary.Address)}, Lease: shortLease})
	c.awaitWrite()
	return c, primary, standby
}

func (c cluster) awaitWrite() {
	c.t.Helper()
	must.Eventually(c.t, "a write is confirmed", func() bool {
		return send(fresh, http.MethodPost, c.Machines[0].Gateway+"/count/one").status == http.StatusOK
	})
}

func (c cluster) awaitFault(words string) {
	c.t.Helper()
	must.Eventually(c.t, "the status says: "+words, func() bool { return strings.Contains(c.status().Store.Fault, words) })
}

// pointAt restarts the only store server on another database.
func (c cluster) pointAt(database *localpg.Server) {
	server := c.Shards[0][0]
	server.Kill()
	server.AddFlags("--postgres", database.URL(database.Address))
	must.Pass(c.t, server.Start())
}

func TestOlderFilesGoOnOnlyInANewPostgresCluster(t *testing.T) {
	t.Parallel()
	const newCluster = "only in a new PostgreSQL cluster"
	c, primary, _ := startOnPostgres(t)
	older := kept(primary.NewCopy())(t)
	kept(older.NewStandby())(t)
	c.awaitWrite()
	c.pointAt(older)
	c.awaitFault("has gone back in time")
	c.awaitFault(newCluster)
	contains(t, c.fails("shard", "resume", "--accept-data-loss"), newCluster)

	// Neither loading the rows again nor deleting them mends the cluster's log.
	must.Pass(t, older.Exec("CREATE TABLE dump AS TABLE placewell_rows; TRUNCATE placewell_rows"))
	c.awaitFault("has lost its records")
	contains(t, c.fails("shard", "reset", "--accept-data-loss"), newCluster)
	must.Pass(t, older.Exec("TRUNCATE placewell_rows; INSERT INTO placewell_rows TABLE dump"))
	contains(t, c.fails("shard", "resume", "--accept-data-loss"), newCluster)

	loaded := startDatabase(t)
	must.Pass(t, loaded.Load(older))
	kept(loaded.NewStandby())(t)
	c.pointAt(loaded)
	c.resume()
	c.awaitWrite()
}

func TestRowsThatSQLPutsBackGoOnInTheClusterThatRanOn(t *testing.T) {
	t.Parallel()
	c, primary, _ := startOnPostgres(t)
	must.Pass(t, primary.Exec("CREATE TABLE dump AS TABLE placewell_rows"))
	c.awaitWrite()
	must.Pass(t, primary.Exec("TRUNCATE placewell_rows; INSERT INTO placewell_rows TABLE dump"))
	c.resume()
	c.awaitWrite()
}

func TestOnlyARecordedStandbyTakesOverWithoutTheOperator(t *testing.T) {
	t.Parallel()
	c, primary, recorded := startOnPostgres(t)
	primary.Crash()
	must.Pass(t, recorded.Exec("SELECT pg_promote()"))
	nameless := kept(recorded.NewFollower(""))(t)
	must.Pass(t, recorded.Set("synchronous_standby_names", "*"))
	c.pointAt(recorded)
	c.awaitWrite()
	must.Eventually(t, "the status asks for a name", func() bool { return strings.Contains(c.ok("status"), "a cluster_name of its own") })

	recorded.Crash()
	kept(nameless.Promote())(t)
	c.pointAt(nameless)
	c.awaitFault("was not recorded as synchronous")
	contains(t, c.fails("shard", "resume", "--accept-data-loss"), "only in a new PostgreSQL cluster")
	c.ok("shard", "vouch")
	c.awaitWrite()
}
