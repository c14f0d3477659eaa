package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/localpg"
)

// started takes a server that is starting. Outside CI, a missing program skips the test.
func started(s *localpg.Server, err error) func(*testing.T) *localpg.Server {
	return func(t *testing.T) *localpg.Server {
		t.Helper()
		if errors.Is(err, localpg.ErrNotInstalled) && os.Getenv("CI") != "true" {
			t.Skip(err)
		}
		must.Pass(t, err)
		t.Cleanup(func() { must.Pass(t, s.Close()) })
		return s
	}
}

func newPrimary(t *testing.T, settings ...string) *localpg.Server {
	return started(localpg.New(append(settings, "shared_buffers = 16MB")...))(t)
}

func open(t *testing.T, url string, noFailover bool) *Engine {
	e := must.Have(Open(Config{Connection: url, Cluster: "production", NoFailover: noFailover, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}))(t)
	t.Cleanup(func() { must.Pass(t, e.Close()) })
	return e
}

// increment adds one to a counter, as a shard would: it reads, and then commits.
func increment(ctx context.Context, e *Engine) error {
	_, err := timedIncrement(ctx, e)
	return err
}

type span struct{ from, to time.Time }

func (s span) overlap(other span) time.Duration {
	return min(s.to.Sub(s.from), s.to.Sub(other.from), other.to.Sub(s.from), other.to.Sub(other.from))
}

// timedIncrement also says when it was committing, which leaves out the wait for the lock.
func timedIncrement(ctx context.Context, e *Engine) (committing span, err error) {
	txn, err := e.Begin(ctx)
	if err != nil {
		return span{}, err
	}
	n, err := counterIn(txn)
	if err != nil {
		txn.Abort()
		return span{}, err
	}
	began := time.Now()
	txn.Commit(engine.Changes{Rows: []engine.Row{{Key: "n", Value: fmt.Append(nil, n+1)}}}, func(result error) { err = result })
	return span{began, time.Now()}, err
}

func counterIn(r engine.Reader) (int, error) {
	values, err := r.Get([]string{"n"})
	if err != nil || values[0] == nil {
		return 0, err
	}
	return strconv.Atoi(string(values[0]))
}

func counter(ctx context.Context, e *Engine) (n int, err error) {
	err = e.View(ctx, func(r engine.Reader) (err error) {
		n, err = counterIn(r)
		return err
	})
	return n, err
}

func wantCounter(t *testing.T, e *Engine, want int) {
	t.Helper()
	if got := must.Have(counter(t.Context(), e))(t); got != want {
		t.Fatalf("the counter is %d, want %d", got, want)
	}
}

// wantRefusal checks that nothing is served, and that each failure gives the reason.
func wantRefusal(t *testing.T, e *Engine, reason string) {
	t.Helper()
	_, described := e.Describe(t.Context())
	_, awaited := e.Await(t.Context())
	_, read := counter(t.Context(), e)
	for what, err := range map[string]error{
		"describe": described, "found": e.Found(t.Context(), nil), "await": awaited, "read": read, "write": increment(t.Context(), e),
	} {
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s gave %v, want an error about %q", what, err, reason)
		}
	}
}

// onEachPath runs test for each way to reach a database.
func onEachPath(t *testing.T, test func(t *testing.T, reach func(*localpg.Server) (url string))) {
	const ignore = "ignore_startup_parameters = synchronous_commit, client_min_messages, " +
		"idle_in_transaction_session_timeout, lock_timeout, enable_seqscan, jit, options"
	t.Parallel()
	for name, settings := range map[string][]string{
		"direct":              nil,
		"default pooler":      {},
		"ignoring parameters": {ignore},
		"transaction pooling": {ignore, "pool_mode = transaction", "server_round_robin = 1"},
		"resetting sessions":  {"pool_mode = transaction", "server_reset_query_always = 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(s *localpg.Server) string {
				if settings != nil {
					s = started(s.NewPooler(settings...))(t)
				}
				return s.URL(s.Address)
			})
		})
	}
}

const (
	waiting     = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	replicating = "SELECT count(*) > 0 FROM pg_stat_replication WHERE sync_state = 'sync'"
)

// stuckWrite starts a write, and returns once it waits for a standby that is silent.
func stuckWrite(t *testing.T, e *Engine, primary *localpg.Server) <-chan error {
	ended := make(chan error, 1)
	go func() { ended <- increment(t.Context(), e) }()
	must.Pass(t, primary.Await(waiting))
	return ended
}

