package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// No declaration says which modules use a table, and a later build may move it to another. So a process goes by
// what it has seen itself, and by what the managers say that other processes of its binary have seen.

// tableUsers has, for each table with code of its own, how each module is known to use it.
type tableUsers map[string][]tableUse

type tableUse struct{ reads, writes sighting }

// A sighting is told if the managers have it too.
type sighting struct{ seen, told atomic.Bool }

func (u *tableUse) of(writes bool) *sighting {
	if writes {
		return &u.writes
	}
	return &u.reads
}

// noModuleKey marks a context whose frame names a module only because every frame does.
type noModuleKey struct{}

func newTableUsers(tables []string, modules int) tableUsers {
	users := tableUsers{}
	for _, name := range tables {
		users[name] = make([]tableUse, modules)
	}
	return users
}

// noteTableUse is the session's table.Config.Used. A module that only reads may lack what the table's code needs, and never
// look at what that gives it. So a read counts only in its own check, which is how a program says that the module has it.
func (a *Agent) noteTableUse(ctx context.Context, name string, writes bool) {
	f, uses := frameOf(ctx), a.tableUsers[name]
	if f == nil || uses == nil {
		return
	}
	seen := &uses[f.at.Node.Module].of(writes).seen
	if !seen.Load() && f.scope.parent.Value(noModuleKey{}) == nil && (writes || Metadata(ctx, checkKey) == a.moduleName(f.at.Node.Module)) && !seen.Swap(true) {
		a.config.Changed()
	}
}

// learnTableUsers takes those of a policy, which may be nil.
func (a *Agent) learnTableUsers(policy *schema.Policy) {
	if policy == nil {
		return
	}
	changed := false
	for _, user := range policy.Users {
		if uses := a.tableUsers[user.Table]; 0 <= user.Module && user.Module < len(uses) {
			s := uses[user.Module].of(user.Writes)
			changed = !s.told.Swap(true) || changed
			s.seen.Store(true)
		}
	}
	if changed {
		a.config.Changed()
	}
}

// openUsers returns the open replicas that let this process run a table's own code. Whichever module uses
// the table, that code lacks nothing in a process that has every module which sets anything up.
func (a *Agent) openUsers(name string) (replicas []*host.Replica, fitness control.Fitness) {
	var open []*host.Replica
	uses, lacksSetUp := a.tableUsers[name], false
	for module := range uses {
		r := a.host.Replica(module)
		if r == nil {
			m := a.config.Program.Modules[module]
			lacksSetUp = lacksSetUp || !m.Bare || len(m.Background) > 0
			continue
		}
		switch open = append(open, r); {
		case uses[module].writes.seen.Load():
			replicas, fitness = append(replicas, r), control.HasWriter
		case uses[module].reads.seen.Load():
			replicas, fitness = append(replicas, r), max(fitness, control.HasReader)
		}
	}
	switch {
	case len(open) == len(uses):
		return open, control.HasWriter
	case !lacksSetUp && len(open) > 0:
		return open, max(fitness, control.HasReader)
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

// reportTableUsers fills in the tables whose own code this process may run, and the users that the managers do not know.
func (a *Agent) reportTableUsers(status *control.ProcessStatus) {
	for _, name := range slices.Sorted(maps.Keys(a.tableUsers)) {
		for module := range a.tableUsers[name] {
			for _, writes := range []bool{false, true} {
				if s := a.tableUsers[name][module].of(writes); s.seen.Load() && !s.told.Load() {
					status.Users = append(status.Users, schema.User{Table: name, Module: module, Writes: writes})
				}
			}
		}
		switch _, fitness := a.openUsers(name); fitness {
		case control.HasWriter:
			status.Writes = append(status.Writes, name)
		case control.HasReader:
			status.Reads = append(status.Reads, name)
		}
	}
}
