package manager

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/readiness"
)

// placeable returns the machines that a version's planner is to see. It takes one that is left out to lose its
// lease, and so its copies. A machine that is up keeps both, so if it cannot run the version, it is drained instead.
func placeable(release *control.Release, serves bool, snapshot fleet.Snapshot, controls *admin.Controls, withheld map[string]float64) []planner.Machine {
	machines := make([]planner.Machine, 0, len(snapshot.Nodes))
	var unfit []int
	refuge := false
	for _, n := range snapshot.Nodes {
		status := n.Of(release)
		processes, plausible := ofKnownModules(release, status.Processes)
		fit := status.Problem == "" && plausible
		if !n.Up || !fit && !serves && len(processes) == 0 {
			continue
		}
		if !fit {
			unfit = append(unfit, len(machines))
		}
		refuge = refuge || fit && !emptying(n, controls)
		machines = append(machines, planner.Machine{
			Machine: n.Machine, Processes: processes, Draining: emptying(n, controls), Slowed: n.Slowed || n.Overloaded,
			Withheld: withheld[n.Machine.Zone] > 0,
		})
	}
	for _, i := range unfit {
		machines[i].Draining = machines[i].Draining || refuge // What stops there may not start again.
	}
	return machines
}

// silences returns how long each machine that is down has been silent, unless it left with no process running.
func silences(release *control.Release, snapshot fleet.Snapshot) map[string]time.Duration {
	silent := map[string]time.Duration{}
	for _, n := range snapshot.Nodes {
		if !n.Up && (!n.Leaving || len(n.Of(release).Processes) > 0) {
			silent[n.Machine.Name] = n.Unheard
		}
	}
	return silent
}

// emptying reports whether a machine is to run no modules.
func emptying(n fleet.Node, controls *admin.Controls) bool {
	return n.Leaving || n.Shunned || controls.Drains(n.Machine.Name, n.Machine.Zone)
}

// hasRefuge reports whether some machine can take the modules of those that are emptying.
func hasRefuge(nodes []fleet.Node, controls *admin.Controls) bool {
	return slices.ContainsFunc(nodes, func(n fleet.Node) bool { return n.Up && !emptying(n, controls) })
}

// ofKnownModules returns statuses, which the user's code helped to write, without
// the modules that do not exist. They are plausible if they named none.
func ofKnownModules(release *control.Release, processes []control.ProcessStatus) (_ []control.ProcessStatus, plausible bool) {
	unknown := func(module int) bool { return module < 0 || module >= len(release.Program.Modules) }
	runsUnknown := func(s control.ModuleStatus) bool { return unknown(s.Module) }
	if !slices.ContainsFunc(processes, func(p control.ProcessStatus) bool {
		return slices.ContainsFunc(p.Busy, unknown) || slices.ContainsFunc(p.Running, runsUnknown)
	}) {
		return processes, true
	}
	processes = slices.Clone(processes)
	for i := range processes {
		p := &processes[i]
		p.Busy, p.Running = slices.DeleteFunc(slices.Clone(p.Busy), unknown), slices.DeleteFunc(slices.Clone(p.Running), runsUnknown)
	}
	return processes, false
}

// mayBeTakingFrom reports whether a placement gives a machine a limited module that the planner may be giving to another
// right now, since it has yet to see that the machine is back. Orders from it would let the old copy work again.
func mayBeTakingFrom(n fleet.Node, release *control.Release, placement *readiness.Placement) bool {
	limited := func(module int) bool { return release.Program.Modules[module].MaxReplicas > 0 }
	return n.UpSince.After(placement.AsOf) &&
		slices.ContainsFunc(placement.Plan.Slots[n.Machine.Name], func(slot control.Slot) bool { return slices.ContainsFunc(slot.Modules, limited) })
}
