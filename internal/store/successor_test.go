package store_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestOnlyAServerOfTheSameDatabaseSucceedsAnother(t *testing.T) {
	t.Parallel()
	primary, other, c := startPostgres(t), startPostgres(t), newCluster(t)
	old := c.addShard(1, primary.URL(primary.Address))[0]
	servers := c.shards.Shards[0]
	_, stranger := c.startServers(1, other.URL(other.Address))
	_, embedded := c.startServers(1, "")
	_, fresh := c.startServers(1, primary.URL(primary.Address))
	for _, when := range []string{"while the old server runs", "once it is lost"} {
		must.Eventually(t, "the successor is accepted "+when, func() bool {
			shares, err := c.manager.SharesDatabase(t.Context(), servers, fresh[0])
			return shares && err == nil
		})
		for _, wrong := range [][]string{stranger, embedded} {
			if shares, _ := c.manager.SharesDatabase(t.Context(), servers, wrong[0]); shares {
				t.Errorf("%s, %s was accepted", when, wrong[0])
			}
		}
		old.stop()
	}
}
