package postgres

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/localpg"
)

// freezeBackend stops the process of a server that has the given type.
func freezeBackend(t *testing.T, s *localpg.Server, kind string) (thaw func()) {
	var pid int
	must.Pass(t, s.Scan("SELECT pid FROM pg_stat_activity WHERE backend_type = '"+kind+"'", &pid))
	return freeze(t, pid)
}

// silence leaves a standby connected, but keeps it from storing anything.
func silence(t *testing.T, standby *localpg.Server) (thaw func()) {
	return freezeBackend(t, standby, "walreceiver")
}

// incrementBriefly is for a write that must not be acknowledged, and may wait for ever.
func incrementBriefly(t *testing.T, e *Engine) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	return increment(ctx, e)
}

// Commits begin to wait only once the checkpointer has read the setting, which a checkpoint delays.
func TestACommitThatDidNotWaitIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	standby := started(primary.NewStandby())(t)
	e := open(t, primary.URL(primary.Address), false)
	must.Pass(t, increment(t.Context(), e))
	must.Pass(t, errors.Join(primary.Set("synchronous_standby_names", ""), primary.Exec("CHECKPOINT")))
	freezeBackend(t, primary, "checkpointer")
	must.Pass(t, errors.Join(primary.Set("synchronous_standby_names", "*"), primary.Await(replicating)))

	thaw := silence(t, standby)
	if incrementBriefly(t, e) == nil {
		t.Error("a write that the standby lacks was acknowledged")
	}
	thaw()
	must.Pass(t, increment(t.Context(), e))
}

func TestTheQueryModeCannotHideALostStandby(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	standby := started(primary.NewStandby())(t)
	e := open(t, primary.URL(primary.Address)+"&default_query_exec_mode=simple_protocol&description_cache_capacity=0&client_encoding=UTF8", false)
	must.Pass(t, increment(t.Context(), e))
	silence(t, standby)
	ended := stuckWrite(t, e, primary)
	must.Pass(t, primary.Set("synchronous_standby_names", ""))
	if err := <-ended; !errors.Is(err, outcome.ErrUnknown) {
		t.Fatalf("a write whose standby was taken out of the settings gave %v", err)
	}
}

func TestALogicalSubscriberIsNoStandby(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t, "wal_level = logical")
	must.Pass(t, increment(t.Context(), open(t, primary.URL(primary.Address), true)))
	subscriber := must.Have(pgconn.Connect(t.Context(), primary.URL(primary.Address)+"&replication=database"))(t)
	defer subscriber.Close(t.Context())
	must.Have(subscriber.Exec(t.Context(), "CREATE_REPLICATION_SLOT changes TEMPORARY LOGICAL test_decoding").ReadAll())(t)
	must.Pass(t, primary.Set("synchronous_standby_names", "*"))
	// Its one report says that it has stored and applied all the log that there will ever be.
	report := append([]byte("r"+strings.Repeat("\x00\x00\x00\x7f\x00\x00\x00\x00", 3)), make([]byte, 9)...)
	subscriber.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT changes LOGICAL 0/0"})
	subscriber.Frontend().Send(&pgproto3.CopyData{Data: report})
	must.Pass(t, errors.Join(subscriber.Frontend().Flush(), primary.Await(replicating)))

	if err := incrementBriefly(t, open(t, primary.URL(primary.Address), false)); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("with only a subscriber, a write gave %v", err)
	}
}

func TestALostStandbyIsNamed(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	standby := started(primary.NewStandby())(t)
	e := open(t, primary.URL(primary.Address), false)
	must.Pass(t, increment(t.Context(), e))
	standby.Crash()
	must.Pass(t, primary.Await("SELECT count(*) = 0 FROM pg_stat_replication"))
	if _, err := e.Describe(t.Context()); err == nil {
		t.Fatal("the database is described as well")
	}
	wantRefusal(t, e, "0 of the 1 synchronous standbys")
	must.Pass(t, errors.Join(standby.Start(), primary.Await(replicating)))
	wantCounter(t, e, 1)
}

func TestAnOldPrimaryIsPassedOver(t *testing.T) {
	t.Parallel()
	old := newPrimary(t)
	promoted := started(old.NewStandby())(t)
	url := old.URL(old.Address, promoted.Address)
	must.Pass(t, increment(t.Context(), open(t, url, false)))
	old.Crash()
	started(promoted.Promote())(t)
	must.Pass(t, old.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	must.Pass(t, increment(ctx, open(t, url, false)))
}

func TestARoleMustSeeItsStandbys(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	started(primary.NewStandby())(t)
	must.Pass(t, primary.Exec("CREATE ROLE shard; GRANT CREATE ON SCHEMA public TO shard"))
	e := open(t, primary.URL(primary.Address)+"&role=shard", false)
	wantRefusal(t, e, "GRANT pg_read_all_stats")
	must.Pass(t, primary.Exec("GRANT pg_read_all_stats TO shard"))
	must.Pass(t, increment(t.Context(), e))
}

func TestStandbysNeeded(t *testing.T) {
	for names, want := range map[string]int{"*": 1, "a, b": 1, "1, 2": 1, "2 (a, b)": 2, "FIRST 3 (a, b, c)": 3, " any 2(*)": 2, "any2": 1} {
		if got := standbysNeeded(names); got != want {
			t.Errorf("%q needs %d standbys, want %d", names, got, want)
		}
	}
}

// Only the lock's own timeout makes a server evict a holder that has stalled.
func TestAStatementTimeoutDoesNotHideTheLocks(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	e := open(t, primary.URL(primary.Address)+"&statement_timeout=1000", true)
	must.Pass(t, increment(t.Context(), e))
	holder := must.Have(pgconn.Connect(t.Context(), primary.URL(primary.Address)))(t)
	defer holder.Close(t.Context())
	must.Have(holder.Exec(t.Context(), "BEGIN; "+lockRows).ReadAll())(t)
	if err := increment(t.Context(), e); !hasCode(err, lockTimeout) {
		t.Errorf("the wait for the lock gave %v", err)
	}
}

func TestAnotherClustersDatabaseIsRefused(t *testing.T) {
	t.Parallel()
	primary := newPrimary(t)
	url := primary.URL(primary.Address)
	must.Pass(t, increment(t.Context(), open(t, url, true)))
	// This is the database as an earlier release left it, with a schema that comes first in the search path.
	must.Pass(t, primary.Exec("DROP TABLE placewell_owner; CREATE SCHEMA placewell"))
	wantCounter(t, open(t, url, true), 1)

	staging := must.Have(Open(Config{Connection: url, Cluster: "staging", NoFailover: true, Logger: slog.New(slog.DiscardHandler)}))(t)
	defer staging.Close()
	wantRefusal(t, staging, "belongs to another cluster")
	must.Pass(t, primary.Exec("UPDATE placewell_owner SET cluster = 'staging'"))
	wantCounter(t, staging, 1)
}
