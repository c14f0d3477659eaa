// Package postgres keeps a shard's rows in a table of a PostgreSQL database.
//
// Any number of servers may share the database: a lock puts their transactions
// in order. A row can be visible on a primary before its standby has it, after a
// restart or a cancelled wait. So every transaction, a read too, writes to the
// log and waits for the standby, which then has all that the transaction saw.
//
// Nothing rests on a session's state. Each transaction makes its own settings,
// reads them back, and counts as committed only once a standby is seen to have it.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	format = 1
	// connections allows for the writer, the readers, a move and some scans.
	connections = 8
	// statements is more than the engine has.
	statements = 32
	// connectTimeout, for each host, applies unless the connection string has one.
	connectTimeout = time.Second
	// connectTries allows for a busy host, where a connection can take longer than that.
	connectTries = 3
	// provenFor is how long a commit shows that the server can serve.
	provenFor = 500 * time.Millisecond
)

// Codes of PostgreSQL's errors.
const (
	diskFull       = "53100"
	lockTimeout    = "55P03"
	divisionByZero = "22012"
)

// lockSchema is against other connections that change the schema.
const lockSchema = `;
SELECT pg_advisory_xact_lock(hashtext('placewell_shard'), 0);`

// awaitSchema begins a transaction that creates tables. Another that does so syncs several
// files, which may take far longer than a batch would wait.
const awaitSchema = configure + `; SET LOCAL lock_timeout = '30s'` + lockSchema

// createOwner is formatted with a cluster. It puts its table beside the shard's, which
// need not be in the first schema of the search path.
const createOwner = `
SELECT set_config('search_path', relnamespace::regnamespace::text, true) FROM pg_class WHERE oid = 'placewell_shard'::regclass;
CREATE TABLE IF NOT EXISTS placewell_owner AS SELECT '%s'::text AS cluster`

const createShard = `
CREATE TABLE IF NOT EXISTS placewell_rows (key bytea PRIMARY KEY, value bytea NOT NULL)
	WITH (fillfactor = 80, autovacuum_vacuum_scale_factor = 0.05, vacuum_truncate = off);
CREATE TABLE IF NOT EXISTS placewell_shard AS SELECT gen_random_uuid()::text AS id, 1 AS format;`

// Config describes a shard's database.
type Config struct {
	// Connection is a connection string.
	Connection string
	// Cluster names the server's cluster. A database belongs to the first that uses it.
	Cluster string
	// NoFailover is the operator's word that no standby is ever promoted in the
	// database's place. Only then may it run without a synchronous standby.
	NoFailover bool
	Logger     *slog.Logger
}

// Engine implements engine.Engine.
type Engine struct {
	pool       *pgxpool.Pool
	log        *slog.Logger
	cluster    string
	noFailover bool
	id         atomic.Pointer[string] // of the database, once it has been reached
	database   atomic.Uint64          // the last engine.Reading.Database
	followers  followers
	// These are clock.Times.
	provenUntil, fullUntil, nextTripwire atomic.Int64
	refusing                             atomic.Bool // the last check found the database unfit
	pooled                               atomic.Bool // some connection has led to a pooler
}

// Open checks the connection string. The database need not be up yet.
func Open(c Config) (*Engine, error) {
	config, err := parseConnection(c.Connection)
	if err != nil {
		return nil, err
	}
	e := &Engine{log: c.Logger, cluster: c.Cluster, noFailover: c.NoFailover}
	config.MaxConns, config.AfterConnect = connections, e.prepare
	// A pooler may change sessions between transactions, so behind one no statement
	// is prepared by name. A connection made before that was known is replaced.
	config.BeforeConnect = func(_ context.Context, each *pgx.ConnConfig) error {
		if e.pooled.Load() && each.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
			each.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
		}
		return nil
	}
	config.PrepareConn = func(_ context.Context, conn *pgx.Conn) (bool, error) {
		return conn.PgConn().CustomData()[replaceKey] == nil, nil
	}
	// A failed ping would keep its connection's place, which txn.release avoids.
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	each := config.ConnConfig
	each.ValidateConnect, each.OnNotice = e.validateHost, noteWarning
	// The other modes guess at types, or send COMMIT and the check after it as one message.
	if each.DefaultQueryExecMode != pgx.QueryExecModeCacheStatement {
		each.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	each.DescriptionCacheCapacity = max(each.DescriptionCacheCapacity, statements)
	if each.ConnectTimeout == 0 {
		each.ConnectTimeout = connectTimeout
	}
	e.pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return e, err
}

