package store_test

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAFollowerForwardsOnlyWhatTheCallerMayDoItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	for role, may := range map[pki.Role]bool{pki.Process: false, pki.Node: false, pki.Manager: true} {
		pool := kv.NewPool(c.dialer(role, clientHost))
		defer pool.Close()
		must.Eventually(t, "a follower gives its verdict", func() bool {
			conn := must.Have(pool.Get(t.Context(), servers[2].config.Address))(t)
			if c.serving(servers) == servers[2] {
				conn = must.Have(pool.Get(t.Context(), servers[1].config.Address))(t)
			}
			if _, err := kv.Forwarded(kv.OpAwait).Call(t.Context(), conn, struct{}{}); err != nil {
				return false
			}
			_, err := kv.Forwarded(kv.OpConfigure).Call(t.Context(), conn, kv.Settings{Floor: 9})
			if !may && !errors.Is(err, outcome.ErrRefused) {
				t.Fatalf("a %s that raised the floor got %v", role, err)
			}
			return !may || err == nil
		})
	}
}

func TestManagersCanTendAShardWhoseLeaderTheyCannotReach(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	leader := c.serving(c.addShard(3, "")).host()
	c.network.block(func(from, to string) bool { return from == clientHost && to == leader })
	must.Pass(t, c.manager.RaiseFloor(t.Context(), 9))
	must.Eventually(t, "the shard gives its account", func() bool { return c.manager.Inspect(t.Context(), c.shards.Shards[0]).Settings.Floor == 9 })
}
