package postgres

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// configure overrides the database's settings until the transaction ends. Every
// transaction starts with it, because a pooler may drop a connection's start-up
// parameters, and may run each transaction in another session.
//
// A cancelled wait for the standby is only a warning, so warnings must be sent.
// The timeouts take the lock from a server that stalls inside a transaction. The
// last two make a plan that was made while the table was small suit it when large.
const configure = `SELECT set_config('synchronous_commit', 'on', true), set_config('client_min_messages', 'warning', true),
	set_config('idle_in_transaction_session_timeout', '1s', true), set_config('lock_timeout', '1200ms', true),
	set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true)`

const (
	readShard = `SELECT id, format, current_setting('synchronous_commit'), current_setting('client_min_messages') FROM placewell_shard`
	// readDurability reads the settings that no session can override. Without WAL
	// senders, PostgreSQL ignores the names of standbys and waits for none.
	readDurability = `SELECT current_setting('fsync')::bool,
		current_setting('synchronous_standby_names') <> '' AND current_setting('max_wal_senders')::int > 0`
)

var errNoStandby = errors.New("the database has no synchronous standby, so a failover could lose acknowledged writes; " +
	"attach one and set synchronous_standby_names (with max_wal_senders above 0), or, " +
	"if this database is never failed over, start the store servers with --postgres-no-failover")

// checkShard takes the row of readShard, in a transaction that has run configure.
func (e *Engine) checkShard(row pgx.Row) error {
	var (
		id, commit, messages string
		found                int
	)
	switch err := row.Scan(&id, &found, &commit, &messages); {
	case err != nil:
		return err
	case found != format:
		return e.unfit(fmt.Errorf("the database has format %d, and this program knows only %d", found, format))
	case commit != "on" || messages != "warning":
		return e.unfit(fmt.Errorf("the database did not take this server's settings: "+
			"synchronous_commit is %s and client_min_messages is %s", commit, messages))
	case !e.id.CompareAndSwap(nil, &id) && *e.id.Load() != id:
		return e.unfit(errors.New("the connection string now leads to the database of another shard"))
	}
	return nil
}

// checkDurability takes the row of readDurability.
func (e *Engine) checkDurability(row pgx.Row) error {
	var fsync, replicated bool
	switch err := row.Scan(&fsync, &replicated); {
	case err != nil:
		return err
	case !fsync:
		return e.unfit(errors.New("the database runs with fsync off, and could lose acknowledged writes"))
	case !replicated && !e.noFailover:
		return e.unfit(errNoStandby)
	}
	if e.refusing.Swap(false) {
		e.log.Info("the database is fit to serve again")
	}
	return nil
}

// unfit returns the reason for refusing the database, and logs the first of a run.
func (e *Engine) unfit(reason error) error {
	e.provenUntil.Store(0)
	if !e.refusing.Swap(true) {
		e.log.Error("refusing to serve from this database", "cause", reason)
	}
	return reason
}
