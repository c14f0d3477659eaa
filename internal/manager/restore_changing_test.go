package manager_test

import (
	"testing"

	"github.com/placewell/placewell/internal/store/manage"
)

func TestARestoreStopsNoStoreWhoseShardsHaveChanged(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.addStore()
		stop := manage.RestoreOrder{Attempt: 1, Phase: manage.Stopping, Map: c.storeClient().Map()}
		c.ok(c.enter(1, manage.Fetching))
		c.addStore()
		c.mentions(c.OrderRestore(t.Context(), stop), "have changed since the restore began")
		c.equal(must(c.AwaitStore(t.Context()))(t).Problem(), "")
		stop.Map = c.storeClient().Map()
		c.ok(c.OrderRestore(t.Context(), stop))
	})
}
