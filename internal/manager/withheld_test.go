package manager_test

import (
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestStatusNamesAShardThatIsWithheld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.addStore()
		client := c.storeClient()
		// A lone shard that is given a settled map of two takes itself to have gone back.
		two := must(client.Map().Add([]string{c.freeAddress()}))(t).Settled()
		c.ok(client.Configure(t.Context(), kv.Settings{Map: two}))
		var health admin.StoreHealth
		c.eventually("the problem is named", func() bool {
			health = c.status().Store
			return strings.Contains(health.Problem(), "shard 1 may have lost writes")
		})
		shards := [][]admin.Replica{{{State: "leader"}}, {{State: "leader"}}}
		health.Explain(shards)
		c.equal([]bool{shards[0][0].Waiting != "", shards[1][0].Waiting != ""}, []bool{true, false})
	})
}

func TestManagersConfirmThatARecoveredShardIsAlone(t *testing.T) {
	simulate(t, func(t *testing.T) { confirmRecovery(t, false) })
}

func TestManagersConfirmARecoveredShardInAMoveThatIsStuck(t *testing.T) {
	simulate(t, func(t *testing.T) { confirmRecovery(t, true) })
}

func confirmRecovery(t *testing.T, moving bool) {
	c := startCluster(t, 1, 0, shortLease)
	one, two, three := c.freeAddress(), c.freeAddress(), c.freeAddress()
	servers := []string{one, two, three}
	c.startStore(one, two, three)
	stopTwo, stopThree := c.startStore(two, one, three), c.startStore(three, one, two)
	c.ok(c.AddShard(t.Context(), servers))
	operator := replica.Operator{Dialer: c.dialer(pki.Admin), Role: pki.Store, Members: servers}
	c.ok(operator.AwaitHealthy(t.Context(), servers...))
	if client := c.storeClient(); moving {
		c.ok(client.Configure(t.Context(), kv.Settings{Map: must(client.Map().Add([]string{c.freeAddress()}))(t)}))
	}
	stopTwo()
	stopThree()
	c.startStore(two, one, three)
	c.startStore(three, one, two)
	c.ok(operator.Recover(t.Context(), []string{two, three}))

	client := c.storeClient()
	c.ok(client.Configure(t.Context(), kv.Settings{})) // It has noted its loss.
	c.eventually("the shard is confirmed", func() bool {
		found := client.Inspect(t.Context(), servers)
		return found.Answered() && !found.Unconfirmed
	})
}
