package agent

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/cluster/control"
)

// No declaration says which modules use a table, and a later build may move it to another. So a process goes by what it has seen itself.

// tableUsers has, for each table with code of its own, how each module has used it in this process.
type tableUsers map[string][]tableUse

type tableUse struct{ reads, writes atomic.Bool }

// noModuleKey marks a context whose frame names a module only because every frame does.
type noModuleKey struct{}

func newTableUsers(tables []string, modules int) tableUsers {
	users := tableUsers{}
	for _, name := range tables {
		users[name] = make([]tableUse, modules)
	}
	return users
}

// noteTableUse is the session's table.Config.Used.
func (a *Agent) noteTableUse(ctx context.Context, name string, writes bool) {
	f, uses := frameOf(ctx), a.tableUsers[name]
	if f == nil || uses == nil {
		return
	}
	seen := &uses[f.at.Node.Module].reads
	if writes {
		seen = &uses[f.at.Node.Module].writes
	}
	if !seen.Load() && f.scope.parent.Value(noModuleKey{}) == nil && !seen.Swap(true) {
		a.config.Changed()
	}
}

// openUsers returns the open replicas that let this process run a table's own code.
func (a *Agent) openUsers(name string) (replicas []*host.Replica, fitness control.Fitness) {
	uses := a.tableUsers[name]
	all := make([]*host.Replica, len(uses))
	for module := range uses {
		all[module] = a.host.Replica(module)
		switch use := &uses[module]; {
		case all[module] == nil:
		case use.writes.Load():
			replicas, fitness = append(replicas, all[module]), control.HasWriter
		case use.reads.Load():
			replicas, fitness = append(replicas, all[module]), max(fitness, control.HasReader)
		}
	}
	if !slices.Contains(all, nil) {
		return all, control.HasWriter
	}
	return replicas, fitness
}

// WhereOpen lets the runtime run a table's own code, and keeps the modules that use the table open until release.
// The context ends if one of them is to close. In a process that has none, the error matches table.ErrNeedsModule.
func (a *Agent) WhereOpen(ctx context.Context, name string) (_ context.Context, release func(), _ error) {
	if a.tableUsers[name] == nil {
		return ctx, func() {}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var leaving []func()
	release = func() {
		cancel()
		for _, leave := range leaving {
			leave()
		}
	}
	replicas, fitness := a.openUsers(name)
	for _, r := range replicas {
		if !r.Enter() {
			fitness = control.HasNoUser
			break
		}
		unhook := context.AfterFunc(r.Ending, cancel)
		leaving = append(leaving, func() { unhook(); r.Leave() })
	}
	if fitness == control.HasNoUser {
		release()
		return nil, nil, fmt.Errorf("table %q: %w", name, table.ErrNeedsModule)
	}
	return ctx, release, nil
}

// reportTableUsers fills in the tables whose own code this process may run.
func (a *Agent) reportTableUsers(status *control.ProcessStatus) {
	for name := range a.tableUsers {
		switch _, fitness := a.openUsers(name); fitness {
		case control.HasWriter:
			status.Writes = append(status.Writes, name)
		case control.HasReader:
			status.Reads = append(status.Reads, name)
		}
	}
	slices.Sort(status.Writes)
	slices.Sort(status.Reads)
}
