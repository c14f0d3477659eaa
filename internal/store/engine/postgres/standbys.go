package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/engine"
)

// readDurability reads the settings that no session can override, and how far the log is on each disk.
// Without WAL senders, PostgreSQL ignores the names of standbys and waits for none. It also counts
// as a standby what could never be promoted: a logical subscriber, whose sender has a database, and
// a receiver that only archives the log, and so replays nothing. The primary's position is read before and after theirs.
const readDurability = `SELECT current_setting('fsync')::bool,
	CASE WHEN current_setting('max_wal_senders')::int > 0 THEN current_setting('synchronous_standby_names') ELSE '' END,
	pg_has_role('pg_read_all_stats', 'USAGE'), ` + ownName + `, (pg_current_wal_flush_lsn() - '0/0')::bigint,
	(SELECT json_agg(s) FROM (SELECT (extract(epoch FROM r.backend_start) * 1e6)::bigint + pid AS connection, r.application_name AS name,
			(flush_lsn - '0/0')::bigint AS flushed, (replay_lsn - '0/0')::bigint AS replayed, sync_state AS state
		FROM pg_stat_replication r JOIN pg_stat_activity USING (pid)
		WHERE sync_state IN ('sync', 'quorum', 'potential') AND datid IS NULL AND flush_lsn IS NOT NULL AND replay_lsn IS NOT NULL) s),
	(pg_current_wal_flush_lsn() - '0/0')::bigint`

// ownName is the name that the server gives a primary: the application_name in its primary_conninfo, or else its cluster_name.
// Both settings outlast a promotion. Not every role may read the first.
const ownName = `coalesce(CASE WHEN pg_has_role('pg_read_all_settings', 'USAGE')
	THEN btrim(substring(current_setting('primary_conninfo') FROM 'application_name *= *(''[^'']*''|[^ &]+)'), $$'$$) END, current_setting('cluster_name'))`

// defaultName is that of every standby which has been given none.
const defaultName = "walreceiver"

// askStandbysEvery is the pause between looks at a standby that lacks a part of the log.
const askStandbysEvery = 200 * time.Microsecond

var (
	errNoStandby = errors.New("the database has no synchronous standby, so a failover could lose acknowledged writes; " +
		"attach one and set synchronous_standby_names (with max_wal_senders above 0), or, " +
		"if this database is never failed over, start the store servers with --postgres-no-failover")
	errNoGrant = errors.New("the database's role cannot see what its standbys have stored, so no write can be confirmed; " +
		"run GRANT pg_read_all_stats TO that role")

	errQuorum = errors.New("synchronous_standby_names lets ANY of the database's standbys confirm a write, so none of them is sure to have them all; " +
		"write FIRST in place of ANY")
	errNameless = errors.New("the database's synchronous standby cannot be told from the other servers by its name, so a failover could promote the wrong one; " +
		"give each PostgreSQL server a cluster_name of its own, and no other application_name in its primary_conninfo")
	errStandbyChanged = errors.New("a synchronous standby was dropped during the transaction")

	standbyCount = regexp.MustCompile(`(?i)^\s*(?:any|first)?\s*(\d+)\s*\(`)
)

// A report is the primary's account of a standby that is synchronous, or could become so.
type report struct {
	Connection, Flushed, Replayed int64
	Name, State                   string
}

// A standby is a synchronous one.
type standby struct {
	// name is empty unless it tells the standby from the primary and from the other standbys.
	name string
	// held is how far it is known to hold the primary's log.
	held int64
}

// logPositions says how far the log is on the disks of the primary and of its synchronous standbys.
type logPositions struct {
	primary     int64
	primaryName string
	standbys    []standby
}

func (l logPositions) replication(timeline uint64) engine.Replication {
	r := engine.Replication{Timeline: timeline, Primary: l.primaryName}
	for _, s := range l.standbys {
		if s.name == "" {
			r.Nameless = true
		} else {
			r.Standbys = append(r.Standbys, s.name)
		}
	}
	slices.Sort(r.Standbys)
	return r
}

// safe reports whether every synchronous standby has the log up to a position.
func (l logPositions) safe(position int64) bool {
	return !slices.ContainsFunc(l.standbys, func(s standby) bool { return s.held < position })
}

// lacks reports whether no synchronous standby has the name.
func (l logPositions) lacks(name string) bool {
	return !slices.ContainsFunc(l.standbys, func(s standby) bool { return s.name == name })
}

// distinctName returns a standby's name, or "" if another server could have the same. PostgreSQL ignores the case of names.
func distinctName(of report, all []report, primary string) string {
	namesake := func(other report) bool {
		return other.Connection != of.Connection && strings.EqualFold(other.Name, of.Name)
	}
	if of.Name == defaultName || strings.EqualFold(of.Name, primary) || slices.ContainsFunc(all, namesake) {
		return ""
	}
	return of.Name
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
		reports        []report
		end            int64
	)
	switch err := row.Scan(&fsync, &names, &granted, &positions.primaryName, &positions.primary, &reports, &end); {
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
	held, diverged := e.followers.positions(reports, end)
	if diverged {
		return positions, unfitError{errDiverged}
	}
	for i, r := range reports {
		if r.State != "potential" {
			positions.standbys = append(positions.standbys, standby{distinctName(r, reports, positions.primaryName), held[i]})
		}
	}
	switch have, needed := len(positions.standbys), standbysNeeded(names); {
	case have < needed:
		return positions, unfitError{fmt.Errorf("the database has %d of the %d synchronous standbys that it needs; "+
			"start the standby, or attach another that synchronous_standby_names allows", have, needed)}
	case have > needed:
		return positions, unfitError{errQuorum}
	case len(reports) > needed && !positions.lacks(""):
		return positions, unfitError{errNameless}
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

// awaitStandbys returns once the standbys have all that the primary had at the last check, those of the transaction's reading among them.
// A COMMIT that returns does not prove that, since PostgreSQL does not always wait for them.
func (t *txn) awaitStandbys() error {
	for committed := t.positions.primary; ; {
		if slices.ContainsFunc(t.reading.Replication.Standbys, t.positions.lacks) {
			return errStandbyChanged
		}
		if t.positions.safe(committed) {
			return nil
		}
		if !sleep.For(t.ctx, askStandbysEvery) {
			return t.ctx.Err()
		}
		t.queueDurability()
		if err := t.send(); err != nil {
			return err
		}
	}
}
