package readiness

import (
	"cmp"
	"fmt"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// OfBlue says whether a rollback could adopt the processes of the version before the latest cut.
// They have served, so it runs no checks, and it does not wait for the last few machines.
func OfBlue(release *control.Release, placement *Placement, snapshot fleet.Snapshot) rollout.BlueFacts {
	if !release.Program.Adoptable {
		return rollout.BlueFacts{}
	}
	if snapshot.Partial || placement == nil {
		return rollout.BlueFacts{Adoptable: true, Waiting: "machines are reconnecting"}
	}
	for _, n := range snapshot.Nodes {
		if n.Up && !n.Machine.Adopts {
			return rollout.BlueFacts{Why: fmt.Sprintf("the node on %s is of an earlier release", n.Machine.Name)}
		}
		if n.Oldest > release.Version {
			return rollout.BlueFacts{} // a manager of an earlier release has stopped it
		}
		for _, p := range n.Find(release.Version).Processes {
			if p.Unadoptable != "" {
				return rollout.BlueFacts{Why: p.Unadoptable}
			}
		}
	}
	facts, machines := rollout.BlueFacts{Adoptable: true}, working(release, *placement, snapshot.Nodes)
	if behind, example := stragglers(machines); !placement.Ready {
		facts.Waiting = cmp.Or(placement.Misfit, placement.Missing, "planning")
	} else if !areFew(behind, len(machines)) {
		facts.Waiting = notReady(behind, len(machines), example)
	}
	return facts
}