func TestNoWriteIsDoneWithoutTheStandby(t *testing.T) {
	onEachPath(t, func(t *testing.T, reach func(*localpg.Server) string) {
		primary := newPrimary(t, "synchronous_commit = off")
		must.Pass(t, primary.Exec(`ALTER ROLE placewell SET synchronous_commit = local;
			ALTER DATABASE postgres SET synchronous_commit = off; ALTER ROLE placewell SET client_min_messages = error`))
		standby := started(primary.NewStandby())(t)
		e := open(t, reach(primary), false)
		must.Pass(t, increment(t.Context(), e))
		thaw := silence(t, standby)

		ended := stuckWrite(t, e, primary)
		must.Pass(t, primary.Exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
		if err := <-ended; !errors.Is(err, outcome.ErrUnknown) {
			t.Fatalf("a write whose wait was cancelled gave %v", err)
		}

		ended = stuckWrite(t, e, primary)
		must.Pass(t, primary.Set("synchronous_standby_names", ""))
		if err := <-ended; !errors.Is(err, outcome.ErrUnknown) {
			t.Fatalf("a write whose standby was taken out of the settings gave %v", err)
		}
		wantRefusal(t, e, "no synchronous standby")

		thaw()
		must.Pass(t, errors.Join(primary.Set("synchronous_standby_names", "*"), primary.Await(replicating)))
		wantCounter(t, e, 3) // The unknown writes were applied, and the refused one was not.
	})
}

func TestServersTakeTurns(t *testing.T) {
	onEachPath(t, func(t *testing.T, reach func(*localpg.Server) string) {
		// No server may miss its turn, unless the disk kept others committing for nearly all of its wait.
		// Three retries outlast two syncs of 2 s.
		const servers, each, retries, mostOfAWait = 3, 30, 3, time.Second
		var commits, missed [servers][]span
		url := reach(newPrimary(t))
		var running sync.WaitGroup
		for server := range servers {
			e := open(t, url, true)
			running.Go(func() {
				for range each {
					_, read := counter(t.Context(), e)
					began := time.Now()
					committing, written := timedIncrement(t.Context(), e)
					for try := 0; try < retries && hasCode(written, lockTimeout); try++ {
						missed[server], began = append(missed[server], span{began, time.Now()}), time.Now()
						committing, written = timedIncrement(t.Context(), e)
					}
					commits[server] = append(commits[server], committing)
					if err := errors.Join(read, written); err != nil {
						t.Error(err)
					}
				}
			})
		}
		running.Wait()
		for _, wait := range slices.Concat(missed[:]...) {
			var ahead []time.Duration
			for _, commit := range slices.Concat(commits[:]...) {
				ahead = append(ahead, max(wait.overlap(commit), 0))
			}
			// Each other server is ahead of it once at most.
			slices.Sort(ahead)
			if held := ahead[len(ahead)-1] + ahead[len(ahead)-2]; held < mostOfAWait {
				t.Errorf("a server missed its turn after %v, and the commits ahead of it explain %v", wait.to.Sub(wait.from), held)
			}
		}
		e := open(t, url, true)
		wantCounter(t, e, servers*each)

		stalled := must.Have(open(t, url, true).Begin(t.Context()))(t)
		defer stalled.Abort()
		must.Have(counterIn(stalled))(t)
		must.Eventually(t, "a stalled server loses the lock", func() bool { return increment(t.Context(), e) == nil })
	})
}

func TestFsyncOffIsRefused(t *testing.T) {
	onEachPath(t, func(t *testing.T, reach func(*localpg.Server) string) {
		primary := newPrimary(t)
		url := reach(primary)
		e := open(t, url, true)
		must.Pass(t, increment(t.Context(), e))
		must.Pass(t, primary.Set("fsync", "off"))
		wantRefusal(t, e, "fsync off")
		wantRefusal(t, open(t, url, true), "fsync off")
		must.Pass(t, primary.Set("fsync", "on"))
		wantCounter(t, e, 1)
	})
}

func TestAnotherShardsDatabaseIsRefused(t *testing.T) {
	onEachPath(t, func(t *testing.T, reach func(*localpg.Server) string) {
		primary := newPrimary(t)
		e := open(t, reach(primary), true)
		must.Pass(t, increment(t.Context(), e))
		must.Pass(t, primary.Exec("UPDATE placewell_shard SET id = 'another'"))
		wantRefusal(t, e, "another shard")
	})
}

func TestStatementPoolingIsRefused(t *testing.T) {
	t.Parallel()
	pooler := started(newPrimary(t).NewPooler("pool_mode = statement"))(t)
	e := open(t, pooler.URL(pooler.Address), true)
	if _, err := e.Describe(t.Context()); err == nil || !strings.Contains(err.Error(), "statement pooling") {
		t.Errorf("describing gave %v", err)
	}
	if increment(t.Context(), e) == nil {
		t.Error("a write was done")
	}
}

func TestADatabaseAloneNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]string{
		"no standby named": nil,
		"no WAL senders":   {"synchronous_standby_names = '*'", "max_wal_senders = 0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := newPrimary(t, settings...)
			url := primary.URL(primary.Address)
			wantRefusal(t, open(t, url, false), "--postgres-no-failover")
			e := open(t, url, true)
			must.Pass(t, increment(t.Context(), e))
			wantCounter(t, e, 1)
		})
	}
}

