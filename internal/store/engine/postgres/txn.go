package postgres

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/engine"
)

// fullFor is how long the engine takes no new data after the database's disk
// refused some.
const fullFor = time.Second

const (
	lockRows     = `SELECT pg_advisory_xact_lock('placewell_rows'::regclass::oid::bigint)`
	originWriter = `coalesce((SELECT xmin::text::bigint FROM placewell_rows WHERE key = '` + engine.OriginKey + `'), 0)`
	// readClock also reads which transaction wrote the origin. That changes when anyone else writes rows, and the
	// database's id does when a copy takes its place. Neither does when the database starts from
	// older files, or a standby that lagged is promoted.
	readClock = `SELECT pg_postmaster_start_time(), clock_timestamp(), pg_relation_filenode('placewell_rows'), 'placewell_rows'::regclass::oid,
		` + originWriter + `, (SELECT oid FROM pg_database WHERE datname = current_database()), pg_last_wal_receive_lsn() IS NOT NULL,
		('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint, (SELECT system_identifier FROM pg_control_system()), ` + hasTripwire
	// sameOrigin fails unless the origin is still as readClock found it. An operator's restore does not take
	// lockRows. But it replaces the head, so it has either ended once that is written, or waits for the commit.
	sameOrigin = `SELECT 1 / (` + originWriter + ` = $1)::int`
	// evictStalled ends a session that has the lock and waits for its own server in
	// the middle of a message, which no timeout of PostgreSQL covers.
	evictStalled = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE locktype = 'advisory' AND granted AND objsubid = 1 AND classid = 0 AND objid = 'placewell_rows'::regclass
		AND datname = current_database() AND wait_event_type = 'Client' AND xact_start < now() - interval '1s'`
	// touchLog makes a transaction without changes wait for the standby.
	touchLog = `SELECT pg_logical_emit_message(true, 'placewell', '')`

	getRows   = `SELECT key, value FROM placewell_rows WHERE key = ANY($1)`
	rangeRows = `SELECT key, value FROM (
			SELECT key, value, sum(octet_length(value)) OVER (ORDER BY key ROWS UNBOUNDED PRECEDING) - octet_length(value) AS before
			FROM placewell_rows WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3
		) page WHERE before < $4 ORDER BY key`
	// endOfDrop keeps a drop to about a millisecond of work.
	endOfDrop  = `SELECT key, ''::bytea FROM placewell_rows WHERE key >= $1 AND key < $2 ORDER BY key OFFSET 256 LIMIT 1`
	dropRows   = `DELETE FROM placewell_rows WHERE key >= $1 AND key < $2`
	deleteRows = `DELETE FROM placewell_rows WHERE key = ANY($1)`
	putRows    = `INSERT INTO placewell_rows SELECT * FROM unnest($1::bytea[], $2::bytea[])
		ON CONFLICT (key) DO UPDATE SET value = excluded.value`
)

// A txn holds statements back until it needs a result, so the usual one takes
// two round trips: one to lock and read, and one to write and commit.
type txn struct {
	engine  *Engine
	ctx     context.Context
	conn    *pgxpool.Conn
	unsent  *pgx.Batch
	reading engine.Reading
	// hasTripwire is read with the clock.
	hasTripwire bool
	// positions are as of the last check of the database.
	positions logPositions
}

func (e *Engine) begin(ctx context.Context, isolation string) (*txn, error) {
	conn, err := e.connect(ctx)
	if err != nil {
		return nil, outcome.Refused("%w", err)
	}
	t := &txn{engine: e, ctx: ctx, conn: conn, unsent: new(pgx.Batch)}
	t.unsent.Queue("BEGIN ISOLATION LEVEL " + isolation)
	t.unsent.Queue(configure)
	t.unsent.Queue(readShard).QueryRow(e.checkShard)
	t.queueDurability()
	return t, nil
}

// View implements engine.Engine.
func (e *Engine) View(ctx context.Context, read func(engine.Reader) error) error {
	t, err := e.begin(ctx, "REPEATABLE READ")
	if err != nil {
		return err
	}
	t.queueClock()
	if err := read(t); err != nil {
		t.Abort()
		return err
	}
	t.unsent.Queue(touchLog)
	return t.commit()
}

// Begin implements engine.Engine. Each statement after the lock takes a fresh
// snapshot, and so sees what the last holder committed.
func (e *Engine) Begin(ctx context.Context) (engine.Txn, error) {
	t, err := e.begin(ctx, "READ COMMITTED")
	if err != nil {
		return nil, err
	}
	t.unsent.Queue(lockRows)
	t.queueClock()
	return t, nil
}

func (t *txn) queueClock() {
	t.unsent.Queue(readClock).QueryRow(func(row pgx.Row) error {
		var started, now time.Time
		var file, table, database uint32
		var origin, timeline uint64
		var cluster int64
		var streamed bool
		err := row.Scan(&started, &now, &file, &table, &origin, &database, &streamed, &timeline, &cluster, &t.hasTripwire)
		if origin != 0 {
			origin |= uint64(database) << 32
		}
		name := uint64(started.UnixMicro())
		t.reading = engine.Reading{
			Clock: name, FormerClock: name ^ bits.Reverse64(uint64(file)), Time: now.Sub(started), Lineage: origin, MayRewind: true,
			Database: name ^ bits.Reverse64(uint64(database)<<32|uint64(table)),
		}
		t.reading.Era, t.reading.Streamed, t.reading.Replication = t.reading.Database, streamed, t.positions.replication(timeline)
		if !t.engine.noFailover {
			t.reading.Cluster = uint64(cluster)
		}
		if err == nil && !slices.Contains([]uint64{0, t.reading.Database}, t.engine.database.Swap(t.reading.Database)) {
			t.engine.Reconnect()
		}
		return err
	})
}

func (t *txn) send() error {
	batch := t.unsent
	t.unsent = new(pgx.Batch)
	err := t.conn.SendBatch(t.ctx, batch).Close()
	switch {
	case err == nil:
	case hasCode(err, diskFull):
		t.engine.fullUntil.Store(int64(clock.Now().Add(fullFor)))
	case hasCode(err, lockTimeout):
		// If this fails, the next to wait for the lock does it again.
		_, _ = t.engine.pool.Exec(t.ctx, evictStalled)
	case t.engine.noteUnfit(err) || t.conn.Conn().IsClosed():
		// The other connections lead to the same host, and would each fail in turn.
		t.engine.Reconnect()
	}
	return err
}

func (t *txn) query(visit func(engine.Row), statement string, arguments ...any) error {
	t.unsent.Queue(statement, arguments...).Query(func(rows pgx.Rows) error {
		var key, value []byte
		_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
			visit(engine.Row{Key: string(key), Value: value})
			return nil
		})
		return err
	})
	return t.send()
}

func (t *txn) Get(keys []string) ([][]byte, error) { return t.get(keys, math.MaxInt) }

// GetAhead implements engine.AheadReader.
func (t *txn) GetAhead(keys []string) ([][]byte, error) { return t.get(keys, engine.MaxAhead) }

func (t *txn) get(keys []string, room int) ([][]byte, error) {
	wanted, places := make([][]byte, len(keys)), make(map[string]int, len(keys))
	for i, key := range keys {
		wanted[i], places[key] = []byte(key), i
	}
	values := make([][]byte, len(keys))
	err := t.query(func(row engine.Row) {
		if room -= len(row.Value); room >= 0 {
			values[places[row.Key]] = row.Value
		}
	}, getRows, wanted)
	if err == nil && room < 0 {
		return nil, engine.ErrTooLarge
	}
	return values, err
}

func (t *txn) Range(from, to string, limit, size int) (rows []engine.Row, err error) {
	err = t.query(func(row engine.Row) { rows = append(rows, row) }, rangeRows, []byte(from), []byte(to), limit, size)
	return rows, err
}

// LimitDrop implements engine.DropLimiter.
func (t *txn) LimitDrop(from, to string) (end string, err error) {
	end = to
	err = t.query(func(row engine.Row) { end = row.Key }, endOfDrop, []byte(from), []byte(to))
	return end, err
}

func (t *txn) Clock() engine.Reading { return t.reading }

func (t *txn) Full() bool { return int64(clock.Now()) < t.engine.fullUntil.Load() }

func (t *txn) Abort() {
	// If this fails, release closes the connection, which has the same effect.
	_, _ = t.conn.Exec(t.ctx, "ROLLBACK")
	t.release()
}

// release gives the connection back. One that has failed leaves the pool at once. The driver
// spends up to 15 s on closing a connection to a silent host, and would keep its place that long.
func (t *txn) release() {
	if t.conn.Conn().IsClosed() {
		t.conn.Hijack()
	}
	t.conn.Release()
}

func (t *txn) Commit(changes engine.Changes, done func(error)) {
	var deleted, keys, values [][]byte
	for _, row := range changes.Rows {
		if row.Value == nil {
			deleted = append(deleted, []byte(row.Key))
		} else {
			keys, values = append(keys, []byte(row.Key)), append(values, row.Value)
		}
	}
	if changes.DropFrom < changes.DropTo {
		t.unsent.Queue(dropRows, []byte(changes.DropFrom), []byte(changes.DropTo))
	}
	if len(deleted) > 0 {
		t.unsent.Queue(deleteRows, deleted)
	}
	t.unsent.Queue(putRows, keys, values)
	if !slices.ContainsFunc(changes.Rows, func(row engine.Row) bool { return row.Key == engine.OriginKey }) {
		t.unsent.Queue(sameOrigin, int64(uint32(t.reading.Lineage)))
	}
	err := t.commit()
	if err == nil && !t.hasTripwire && changes.Format >= tripwireFormat {
		t.engine.setTripwire(t.ctx)
	}
	done(err)
}

// warningKey is where a connection keeps the last warning of its server.
const warningKey = "warning"

func noteWarning(conn *pgconn.PgConn, notice *pgconn.Notice) {
	// Warnings about the age of transaction ids come with every write, and have a
	// hint. That of a cancelled wait has none, in any language.
	if notice.SeverityUnlocalized == "WARNING" && notice.Hint == "" {
		conn.CustomData()[warningKey] = notice.Message
	}
}

// commit ends the transaction. If its wait for the standby is cancelled,
// PostgreSQL reports success with a warning, though the commit can still be lost.
// If the standby is taken out of the settings, or has just been put in, there may be
// no wait and no warning, so the standby's own position is read afterwards.
func (t *txn) commit() error {
	defer t.release()
	notes := t.conn.Conn().PgConn().CustomData()
	delete(notes, warningKey)
	t.unsent.Queue("COMMIT")
	t.queueDurability()
	err := t.send()
	if err == nil && notes[warningKey] == nil {
		err = t.awaitStandbys()
	}
	switch {
	case hasCode(err, diskFull) && t.conn.Conn().PgConn().TxStatus() == 'E':
		return outcome.Refused("%w", err)
	case hasCode(err, divisionByZero):
		return outcome.Refused("the database's rows were replaced during the transaction")
	case errors.Is(err, context.DeadlineExceeded) && !t.engine.noFailover:
		return outcome.Unknown("the database or its synchronous standby did not confirm a commit: %w", err)
	case err != nil:
		return outcome.Unknown("%w", err)
	case notes[warningKey] != nil:
		return outcome.Unknown("PostgreSQL warned: %s", notes[warningKey])
	}
	t.engine.provenUntil.Store(int64(clock.Now().Add(provenFor)))
	if t.engine.refusing.Swap(false) {
		t.engine.log.Info("the database is fit to serve again")
	}
	return nil
}
