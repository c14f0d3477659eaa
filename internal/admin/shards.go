package admin

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/pki"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/rpc"
)

// shardPatience is how long a store server has to describe itself.
const shardPatience = time.Second

// Reachable is the state of a store server on PostgreSQL, which is no replica.
const Reachable = "reachable"

// ShardHealth asks every server in a map, which may be nil, for its state.
func ShardHealth(ctx context.Context, dialer *rpc.Dialer, store *kv.Client, stores *kv.Map) [][]Replica {
	if stores == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	ask := func(address string) Replica {
		switch described, err := store.Describe(ctx, address); {
		case err != nil:
			return Replica{Address: address, State: "unreachable", Waiting: err.Error()}
		case described.Database != "":
			return Replica{Address: address, State: Reachable}
		}
		return Describe(replica.Operator{Dialer: dialer, Role: pki.Store, Members: []string{address}}.Statuses(ctx))[0]
	}
	shards := make([][]Replica, len(stores.Shards))
	var asking sync.WaitGroup
	for i, servers := range stores.Shards {
		shards[i] = make([]Replica, len(servers))
		for j, address := range servers {
			asking.Go(func() { shards[i][j] = ask(address) })
		}
	}
	asking.Wait()
	return shards
}
