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

// These servers do whatever they are sent, as those of v0.6.0 do, so only the client's check protects the floor.
func TestALinkUsesNoServerOfAnotherShard(t *testing.T) {
	credential := must.Have(must.Have(pki.NewAuthority())(t).Issue(pki.Store, "test"))(t)
	own := Settings{Map: &Map{Epoch: 1}}
	for name, stranger := range map[string]struct {
		Description
		Inspection
	}{
		"another shard":            {Description: Description{Holder: &Holder{Shard: own.Map.ID(1)}}},
		"an empty group":           {Description: Description{Holder: &Holder{Members: []string{"a", "b", "c"}}}},
		"an empty database":        {Description: Description{Holder: &Holder{}, Database: "other", Blank: true}},
		"another shard on v0.6.0":  {Inspection: Inspection{Settings: Settings{Map: own.Map, Index: 1}}},
		"another store on v0.6.0":  {Inspection: Inspection{Settings: Settings{Map: &Map{Epoch: 1 << 32}}}},
		"an empty group on v0.6.0": {Inspection: Inspection{Empty: true, Members: []string{"a", "b", "c"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			start := func(await func() (Description, error), account Inspection) (string, *atomic.Uint64) {
				floor, server, mux := new(atomic.Uint64), &rpc.Server{Credential: credential}, rpc.NewMux()
				OpAwait.Handle(mux, func(context.Context, struct{}) (Description, error) { return await() })
				OpInspect.Handle(mux, func(context.Context, struct{}) (Inspection, error) { return account, nil })
				OpConfigure.Handle(mux, func(_ context.Context, want Settings) (Settings, error) {
					floor.Store(want.Floor)
					return Settings{}, nil
				})
				server.Handle(Service, []pki.Role{pki.Store}, mux.Accept)
				return serveOn(t, server, "tcp", "127.0.0.1:0"), floor
			}
			wrong, wrongFloor := start(func() (Description, error) { return stranger.Description, nil }, stranger.Inspection)
			// The pauses before so many tries outlast any head start that one server has over another.
			var tries atomic.Int64
			right, rightFloor := start(func() (Description, error) {
				if tries.Add(1) < 22 {
					return Description{}, outcome.Refused("not serving")
				}
				return Description{}, nil
			}, Inspection{Settings: own})

			client := NewClient(&rpc.Dialer{Credential: credential}, rand.Uint64())
			defer client.Close()
			client.SetMap(&Map{Epoch: 1, Shards: [][]string{{wrong, right}}})
			must.Pass(t, client.RaiseFloor(t.Context(), 7))
			if wrongFloor.Load() != 0 || rightFloor.Load() != 7 {
				t.Errorf("the shard's floor is %d, and the stranger's is %d", rightFloor.Load(), wrongFloor.Load())
			}
		})
	}
}
