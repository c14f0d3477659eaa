package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/placewell/placewell/internal/base/sleep"
)

// readDurability reads the settings that no session can override, and how far the log is on each disk.
// Without WAL senders, PostgreSQL ignores the names of standbys and waits for none. It also counts
// as a standby what could never be promoted: a logical subscriber, whose sender has a database, and
// a receiver that only archives the log, and so replays nothing. The primary's position is read before and after theirs.
const readDurability = `SELECT current_setting('fsync')::bool,
	CASE WHEN current_setting('max_wal_senders')::int > 0 THEN current_setting('synchronous_standby_names') ELSE '' END,
	pg_has_role('pg_read_all_stats', 'USAGE'), (pg_current_wal_flush_lsn() - '0/0')::bigint,
	ARRAY(SELECT ARRAY[(extract(epoch FROM r.backend_start) * 1e6)::bigint + pid, (flush_lsn - '0/0')::bigint, (replay_lsn - '0/0')::bigint,
			(sync_state <> 'potential')::int]
		FROM pg_stat_replication r JOIN pg_stat_activity USING (pid)
		WHERE sync_state IN ('sync', 'quorum', 'potential') AND datid IS NULL AND flush_lsn IS NOT NULL AND replay_lsn IS NOT NULL),
	(pg_current_wal_flush_lsn() - '0/0')::bigint`

// askStandbysEvery is the pause between looks at a standby that lacks a part of the log.
const askStandbysEvery = 200 * time.Microsecond

var (
	errNoStandby = errors.New("the database has no synchronous standby, so a failover could lose acknowledged writes; " +
		"attach one and set synchronous_standby_names (with max_wal_senders above 0), or, " +
		"if this database is never failed over, start the store servers with --postgres-no-failover")
	errNoGrant = errors.New("the database's role cannot see what its standbys have stored, so no write can be confirmed; " +
		"run GRANT pg_read_all_stats TO that role")

	standbyCount = regexp.MustCompile(`(?i)^\s*(?:any|first)?\s*(\d+)\s*\(`)
)

// logPositions says how far the log is on the disks of the primary and of its synchronous standbys.
type logPositions struct {
	primary  int64
	standbys []int64
	// needed is how many standbys must have a commit.
	needed int
}

// safe reports whether enough standbys have the log up to a position.
func (l logPositions) safe(position int64) bool {
	have := 0
	for _, stored := range l.standbys {
		if stored >= position {
			have++
		}
	}
	return have >= l.needed
}

// standbysNeeded reads the value of synchronous_standby_names, which is not empty.
func standbysNeeded(names string) int {
	count := standbyCount.FindStringSubmatch(names)
	if count == nil {
		return 1
	}
	needed, _ := strconv.Atoi(count[1]) // PostgreSQL has checked it.
	return needed
}

// checkDurability takes the row of readDurability.
func (e *Engine) checkDurability(row pgx.Row) (positions logPositions, err error) {
	var (
		fsync, granted bool
		names          string
		reports        [][]int64
		end            int64
	)
	switch err := row.Scan(&fsync, &names, &granted, &positions.primary, &reports, &end); {
	case err != nil:
		return positions, err
	case !fsync:
		return positions, unfitError{errors.New("the database runs with fsync off, and could lose acknowledged writes")}
	case e.noFailover:
		return positions, nil
	case names == "":
		return positions, unfitError{errNoStandby}
	case !granted:
		return positions, unfitError{errNoGrant}
	}
	positions.needed = standbysNeeded(names)
	var diverged bool
	positions.standbys, diverged = e.followers.positions(reports, end)
	if diverged {
		return positions, unfitError{errDiverged}
	}
	if !positions.safe(0) {
		return positions, unfitError{fmt.Errorf("the database has %d of the %d synchronous standbys that it needs; "+
			"start the standby, or attach another that synchronous_standby_names allows", len(positions.standbys), positions.needed)}
	}
	return positions, nil
}

// validateHost makes a new connection pass over a host that could commit nothing, such as
// a standby, or an old primary that has started again after a failover.
func (e *Engine) validateHost(ctx context.Context, conn *pgconn.PgConn) error {
	if err := pgconn.ValidateConnectTargetSessionAttrsReadWrite(ctx, conn); err != nil {
		return err
	}
	rows := pgx.RowsFromResultReader(pgtype.NewMap(), conn.ExecParams(ctx, readDurability, nil, nil, nil, nil))
	_, err := pgx.CollectOneRow(rows, func(row pgx.CollectableRow) (logPositions, error) { return e.checkDurability(row) })
	return err
}

// queueDurability has the next send check the database, and note the log's positions.
func (t *txn) queueDurability() {
	t.unsent.Queue(readDurability).QueryRow(func(row pgx.Row) (err error) {
		t.positions, err = t.engine.checkDurability(row)
		return err
	})
}

// awaitStandbys returns once the standbys have all that the primary had at the last check.
// A COMMIT that returns does not prove that, since PostgreSQL does not always wait for them.
func (t *txn) awaitStandbys() error {
	for committed := t.positions.primary; !t.positions.safe(committed); {
		if !sleep.For(t.ctx, askStandbysEvery) {
			return t.ctx.Err()
		}
		t.queueDurability()
		if err := t.send(); err != nil {
			return err
		}
	}
	return nil
}
