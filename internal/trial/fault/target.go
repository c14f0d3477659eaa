package fault

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Fits returns an error if an event asks for more members than a cluster has.
func Fits(w *workload.Workload, o local.Options) error {
	sizes := map[string]int{workload.Managers: o.Managers, workload.Stores: local.ShardReplicas, workload.Machines: o.Machines}
	sizes[workload.Zones] = o.Zones
	if err := checkZones(w, o); err != nil {
		return err
	}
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

// Victims is whom one event strikes, by the members' names.
type Victims struct {
	Members []string
	// PIDs holds, for a module, its processes on each of those machines.
	PIDs map[string][]int
	// Leader is the leading manager, if the event cuts the members off from it.
	Leader string
}

// victims is Victims as this host sees them. Only its own processes are listed.
type victims struct {
	members, leader []*local.Member
	processes       []*os.Process
}

func (in *Injector) resolve(names Victims) (v victims) {
	for _, m := range in.Cluster.Members() {
		if m.Name == names.Leader {
			v.leader = []*local.Member{m}
		}
		if slices.Contains(names.Members, m.Name) {
			v.members = append(v.members, m)
		}
		for _, pid := range names.PIDs[m.Name] {
			if process, ok := m.Child(pid); ok {
				v.processes = append(v.processes, process)
			}
		}
	}
	return v
}

func (in *Injector) choose(ctx context.Context, e workload.Event) (v Victims, err error) {
	var members []*local.Member
	switch kind := e.Who.Kind; {
	case kind == workload.Leader:
		members, err = in.leadingManager(ctx)
	case e.Who.IsZone():
		members, err = in.chooseZones(ctx, e.Who)
	case kind == workload.Managers:
		members = in.draw(in.Cluster.Managers, e.Who)
	case kind == workload.Stores:
		members, err = in.hottestShard(ctx, e)
		members = in.draw(members, e.Who)
	case kind == workload.StoreLeader:
		members, err = in.leadingStore(ctx, e)
	case kind == workload.Machines && e.Do != workload.Sick:
		members = in.draw(in.Cluster.Machines, e.Who)
	case kind == workload.Machines:
		members, _ = in.Running(ctx, e.Module)
		members = in.draw(members, e.Who)
	case e.Do == workload.Sick:
		members = in.Cluster.Machines // the module is sick wherever it may move
	default:
		members, v.PIDs = in.Running(ctx, e.Who.Module)
	}
	for _, m := range members {
		v.Members = append(v.Members, m.Name)
	}
	if err == nil && e.Do == workload.Partition && e.From == workload.Leader {
		if members, err = in.leadingManager(ctx); err == nil {
			v.Leader = members[0].Name
		}
	}
	return v, err
}

func (in *Injector) leadingManager(ctx context.Context) ([]*local.Member, error) {
	_, _ = in.Operator.Status(ctx) // with no leader, the last status has to do
	leader := in.Operator.Latest().Leader
	i := slices.IndexFunc(in.Cluster.Managers, func(m *local.Member) bool { return m.Address == leader })
	if i < 0 {
		return nil, fmt.Errorf("the leader %q is none of the managers", leader)
	}
	return in.Cluster.Managers[i : i+1], nil
}

func (in *Injector) leadingStore(ctx context.Context, e workload.Event) ([]*local.Member, error) {
	shard, err := in.hottestShard(ctx, e)
	if err != nil || len(shard) == 1 {
		return shard, err
	}
	ctx, cancel := context.WithTimeout(ctx, check.Recovery)
	defer cancel()
	leader, err := in.Leader(ctx, shard)
	if err != nil {
		return nil, fmt.Errorf("the shard of %s has no leader: %w", shard[0].Name, err)
	}
	return []*local.Member{leader}, nil
}

// Running returns the machines that run a module, and its processes on each.
func (in *Injector) Running(ctx context.Context, module string) (machines []*local.Member, pids map[string][]int) {
	_, _ = in.Operator.Status(ctx) // with no leader, the last status has to do
	pids = map[string][]int{}
	for _, machine := range in.Operator.Latest().Machines {
		for _, p := range machine.Processes {
			if slices.Contains(p.Modules, module) {
				pids[machine.Name] = append(pids[machine.Name], p.PID)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(in.Cluster.Machines), func(m *local.Member) bool { return pids[m.Name] == nil }), pids
}

// draw picks at random, but prefers members that no fault holds, so that
// overlapping events add up.
func (in *Injector) draw(from []*local.Member, t workload.Target) []*local.Member {
	in.mu.Lock()
	defer in.mu.Unlock()
	from = slices.Clone(from)
	in.random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	held := func(m *local.Member) int { return in.states[m].faults() + in.states[m].impaired }
	slices.SortStableFunc(from, func(a, b *local.Member) int { return cmp.Compare(held(a), held(b)) })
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
