package manager

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// A handover is how far the machines that stay have come with the serving version's modules. From it, a node
// that has just started learns whether it is ready, and one that is leaving whether its successors are on their way.
// The zero value, for when no version serves, holds up neither.
type handover struct {
	version *dispatch
	// opening holds the modules that a machine which stays has been told to run, and has yet to open.
	opening layout.Set
	// settled holds the modules that run on a machine which stays, takes requests and is opening nothing.
	settled layout.Set
}

// handoverOf is given the machines that are to run nothing, or whose gateways are closed, as away.
func handoverOf(versions []*dispatch, serving control.Version, nodes []fleet.Node, away func(fleet.Node) bool) (h handover) {
	at := slices.IndexFunc(versions, func(v *dispatch) bool { return v.common.Version == serving })
	if at < 0 {
		return h
	}
	h.version = versions[at]
	for _, n := range nodes {
		if !n.Up || away(n) {
			continue
		}
		running, opening := h.modulesOf(n)
		if h.opening = h.opening.Or(opening); opening.Empty() {
			h.settled = h.settled.Or(running)
		}
	}
	return h
}

// modulesOf returns the modules that a machine has open, and the others that it is told to run.
func (h handover) modulesOf(n fleet.Node) (running, opening layout.Set) {
	processes, _ := ofKnownModules(h.version.common.Release, n.Of(h.version.common.Release).Processes)
	for _, p := range processes {
		for _, status := range p.Running {
			running.Add(status.Module)
		}
	}
	for _, slot := range h.version.plan.Slots[n.Machine.Name] {
		opening = opening.Or(layout.SetOf(slot.Modules...))
	}
	return running, opening.Minus(running)
}

// of returns a node's control.Orders.Opening and Succeeded.
//
// A node is not held back for a module that no settled machine runs. It takes nothing over then, and after a
// power cut, one slow module would otherwise keep every gateway from the routes that do not need it.
func (h handover) of(n fleet.Node) (opening, succeeded bool) {
	if h.version == nil {
		return false, false
	}
	running, missing := h.modulesOf(n)
	if n.UpSince.After(h.version.placement.AsOf) { // The planner has yet to see it.
		opening = !h.settled.Empty()
	} else {
		opening = !missing.Empty() && missing.Minus(h.settled).Empty()
	}
	return opening, n.Leaving && !running.And(h.opening).Empty()
}
