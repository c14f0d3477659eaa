package kv

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// These servers do whatever they are sent, so only the client's check protects the floor.
func TestALinkUsesNoServerOfAnotherShard(t *testing.T) {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	own := &Map{Epoch: 1}
	for name, stranger := range map[string]Description{
		"another shard":     {Holder: Holder{Shard: own.ID(1)}},
		"another store":     {Holder: Holder{Shard: (&Map{Epoch: 1 << 32}).ID(0)}},
		"an empty group":    {Holder: Holder{Members: []string{"a", "b", "c"}}},
		"an empty database": {Database: "other", Blank: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			start := func(await func() (Description, error)) (string, *atomic.Uint64) {
				floor, server, mux := new(atomic.Uint64), &rpc.Server{Credential: credential}, rpc.NewMux()
				OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) { return await() })
				OpConfigure.Handle(mux, func(_ context.Context, want Settings) (Settings, error) {
					floor.Store(want.Floor)
					return Settings{}, nil
				})
				server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
				return serveOn(t, server, "tcp", "127.0.0.1:0"), floor
			}
			wrong, wrongFloor := start(func() (Description, error) { return stranger, nil })
			// The pauses before so many tries outlast any head start that one server has over another.
			var tries atomic.Int64
			right, rightFloor := start(func() (Description, error) {
				if tries.Add(1) < 22 {
					return Description{}, outcome.Refused("not serving")
				}
				return Description{Holder: Holder{Shard: own.ID(0)}}, nil
			})

			client := NewClient(&rpc.Dialer{Credential: credential}, rand.Uint64())
			defer client.Close()
			client.SetMap(&Map{Epoch: 1, Shards: [][]string{{wrong, right}}})
			must.Have(CallShard(t.Context(), client, 0, OpConfigure, Settings{Floor: 7}))(t)
			if wrongFloor.Load() != 0 || rightFloor.Load() != 7 {
				t.Errorf("the shard's floor is %d, and the stranger's is %d", rightFloor.Load(), wrongFloor.Load())
			}
		})
	}
}
