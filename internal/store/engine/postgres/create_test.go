package postgres

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAConnectionWaitsForAnotherThatIsSlowToCreateTheTables(t *testing.T) {
	t.Parallel()
	database := newPrimary(t)
	url := database.URL(database.Address)
	creator := must.Have(pgx.Connect(t.Context(), url))(t)
	must.Have(creator.Exec(t.Context(), "SELECT pg_advisory_lock(hashtext('placewell_shard'), 0)"))(t)
	e, described := open(t, url, true), make(chan error, 1)
	go func() {
		_, err := e.Describe(t.Context())
		described <- err
	}()
	must.Eventually(t, "it has waited for longer than a batch may, or has given up", func() (waited bool) {
		const query = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory' AND query_start < now() - interval '1.5s')"
		return len(described) > 0 || database.Scan(query, &waited) == nil && waited
	})
	must.Pass(t, creator.Close(t.Context()))
	must.Pass(t, <-described)
}
