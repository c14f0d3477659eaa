package readiness

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// OfBlue says whether a rollback could adopt the processes of the version before the latest cut. Wake is
// that rollback, or 0. They have served, so it runs no checks, and it does not wait for the last few machines.
func OfBlue(release *control.Release, placement *Placement, snapshot fleet.Snapshot, wake control.Version) rollout.BlueFacts {
	if len(release.Program.Resumable) == 0 {
		return rollout.BlueFacts{}
	}
	facts := rollout.BlueFacts{Adoptable: true, Reopens: release.Program.Reopens()}
	if snapshot.Partial || placement == nil {
		facts.Waiting = "many machines have yet to report"
		return facts
	}
	for _, n := range snapshot.Nodes {
		if n.Oldest > release.Version {
			return rollout.BlueFacts{} // This node has stopped it for good.
		}
		for _, p := range n.Find(release.Version).Processes {
			if p.Unadoptable != "" {
				return rollout.BlueFacts{Why: p.Unadoptable}
			}
		}
	}
	machines := working(release, *placement, snapshot.Nodes)
	behind, example := stragglers(machines)
	switch {
	case !placement.Ready:
		facts.Waiting = cmp.Or(placement.Misfit, placement.Missing, "planning")
	case !areFew(behind, len(machines)):
		facts.Waiting = notReady(behind, len(machines), example)
	case facts.Reopens:
		if facts.Waiting = waking(&release.Program, machines, wake); facts.Waiting == "" {
			// The last few list their closed modules as running, which says nothing of whether those will open.
			machines = slices.DeleteFunc(machines, func(m machine) bool { return m.asleep(wake) })
		}
	}
	var total bool
	facts.Warning, total = outage(&release.Program, machines)
	if total {
		return rollout.BlueFacts{Why: facts.Warning}
	}
	return facts
}

// waking says what a standby has yet to open for a rollback, or returns "".
func waking(program *control.Program, machines []machine, wake control.Version) string {
	open, behind := make([]bool, len(program.Modules)), 0
	for _, m := range machines {
		if m.asleep(wake) {
			behind++
			continue
		}
		for _, slot := range m.slots {
			for _, module := range slot.Modules {
				open[module] = true
			}
		}
	}
	if areFew(behind, len(machines)) && !slices.Contains(open, false) {
		return ""
	}
	return fmt.Sprintf("%d of %d machines are opening the modules that cannot resume", behind, len(machines))
}

// asleep reports whether some process of the machine has yet to wake for a rollback.
func (m machine) asleep(wake control.Version) bool {
	return slices.ContainsFunc(m.slots, func(slot control.Slot) bool { return wake == 0 || m.process(slot.Name).Awake != wake })
}

// outage names the modules that are down wherever they are placed. It is total if no route is left.
func outage(program *control.Program, machines []machine) (warning string, total bool) {
	up, down := map[int]bool{}, map[int]string{}
	for _, m := range machines {
		for _, p := range m.Processes {
			for _, running := range p.Running {
				up[running.Module] = up[running.Module] || running.Down == ""
				down[running.Module] = running.Down
			}
		}
	}
	isDown := func(module int) bool { return down[module] != "" && !up[module] }
	var causes []string
	for module := range program.Modules {
		if isDown(module) {
			causes = append(causes, down[module])
		}
	}
	served := slices.ContainsFunc(program.Routes, func(r control.Route) bool { return !isDown(r.Module) })
	return strings.Join(causes, "; "), len(causes) > 0 && !served
}
