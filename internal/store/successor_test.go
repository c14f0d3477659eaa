package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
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

func TestClientsPassOverAServerWhoseDatabaseIsBlank(t *testing.T) {
	t.Parallel()
	primary, other, c := startPostgres(t), startPostgres(t), newCluster(t)
	servers := c.addShard(2, primary.URL(primary.Address))
	want := fill(t, c.store(), "kept", 10)
	for _, s := range servers {
		s.stop()
	}
	servers[0].config.Postgres = other.URL(other.Address)
	servers[0].start()
	client := c.store()
	brief, cancel := context.WithTimeout(t.Context(), 3*time.Second) // long enough to try the only server that runs
	defer cancel()
	if _, _, err := client.Swap(brief, kv.Write{Key: kv.Key{Space: "other", Name: "k"}, Value: []byte("v")}); err == nil {
		t.Error("the blank database took a write")
	}
	servers[1].start()
	wantContents(t, client, "kept", want)
	if health := admin.ShardHealth(t.Context(), c.dialer(pki.Admin, clientHost), c.manager, c.shards); health[0][0].State == admin.Reachable {
		t.Errorf("its health is %v", health[0][0])
	}
}
