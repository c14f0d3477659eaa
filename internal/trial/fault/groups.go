package fault

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
	"github.com/placewell/placewell/internal/trial/synth"
)

// rejoin is how long a replica may take to count again after a fault has healed.
const rejoin = 5 * time.Second

// blow is whom an entry of Injector.faults struck.
type blow struct {
	fault   int
	members []*local.Member
	forGood bool
}

func (in *Injector) groups() [][]*local.Member {
	return append(slices.Clone(in.Cluster.Shards), in.Cluster.Managers)
}

// tolerated reports whether b, with every blow near it in time, spared a majority
// of the group that it struck.
func (in *Injector) tolerated(b blow) bool {
	before := func(a, b blow) bool { return !a.forGood && in.faults[a.fault].End+rejoin < in.faults[b.fault].Start }
	struck := map[*local.Member]bool{}
	for _, other := range in.struck {
		for _, m := range other.members {
			struck[m] = struck[m] || !before(b, other) && !before(other, b)
		}
	}
	return len(b.members) > 0 && slices.ContainsFunc(in.groups(), func(group []*local.Member) bool {
		spared := slices.DeleteFunc(slices.Clone(group), func(m *local.Member) bool { return struck[m] })
		outside := func(m *local.Member) bool { return !slices.Contains(group, m) }
		return !slices.ContainsFunc(b.members, outside) && 2*len(spared) > len(group)
	})
}

// AwaitReplicas waits until each manager and store replica that no fault holds
// counts in its group again. A group serves without a minority, so no client
// would notice one that never came back.
func (in *Injector) AwaitReplicas(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var last error
	for {
		replicas, err := in.replicas(ctx)
		for _, m := range in.Cluster.Members() {
			in.mu.Lock()
			if r, ok := replicas[m.Address]; ok && in.states[m].faults() == 0 && (r.State != "leader" && r.State != "follower" || r.Waiting != "") {
				err = fmt.Errorf("%s is still %s: %s", m.Name, r.State, r.Waiting)
			}
			in.mu.Unlock()
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if err == nil || synth.Sleep(ctx, 250*time.Millisecond) != nil {
			return last
		}
	}
}

// Leader waits for one of a group to lead it.
func (in *Injector) Leader(ctx context.Context, group []*local.Member) (*local.Member, error) {
	for {
		replicas, _ := in.replicas(ctx) // it fails while there is no leader
		if i := slices.IndexFunc(group, func(m *local.Member) bool { return replicas[m.Address].State == "leader" }); i >= 0 {
			return group[i], nil
		}
		if err := synth.Sleep(ctx, 100*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

func (in *Injector) replicas(ctx context.Context) (map[string]operator.Replica, error) {
	status, err := in.Operator.Status(ctx)
	if err != nil {
		return nil, err
	}
	replicas := status.Managers
	if len(in.Cluster.Shards[0]) == local.ShardReplicas { // PostgreSQL's servers have no such states
		replicas = slices.Concat(append(status.Shards, replicas)...)
	}
	byAddress := map[string]operator.Replica{}
	for _, r := range replicas {
		byAddress[r.Address] = r
	}
	return byAddress, nil
}