func TestAPromotedStandbyNeedsOneOfItsOwn(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	standby := started(primary.NewStandby())(t)
	e := open(t, primary.URL(primary.Address, standby.Address), false)
	must.Pass(t, increment(t.Context(), e))
	primary.Crash()
	must.Pass(t, standby.Exec("SELECT pg_promote()"))
	if increment(t.Context(), e) == nil { // This also finds that the old connections are dead.
		t.Fatal("a write was done")
	}
	wantRefusal(t, e, "no synchronous standby")
	started(standby.NewStandby())(t)
	wantCounter(t, e, 1)
}

// freeze stops a process of a server that the test has started, until thaw or the test's end.
func freeze(t *testing.T, pid int) (thaw func()) {
	must.Pass(t, syscall.Kill(pid, syscall.SIGSTOP))
	thaw = sync.OnceFunc(func() { must.Pass(t, syscall.Kill(pid, syscall.SIGCONT)) })
	t.Cleanup(thaw)
	return thaw
}

func TestConnectionsToASilentPrimaryLeaveThePool(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	standby := started(primary.NewStandby())(t)
	e := open(t, primary.URL(primary.Address, standby.Address), true)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var stuck sync.WaitGroup
	var txns []engine.Txn
	for range connections {
		txns = append(txns, must.Have(e.Begin(ctx))(t))
	}
	freeze(t, primary.PID())
	for _, each := range txns {
		freeze(t, int(each.(*txn).conn.Conn().PgConn().PID()))
		stuck.Go(func() {
			if _, err := counterIn(each); err == nil {
				t.Error("a frozen database answered")
			}
			each.Abort()
		})
	}
	time.AfterFunc(100*time.Millisecond, giveUp)
	stuck.Wait()
	must.Pass(t, standby.Exec("SELECT pg_promote()"))
	if held := e.pool.Stat().TotalConns(); held != 0 {
		t.Errorf("%d failed connections keep their places", held)
	}
	must.Pass(t, increment(t.Context(), e))
}

func TestASlowFirstConnectionIsTriedAgain(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	e := open(t, primary.URL(primary.Address), true)
	thaw, described := freeze(t, primary.PID()), make(chan error, 1)
	go func() {
		_, err := e.Describe(t.Context())
		described <- err
	}()
	must.Eventually(t, "the first connection times out", func() bool { return e.pool.Stat().NewConnsCount() > 1 || len(described) > 0 })
	thaw()
	must.Pass(t, <-described)
}

// A shard stores its clock's name, and takes a change of it for a restart that may have lost writes.
func TestTheClockKnowsTheNameThatEarlierReleasesStored(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	txn := must.Have(open(t, primary.URL(primary.Address), true).Begin(t.Context()))(t)
	defer txn.Abort()
	must.Have(counterIn(txn))(t)
	var started time.Time
	var file uint64
	must.Pass(t, primary.Scan("SELECT pg_postmaster_start_time(), pg_relation_filenode('placewell_rows')::bigint", &started, &file))
	if got, want := txn.Clock().FormerClock, uint64(started.UnixMicro())^bits.Reverse64(file); got != want {
		t.Errorf("the clock is %x, want %x", got, want)
	}
}

func TestACopyOfTheDatabaseHasAnotherLineage(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	lineage := func(database string, rows ...engine.Row) uint64 {
		e := open(t, primary.URL(primary.Address)+"&dbname="+database, true)
		defer e.pool.Reset() // A database in use cannot be copied.
		txn := must.Have(e.Begin(t.Context()))(t)
		must.Have(counterIn(txn))(t)
		txn.Commit(engine.Changes{Rows: rows}, func(err error) { must.Pass(t, err) })
		return txn.Clock().Lineage
	}
	must.Pass(t, primary.Exec("CREATE DATABASE original"))
	lineage("original", engine.Row{Key: engine.OriginKey, Value: []byte{1}})
	must.Pass(t, primary.Exec("CREATE DATABASE duplicate TEMPLATE original"))
	if original, duplicate := lineage("original"), lineage("duplicate"); original == 0 || original == duplicate {
		t.Errorf("the lineages are %x and %x", original, duplicate)
	}
}
