package store_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAPostgresServerIsHealthyOnlyOnceItServes(t *testing.T) {
	t.Parallel()
	database, c := startPostgres(t), newCluster(t)
	only := c.addRemindedShard(1, database.URL(database.Address))[0]
	seen, dialer := c.shownMark(), c.dialer(pki.Admin, clientHost)
	only.restartOn(database)
	var health admin.Replica
	look := func() { health = admin.ShardHealth(t.Context(), dialer, c.manager, c.shards)[0][0] }
	must.Eventually(t, "it reaches its database", func() bool { look(); return health.State == admin.Reachable })
	if health.Healthy() {
		t.Error("it is healthy before it has had a reminder")
	}
	c.remind(seen, only)
	must.Eventually(t, "it is healthy", func() bool { look(); return health.Healthy() })
}
