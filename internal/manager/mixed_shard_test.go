package manager_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The shard's first server acts as one of v0.5.0, which knows of no loss, and always answers sooner.
func TestManagersConfirmAHalfUpgradedShardThroughItsUpgradedServer(t *testing.T) {
	c := startCluster(t, 1, 0, shortLease)
	var (
		shards      atomic.Pointer[kv.Map]
		unconfirmed atomic.Bool
	)
	settings := func() kv.Settings { return kv.Settings{Map: shards.Load(), Settled: true} }
	servers := []string{c.freeAddress(), c.freeAddress()}
	for i, address := range servers {
		upgraded, mux := i == 1, rpc.NewMux()
		describe := func(context.Context, struct{}) (kv.Description, error) { return kv.Description{Database: "one"}, nil }
		kv.OpDescribe.Handle(mux, describe)
		kv.OpAwait.Handle(mux, describe)
		kv.OpFound.Handle(mux, func(context.Context, kv.Founding) (struct{}, error) { return struct{}{}, nil })
		kv.OpInspect.Handle(mux, func(ctx context.Context, _ struct{}) (kv.Inspection, error) {
			if upgraded {
				sleep.For(ctx, 50*time.Millisecond)
			}
			has := settings()
			return kv.Inspection{Empty: has.Map == nil, Settings: has, Unconfirmed: upgraded && unconfirmed.Load()}, nil
		})
		kv.OpConfigure.Handle(mux, func(_ context.Context, want kv.Settings) (kv.Settings, error) {
			if want.Map != nil {
				if shards.Store(want.Map); upgraded {
					unconfirmed.Store(false)
				}
			}
			return settings(), nil
		})
		server := &rpc.Server{Credential: c.dialer(pki.Store).Credential}
		server.Handle(kv.Service, []pki.Role{pki.Manager}, mux.Accept)
		listener := must(net.Listen("tcp", address))(t)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { server.Close() })
	}
	c.ok(c.AddShard(t.Context(), servers))
	unconfirmed.Store(true)
	c.eventually("the upgraded server is given the map", func() bool { return !unconfirmed.Load() })
}
