package fault

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Fits returns an error if an event asks for more members than a cluster has.
func Fits(w *workload.Workload, o local.Options) error {
	sizes := map[string]int{workload.Managers: o.Managers, workload.Stores: local.ShardReplicas, workload.Machines: o.Machines}
	if len(o.Postgres) > 0 {
		sizes[workload.Stores] = 1
	}
	for _, e := range w.Events {
		if size, counted := sizes[e.Who.Kind]; counted && e.Who.Count(size) > size {
			return fmt.Errorf("the %s at %vs strikes %s, but there are only %d", e.Do, e.AtS, e.Target, size)
		}
	}
	return nil
}

// choose returns the members that an event strikes. For a module, those are the
// machines that run it, and processes holds its processes.
func (in *Injector) choose(ctx context.Context, e workload.Event) (members []*local.Member, processes []*os.Process, err error) {
	switch e.Who.Kind {
	case workload.Managers:
		return in.draw(in.Cluster.Managers, e.Who), nil, nil
	case workload.Machines:
		return in.draw(in.Cluster.Machines, e.Who), nil, nil
	case workload.Stores:
		shard, err := in.hottestShard(ctx, e)
		return in.draw(shard, e.Who), nil, err
	}
	_, _ = in.Operator.Status(ctx) // with no leader, the last status has to do
	status := in.Operator.Latest()
	if e.Who.Kind == workload.Leader {
		i := slices.IndexFunc(in.Cluster.Managers, func(m *local.Member) bool { return m.Address == status.Leader })
		if i < 0 {
			return nil, nil, fmt.Errorf("the leader %q is none of the managers", status.Leader)
		}
		return in.Cluster.Managers[i : i+1], nil, nil
	}
	for _, machine := range status.Machines {
		i := slices.IndexFunc(in.Cluster.Machines, func(m *local.Member) bool { return m.Name == machine.Name })
		for _, p := range machine.Processes {
			if i < 0 || !slices.Contains(p.Modules, e.Who.Module) {
				continue
			}
			if process, ok := in.Cluster.Machines[i].Child(p.PID); ok {
				members, processes = append(members, in.Cluster.Machines[i]), append(processes, process)
			}
		}
	}
	return slices.Compact(members), processes, nil
}

// draw picks at random, but prefers members that no fault holds, so that
// overlapping events add up.
func (in *Injector) draw(from []*local.Member, t workload.Target) []*local.Member {
	in.mu.Lock()
	defer in.mu.Unlock()
	from = slices.Clone(from)
	in.random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	slices.SortStableFunc(from, func(a, b *local.Member) int { return cmp.Compare(in.states[a].faults(), in.states[b].faults()) })
	return from[:min(len(from), t.Count(len(from)))]
}

func (in *Injector) hottestShard(ctx context.Context, e workload.Event) ([]*local.Member, error) {
	shards := in.Cluster.Shards
	keyed := slices.ContainsFunc(in.Workload.Methods, func(m *workload.Method) bool { return m.State != nil && m.State.By == "key" })
	if len(shards) == 1 || !keyed {
		return shards[0], nil
	}
	key := load.HottestKey(in.Workload, workload.Seconds(e.AtS))
	out, err := in.Operator.Run(ctx, "shard", "locate", strconv.FormatInt(key, 10))
	if err != nil {
		return nil, err
	}
	for _, shard := range shards {
		if strings.Contains(string(out), shard[0].Address) {
			return shard, nil
		}
	}
	return nil, fmt.Errorf("the hottest key is on %q, which is none of the shards", out)
}
