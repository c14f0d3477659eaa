// Package postgres keeps a shard's rows in a table of a PostgreSQL database.
//
// Any number of servers may share the database: a lock puts their transactions
// in order. A row can be visible on a primary before its standby has it, after a
// restart or a cancelled wait. So every transaction, a read too, writes to the
// log and waits for the standby, which then has all that the transaction saw.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/store/engine"
)

const (
	format = 1
	// connections allows for the writer, the readers, a move and some scans.
	connections = 8
	// connectTimeout, for each host, applies unless the connection string has one.
	connectTimeout = time.Second
	// provenFor is how long a commit shows that the server can serve.
	provenFor = 500 * time.Millisecond
)

// Codes of PostgreSQL's errors.
const (
	undefinedTable = "42P01"
	diskFull       = "53100"
	lockTimeout    = "55P03"
)

// sessionSettings override the database's own.
var sessionSettings = map[string]string{
	"synchronous_commit":  "on",
	"client_min_messages": "warning", // A cancelled wait for the standby is only a warning.
	// A server that stalls inside a transaction loses the lock.
	"idle_in_transaction_session_timeout": "1s",
	"lock_timeout":                        "1200ms",
	// A plan made while the table was small must suit it when large.
	"enable_seqscan": "off",
	"jit":            "off",
}

// create runs as one transaction. Its lock is against other servers doing the same.
const create = `
SELECT pg_advisory_xact_lock(hashtext('placewell_shard'), 0);
CREATE TABLE IF NOT EXISTS placewell_rows (key bytea PRIMARY KEY, value bytea NOT NULL)
	WITH (fillfactor = 80, autovacuum_vacuum_scale_factor = 0.05, vacuum_truncate = off);
CREATE TABLE IF NOT EXISTS placewell_shard AS SELECT gen_random_uuid()::text AS id, 1 AS format`

// Engine implements engine.Engine.
type Engine struct {
	pool *pgxpool.Pool
	log  *slog.Logger
	id   atomic.Pointer[string] // of the database, once it has been reached
	// These are clock.Times.
	provenUntil, fullUntil atomic.Int64
	alone                  atomic.Bool // the last connection found no synchronous standby
}

// Open checks the connection string. The database need not be up yet.
func Open(connection string, log *slog.Logger) (*Engine, error) {
	config, err := pgxpool.ParseConfig(connection)
	if err != nil {
		return nil, err
	}
	e := &Engine{log: log}
	config.MaxConns, config.AfterConnect = connections, e.prepare
	each := config.ConnConfig
	maps.Copy(each.RuntimeParams, sessionSettings)
	each.ValidateConnect, each.OnNotice = pgconn.ValidateConnectTargetSessionAttrsReadWrite, noteWarning
	if each.ConnectTimeout == 0 {
		each.ConnectTimeout = connectTimeout
	}
	e.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return e, err
}

// prepare checks a new connection's database, and makes the tables if need be.
func (e *Engine) prepare(ctx context.Context, conn *pgx.Conn) error {
	var (
		id, standbys string
		found        int
		fsync        bool
	)
	check := func() error {
		return conn.QueryRow(ctx, `SELECT id, format, current_setting('fsync')::bool,
			current_setting('synchronous_standby_names') FROM placewell_shard`).Scan(&id, &found, &fsync, &standbys)
	}
	err := check()
	if hasCode(err, undefinedTable) && e.id.Load() == nil {
		if _, err = conn.Exec(ctx, create); err == nil {
			err = check()
		}
	}
	switch {
	case err != nil:
		return err
	case found != format:
		return fmt.Errorf("the database has format %d, and this program knows only %d", found, format)
	case !fsync:
		return errors.New("the database runs with fsync off, and could lose acknowledged writes")
	case !e.id.CompareAndSwap(nil, &id) && *e.id.Load() != id:
		return errors.New("the connection string now leads to the database of another shard")
	}
	if was := e.alone.Swap(standbys == ""); standbys == "" && !was {
		e.log.Warn("the database has no synchronous standby, so its writes are on one machine only")
	}
	return nil
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

// Describe implements engine.Engine.
func (e *Engine) Describe(ctx context.Context) (d kv.Description, err error) {
	err = e.pool.QueryRow(ctx, `SELECT id, EXISTS (SELECT FROM placewell_rows) FROM placewell_shard`).Scan(&d.Database, &d.Used)
	return d, err
}

// Found implements engine.Engine. The first connection makes the tables.
func (e *Engine) Found(ctx context.Context) error { return e.pool.Ping(ctx) }

// Await implements engine.Engine.
func (e *Engine) Await(ctx context.Context) (kv.Description, error) {
	if int64(clock.Now()) > e.provenUntil.Load() {
		if err := e.View(ctx, func(engine.Reader) error { return nil }); err != nil {
			return kv.Description{}, err
		}
	}
	return kv.Description{Database: *e.id.Load()}, nil
}

// Done implements engine.Engine. The engine waits for its database for ever.
func (e *Engine) Done() <-chan struct{} { return nil }

// Close implements engine.Engine.
func (e *Engine) Close() error {
	e.pool.Close()
	return nil
}
