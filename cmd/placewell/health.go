package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/admin"
	"github.com/placewell/placewell/internal/kv"
)

const (
	// leaderWait is how long status looks for a leader before it says why there is none.
	leaderWait = 5 * time.Second
	// storeWait is how long a store server has to describe itself.
	storeWait = time.Second
	// onPostgres is the state of a store server that answers, and is no replica.
	onPostgres = "on PostgreSQL"
)

// clusterStatus is the leader's view, and what the store's servers say of themselves.
type clusterStatus struct {
	admin.Status
	Shards [][]admin.Replica `json:"shards"`
}

// clusterStatus returns at least the managers' own states, with the error if none leads.
func (o operator) clusterStatus(ctx context.Context) (s clusterStatus, err error) {
	o.Patience = leaderWait
	if s.Status, err = o.Status(ctx); errors.Is(err, admin.ErrOtherCluster) {
		return s, err
	} else if err != nil {
		s.Managers = o.Replicas(ctx)
		return s, partial{fmt.Errorf("no manager leads: %s", adviseOn(s.Managers))}
	}
	if s.Stores == nil {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	store := kv.NewClient(o.Dialer, 0)
	defer store.Close()
	s.Shards = make([][]admin.Replica, len(s.Stores.Shards))
	var asking sync.WaitGroup
	for i, servers := range s.Stores.Shards {
		asking.Go(func() { s.Shards[i] = o.shardHealth(ctx, store, servers) })
	}
	asking.Wait()
	return s, nil
}

// shardHealth asks both ways at once, since only an embedded shard has replicas.
func (o operator) shardHealth(ctx context.Context, store *kv.Client, servers []string) []admin.Replica {
	databases := make([]admin.Replica, len(servers))
	var asking sync.WaitGroup
	for i, address := range servers {
		asking.Go(func() {
			if d, err := store.Describe(ctx, address); err != nil {
				databases[i] = admin.Replica{Address: address, State: "unreachable", Waiting: err.Error()}
			} else if d.Database != "" {
				databases[i] = admin.Replica{Address: address, State: onPostgres}
			}
		})
	}
	replicas := o.ShardReplicas(ctx, servers)
	asking.Wait()
	for i, r := range replicas {
		if r.State == "unreachable" && databases[i].State != "" {
			replicas[i] = databases[i]
		}
	}
	return replicas
}

// adviseOn says what to do about managers that have no leader.
func adviseOn(managers []admin.Replica) string {
	every := func(states ...string) bool {
		return !slices.ContainsFunc(managers, func(r admin.Replica) bool { return !slices.Contains(states, r.State) })
	}
	switch {
	case every("unreachable"):
		return "none answers; check that they run, and that this host can reach them"
	case every("empty", "unreachable"):
		return "those that answer are empty; for a new cluster, start them all and run `placewell bootstrap`"
	}
	return "nodes stop serving when their leases end; start the missing managers, or see `placewell recover --help`"
}

func showReplicas(out io.Writer, s clusterStatus) {
	t := newTable(out, "GROUP", "ADDRESS", "STATE", "NOTE")
	defer t.end()
	for _, r := range s.Managers {
		t.row("managers", r.Address, r.State, r.Waiting)
	}
	for i, shard := range s.Shards {
		for _, r := range shard {
			t.row(fmt.Sprint("shard ", i+1), r.Address, r.State, r.Waiting)
		}
	}
}
