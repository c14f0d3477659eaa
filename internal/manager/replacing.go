package manager

import (
	"fmt"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/replace"
)

// replaceSick gives turns to a version's sick processes. One that is draining will soon exit anyway.
func (d *dispatcher) replaceSick(v *dispatch, nodes []fleet.Node) {
	release := v.common.Release
	processes := make([]replace.Process, 0, len(nodes))
	for _, n := range nodes {
		if !n.Up || v.common.Stage == control.Draining {
			continue
		}
		reported, slots := n.Of(release).Processes, v.plan.Slots[n.Machine.Name]
		for i := range reported {
			if at := slices.IndexFunc(slots, func(s control.Slot) bool { return s.Name == reported[i].Slot }); at >= 0 {
				processes = append(processes, replace.Process{Machine: n.Machine.Name, Modules: slots[at].Modules, ProcessStatus: &reported[i]})
			}
		}
	}
	for _, p := range v.replacements.Step(clock.Now(), processes) {
		d.Logger.Warn("replacing a process", "version", release.Version, "machine", p.Machine, "slot", p.Slot, "cause", p.Sick.Cause)
	}
}

// reportConditions shows what the planners do about modules that misbehave, and each fault that restarts do not cure.
func (d *dispatcher) reportConditions(placers []*placer, versions []*dispatch) {
	conditions := map[notice.Subject]string{}
	for _, p := range placers {
		if v, raised := d.versions[p.release.Version], p.conditions.Load(); raised != nil && v != nil && v.common.Stage < control.Draining {
			maps.Copy(conditions, *raised)
		}
	}
	for _, v := range versions {
		for fault, pause := range v.replacements.Widespread() {
			subject := notice.Subject{Kind: "restarts_do_not_help", Module: v.common.Release.Program.ModuleName(fault.Module)}
			conditions[subject] = fmt.Sprintf("the fault (%s) comes back soon after a restart, so only one process is replaced every %v; look for its cause in the program or in what it calls",
				fault.Kind, pause)
		}
	}
	d.conditions.Set(&d.notices, conditions)
}