// connect takes a connection from the pool, and tries again if a new one timed out.
func (e *Engine) connect(ctx context.Context) (conn *pgxpool.Conn, err error) {
	for range connectTries {
		conn, err = e.pool.Acquire(ctx)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			break
		}
	}
	e.noteUnfit(err)
	return conn, err
}

// replaceKey marks a connection that must not be used.
const replaceKey = "replace"

// prepare finds out whether a new connection leads to a pooler, and makes the
// tables if need be.
func (e *Engine) prepare(ctx context.Context, conn *pgx.Conn) error {
	var (
		pid           uint32
		exists, owned bool
	)
	// The pool sets no deadline, and the host may go silent at any moment.
	asking, cancel := context.WithTimeout(ctx, conn.Config().ConnectTimeout)
	defer cancel()
	err := conn.QueryRow(asking, `SELECT pg_backend_pid()::oid, to_regclass('placewell_shard') IS NOT NULL,
		to_regclass('placewell_owner') IS NOT NULL`, pgx.QueryExecModeExec).Scan(&pid, &exists, &owned)
	if err != nil {
		return err
	}
	// A pooler greets its client with a process id of its own making.
	if pid != conn.PgConn().PID() {
		e.pooled.Store(true)
		if conn.Config().DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
			conn.PgConn().CustomData()[replaceKey] = true
		}
	}
	switch own := fmt.Sprintf(createOwner, strings.ReplaceAll(e.cluster, "'", "''")); {
	case exists && !owned:
		_, err = conn.Exec(ctx, awaitSchema+own)
	case !exists && e.id.Load() == nil:
		_, err = conn.Exec(ctx, awaitSchema+createShard+own)
	}
	return err
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

// Describe implements engine.Engine. It gives the reason if the database is unfit,
// or lies behind a pooler in statement mode, which ends an open transaction. It
// does not wait for the standby.
func (e *Engine) Describe(ctx context.Context) (d kv.Description, err error) {
	t, err := e.begin(ctx, "READ COMMITTED")
	if err != nil {
		return d, err
	}
	defer t.release()
	t.unsent.Queue(`SELECT id, EXISTS (SELECT FROM placewell_rows) FROM placewell_shard`).QueryRow(func(row pgx.Row) error {
		return row.Scan(&d.Database, &d.Used)
	})
	err = t.send()
	_, ended := t.conn.Exec(ctx, "ROLLBACK")
	return d, cmp.Or(err, ended)
}

// Found implements engine.Engine. The first connection makes the tables.
func (e *Engine) Found(ctx context.Context, _ []string) error {
	_, err := e.Describe(ctx)
	return err
}

// Await implements engine.Engine.
func (e *Engine) Await(ctx context.Context) (kv.Description, error) {
	if int64(clock.Now()) > e.provenUntil.Load() {
		if err := e.View(ctx, func(engine.Reader) error { return nil }); err != nil {
			return kv.Description{}, err
		}
	}
	return kv.Description{Database: *e.id.Load()}, nil
}

// Reconnect has later transactions use new connections. The old ones stay with a database whose address has passed to another.
func (e *Engine) Reconnect() {
	e.provenUntil.Store(0)
	e.pool.Reset()
}

// Done implements engine.Engine. The engine waits for its database for ever.
func (e *Engine) Done() <-chan struct{} { return nil }

// Close implements engine.Engine.
func (e *Engine) Close() error {
	e.pool.Close()
	return nil
}
