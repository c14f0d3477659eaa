package manage

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// startEmptyShard starts a server that takes any settings, as one with empty rows does.
func startEmptyShard(t *testing.T, credential *pki.Credential, onFound func()) (address string, configured *atomic.Bool) {
	configured = new(atomic.Bool)
	server, mux := &rpc.Server{Credential: credential}, rpc.NewMux()
	kv.OpAwait.Handle(mux, func(context.Context, struct{}) (kv.Description, error) { return kv.Description{}, nil })
	kv.OpFound.Handle(mux, func(context.Context, kv.Founding) (struct{}, error) {
		onFound()
		return struct{}{}, nil
	})
	kv.OpConfigure.Handle(mux, func(context.Context, kv.Settings) (kv.Settings, error) {
		configured.Store(true)
		return kv.Settings{Settled: true}, nil
	})
	server.Handle(kv.Service, []pki.Role{pki.Store}, mux.Accept)
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { server.Close() })
	go server.Serve(listener) //nolint:errcheck // It ends when the test closes it.
	return listener.Addr().String(), configured
}

func TestAMapIsGivenToNoShardOfAnotherStore(t *testing.T) {
	t.Parallel()
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	for name, give := range map[string]func(*Client, context.Context, *kv.Map) error{
		"Install":     (*Client).Install,
		"SetUpNewest": (*Client).SetUpNewest,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := NewClient(&rpc.Dialer{Credential: credential}, rand.Uint64())
			defer client.Close()
			other, configured := startEmptyShard(t, credential, func() {})
			next := &kv.Map{Epoch: 1 << 32, Shards: [][]string{{other}}, Moving: true}
			own, _ := startEmptyShard(t, credential, func() { client.SetMap(next) })
			old := &kv.Map{Epoch: 1, Shards: [][]string{{own}}, Moving: true}
			client.SetMap(old)

			// The store changes during the first call that reaches its server, and so before the later ones.
			for calls := 0; calls < 2; {
				if err := give(client, t.Context(), old); err == nil || configured.Load() {
					t.Fatalf("got %v, and the other store's shard was given the map: %t", err, configured.Load())
				}
				if client.Map().Store() == next.Store() {
					calls++
				}
			}
		})
	}
}
