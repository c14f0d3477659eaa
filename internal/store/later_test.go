package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

// Both older shards go back to before the third was added, so neither can tell the other of it.
func TestAShardThatAllOthersHaveForgottenHearsOfTheirLosses(t *testing.T) {
	t.Parallel()
	for name, inAMove := range map[string]bool{"after the second was added": false, "while the second was being added": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			first := c.addShard(3, "")
			second, addresses := c.startServers(3, "")
			two := must.Have(c.shards.Add(addresses))(t)
			c.manager.SetMap(two)
			must.Pass(t, c.manager.SetUpNewest(t.Context(), two))
			operator := replica.Operator{Dialer: c.dialer(pki.Admin, clientHost), Role: pki.Store, Members: addresses}
			must.Pass(t, operator.AwaitHealthy(t.Context(), addresses...))
			var survivors [2]*server
			stopSurvivor := func(shard int, servers []*server) {
				survivors[shard] = c.serving(servers)
				survivors[shard].stop()
			}
			if inAMove { // The first shard's survivor learns of a move that cannot begin.
				for _, s := range second {
					s.stop()
				}
				must.Pass(t, c.manager.Configure(t.Context(), kv.Settings{Map: two}))
				stopSurvivor(0, first)
				for _, s := range second {
					s.start()
				}
			}
			must.Pass(t, c.manager.Install(t.Context(), two))
			c.shards = two.Settled()
			must.Pass(t, c.manager.Install(t.Context(), c.shards))
			must.Pass(t, operator.AwaitHealthy(t.Context(), addresses...))
			if stopSurvivor(1, second); !inAMove {
				stopSurvivor(0, first)
			}
			c.addShard(1, "")
			k := c.useKeys("before")
			k.answers = slices.DeleteFunc(k.answers, func(key kv.Key) bool { return c.shards.Owner(kv.Slot(key.Name)) != 2 })
			if k.running = nil; len(k.answers) == 0 {
				t.Fatal("the third shard has no answer")
			}

			for _, s := range second {
				s.stop()
			}
			c.recoverFrom(survivors[0], first)
			c.recoverFrom(survivors[1], second)
			manager := c.client(pki.Manager)
			for i := range 2 {
				must.Pass(t, manager.Configure(t.Context(), kv.Settings{Index: i})) // It has noted its loss.
				must.Eventually(t, "the shard has told those that it knows", func() bool {
					in := manager.Inspect(t.Context(), c.shards.Shards[i])
					return in.Unconfirmed && !in.Withheld
				})
			}
			brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			if k.client.AwaitLosses(brief) {
				t.Error("the shards say that all know of their losses")
			}

			for i := range 2 {
				must.Eventually(t, "the shard has the map, and serves", func() bool {
					err := manager.Configure(t.Context(), kv.Settings{Map: c.shards, Index: i}) // It is refused until the move is repeated.
					in := manager.Inspect(t.Context(), c.shards.Shards[i])
					return err == nil && in.Answered() && !in.Withheld
				})
			}
			k.want(ledger.Unknown, false)
		})
	}
}
