package postgres

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/engine"
)

// A trigger rewrites the origin after each statement by which anyone but a store server changes the
// rows. That gives them a new lineage, however few were put back. Servers of earlier releases would
// trip it themselves, so it is set only once the rows have a format that they refuse.

const (
	tripwireFormat = 3
	// tripwireRetry is the pause after a failure to create the trigger.
	tripwireRetry = 10 * time.Second

	hasTripwire = `EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'placewell_rows'::regclass AND tgname = 'placewell_tripwire')`
	// createTripwire gives up soon if the table is locked, as by a vacuum, since writes queue behind it.
	createTripwire = configure + lockSchema + `
SELECT set_config('lock_timeout', '100ms', true), set_config('search_path', relnamespace::regnamespace::text, true)
	FROM pg_class WHERE oid = 'placewell_rows'::regclass;
DO $do$ BEGIN IF NOT ` + hasTripwire + ` THEN
	CREATE OR REPLACE FUNCTION placewell_tripwire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE format('UPDATE %I.%I SET value = value WHERE key = %L', TG_TABLE_SCHEMA, TG_TABLE_NAME, '` + engine.OriginKey + `');
		RETURN NULL;
	END $$;
	CREATE TRIGGER placewell_tripwire AFTER INSERT OR UPDATE OR DELETE ON placewell_rows FOR EACH STATEMENT
		WHEN (current_setting('placewell.server', true) IS DISTINCT FROM 'on' AND pg_trigger_depth() = 0)
		EXECUTE FUNCTION placewell_tripwire();
	ALTER TABLE placewell_rows ENABLE ALWAYS TRIGGER placewell_tripwire;
END IF; END $do$`
)

// setTripwire creates the trigger, unless that has failed lately.
func (e *Engine) setTripwire(ctx context.Context) {
	if int64(clock.Now()) < e.nextTripwire.Load() {
		return
	}
	if _, err := e.pool.Exec(ctx, createTripwire); err != nil {
		e.nextTripwire.Store(int64(clock.Now().Add(tripwireRetry)))
		e.log.Warn("creating the trigger that notices changes by SQL failed, and will be tried again", "error", err)
	}
}
