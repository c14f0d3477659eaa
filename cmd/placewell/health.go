package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/store/kv"
)

// leaderWait is how long status looks for a leader before it says why there is none.
const leaderWait = 5 * time.Second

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
	store := kv.NewClient(o.Dialer, 0)
	defer store.Close()
	s.Shards = admin.ShardHealth(ctx, o.Dialer, store, s.Stores)
	return s, nil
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
