package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// shardPatience is how long a store server has to describe itself.
const shardPatience = time.Second

// Reachable is the state of a store server on PostgreSQL, which is no replica.
const Reachable = "reachable"

// ShardHealth asks every server in a map, which may be nil, for its state.
func ShardHealth(ctx context.Context, dialer *rpc.Dialer, store *manage.Client, stores *kv.Map) [][]Replica {
	if stores == nil {
		return nil
	}
	dialer.LookUp(ctx, slices.Concat(stores.Shards...)...)
	ctx, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	var behind sync.Map // by their leaders' word, which a lagging server may not have heard yet
	ask := func(address string, database *string) Replica {
		described, err := store.Describe(ctx, address)
		runs := release.Previous
		if err == nil {
			runs, err = store.Release(ctx, address)
		}
		switch {
		case err != nil:
			return Replica{Address: address, State: "unreachable", Waiting: err.Error()}
		case described.Blank:
			return Replica{Address: address, State: "empty", Release: runs.String(), Waiting: "its database holds no shard"}
		case described.Database != "":
			*database = described.Database
			return Replica{Address: address, State: Reachable, Release: runs.String(), Waiting: described.Waiting}
		}
		status := replica.Operator{Dialer: dialer, Role: pki.Store, Members: []string{address}}.Statuses(ctx)
		for _, member := range status[0].Members {
			if member.Waiting == replica.Behind {
				behind.Store(member.Address, true)
			}
		}
		return Describe(status)[0]
	}
	shards, databases := make([][]Replica, len(stores.Shards)), make([][]string, len(stores.Shards))
	var asking sync.WaitGroup
	for i, servers := range stores.Shards {
		shards[i], databases[i] = make([]Replica, len(servers)), make([]string, len(servers))
		for j, address := range servers {
			asking.Go(func() { shards[i][j] = ask(address, &databases[i][j]) })
		}
	}
	asking.Wait()
	for i, used := range databases {
		for j, own := range used {
			if _, lags := behind.Load(shards[i][j].Address); lags && shards[i][j].Healthy() {
				shards[i][j].State, shards[i][j].Waiting = "catching up", replica.Behind
			}
			if other := slices.IndexFunc(used, func(d string) bool { return d != "" && d != own }); own != "" && other >= 0 {
				shards[i][j].Waiting = "it does not use the same database as " + shards[i][other].Address
			}
		}
	}
	return shards
}

// StoreHealth is what the leading manager has learnt from the store itself.
type StoreHealth struct {
	// Fault says which records are lost, or that a restore has not ended, and what to do.
	Fault string `json:"fault,omitempty"`
	// Unreadable says which records the latest build cannot read, and what to do.
	Unreadable string `json:"unreadable,omitempty"`
	// Silence names a shard that does not answer.
	Silence string `json:"silence,omitempty"`
	// Stopped lists the shards, from 0, that have gone back in time and serve nothing.
	Stopped []int `json:"stopped,omitempty"`
	// Restoring is set while a restore from a continuous backup stops and replaces the shards, or has been interrupted at that.
	Restoring bool `json:"restoring,omitempty"`
	// Reading is set while it is not known which schemas the records have.
	Reading bool `json:"reading,omitempty"`
	// Asking is set while restored managers may yet learn of more shards from the machines.
	Asking bool `json:"asking,omitempty"`
	// Backup is nil unless the store has a continuous backup.
	Backup *BackupHealth `json:"backup,omitempty"`
	// History is given only by OpCheckStore.
	History manage.BackupHistory `cbor:"history,omitzero" json:"-"`
}

// Problem returns the gravest thing that is wrong, or "".
func (h StoreHealth) Problem() string {
	if h.Stopped != nil && h.Silence != "" && !h.Restoring {
		return h.Fault + "; but first, " + h.Silence
	}
	return cmp.Or(h.Fault, h.Unreadable, h.Silence)
}

// Explain adds to the result of ShardHealth what the servers of stopped shards wait for.
func (h StoreHealth) Explain(shards [][]Replica) {
	for i, servers := range shards {
		for j := range servers {
			switch stopped, waits := slices.Contains(h.Stopped, i), servers[j].Waiting != ""; {
			case h.Restoring && (stopped || waits) && servers[j].State != "unreachable":
				servers[j].Waiting = "it waits for the restore"
			case stopped && !waits:
				servers[j].Waiting = "its shard has gone back in time, and has stopped"
			}
		}
	}
}

// AwaitStore returns once the managers know the store's map and schemas, or have met a problem.
func (c *Client) AwaitStore(ctx context.Context) (StoreHealth, error) {
	return c.awaitStore(ctx, func(h StoreHealth) bool { return !h.Reading || h.Problem() != "" })
}

// AwaitShards returns once the managers know the store's map.
func (c *Client) AwaitShards(ctx context.Context) error {
	_, err := c.awaitStore(ctx, func(h StoreHealth) bool { return !h.Asking })
	return err
}

func (c *Client) awaitStore(ctx context.Context, done func(StoreHealth) bool) (StoreHealth, error) {
	for {
		health, err := call(ctx, c, OpCheckStore, struct{}{})
		if err != nil || done(health) {
			return health, err
		}
		if !sleep.For(ctx, askEvery) {
			return health, ctx.Err()
		}
	}
}

// ForgetShards gives up the store, so that another can be added. It changes no shard.
func (c *Client) ForgetShards(ctx context.Context) error {
	return send(ctx, c, OpForgetShards, struct{}{})
}

// ResetShards has every shard that has lost records serve again without them, and names those.
func (c *Client) ResetShards(ctx context.Context) ([]string, error) {
	return call(ctx, c, OpResetShards, struct{}{})
}
