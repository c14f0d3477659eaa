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
// The timeouts take the lock from a server that stalls inside a transaction, and a
// statement's timeout would hide the lock's. The next two settings make a plan that
// was made while the table was small suit it when large. The last lets the transaction pass the tripwire.
const configure = `SELECT set_config('synchronous_commit', 'on', true), set_config('client_min_messages', 'warning', true),
	set_config('idle_in_transaction_session_timeout', '1s', true), set_config('lock_timeout', '1200ms', true),
	set_config('statement_timeout', '0', true), set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true),
	set_config('placewell.server', 'on', true)`

const readShard = `SELECT id, format, cluster, current_setting('synchronous_commit'), current_setting('client_min_messages')
	FROM placewell_shard, placewell_owner`

// An unfitError says why nothing may be served from a database.
type unfitError struct{ error }

// checkShard takes the row of readShard, in a transaction that has run configure.
func (e *Engine) checkShard(row pgx.Row) error {
	var (
		id, cluster, commit, messages string
		found                         int
	)
	switch err := row.Scan(&id, &found, &cluster, &commit, &messages); {
	case err != nil:
		return err
	case found != format:
		return unfitError{fmt.Errorf("the database has format %d, and this program knows only %d", found, format)}
	case cluster != e.cluster:
		return unfitError{fmt.Errorf("the database belongs to another cluster, %q; correct this server's connection string, or, "+
			"to give the database to this cluster for good, run UPDATE placewell_owner SET cluster = '%s'", cluster, e.cluster)}
	case commit != "on" || messages != "warning":
		return unfitError{fmt.Errorf("the database did not take this server's settings: "+
			"synchronous_commit is %s and client_min_messages is %s", commit, messages)}
	case !e.id.CompareAndSwap(nil, &id) && *e.id.Load() != id:
		return unfitError{errors.New("the connection string now leads to the database of another shard")}
	}
	return nil
}

// noteUnfit reports whether err is a reason to refuse the database, and logs the first of a run.
func (e *Engine) noteUnfit(err error) bool {
	if _, unfit := errors.AsType[unfitError](err); !unfit {
		return false
	}
	e.provenUntil.Store(0)
	if !e.refusing.Swap(true) {
		e.log.Error("refusing to serve from this database", "cause", err)
	}
	return true
}
