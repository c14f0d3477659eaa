package manager

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/readiness"
)

func TestNodesWaitForTheModulesThatChangeHands(t *testing.T) {
	planned := time.Now()
	type machine struct {
		told, open      []int
		leaving, unseen bool
	}
	both := []int{0, 1}
	for name, c := range map[string]struct {
		// The orders are for the first.
		machines           []machine
		opening, succeeded bool
	}{
		"a new node that is opening":           {[]machine{{told: both, open: []int{0}}, {told: both, open: both}}, true, false},
		"one that the planner has yet to see":  {[]machine{{unseen: true}, {told: both, open: both}}, true, false},
		"one that has opened all":              {[]machine{{told: both, open: both}, {told: both, open: both}}, false, false},
		"one that is given nothing":            {[]machine{{}, {told: both, open: both}}, false, false},
		"one of a fleet that has just started": {[]machine{{told: both}, {told: both, open: []int{0}}}, false, false},
		"one whose module runs nowhere else":   {[]machine{{told: both}, {told: []int{0}, open: []int{0}}}, false, false},
		"one whose predecessors all leave":     {[]machine{{told: both}, {told: both, open: both, leaving: true}}, false, false},
		"an old node with a successor":         {[]machine{{told: both, open: both, leaving: true}, {told: both, open: []int{0}}}, false, true},
		"one whose module has no room":         {[]machine{{told: []int{1}, open: []int{1}, leaving: true}, {told: []int{0}}}, false, false},
	} {
		v := &dispatch{placement: &readiness.Placement{AsOf: planned}, plan: control.Plan{Slots: map[string][]control.Slot{}}}
		v.common.Version, v.common.Release = 1, &control.Release{Version: 1, Program: control.Program{Modules: make([]control.Module, 2)}}
		var nodes []fleet.Node
		for i, m := range c.machines {
			var process control.ProcessStatus
			for _, module := range m.open {
				process.Running = append(process.Running, control.ModuleStatus{Module: module})
			}
			status := &control.Status{Leaving: m.leaving, Versions: []control.VersionStatus{{Version: 1, Processes: []control.ProcessStatus{process}}}}
			status.Machine.Name = string(rune('a' + i))
			nodes = append(nodes, fleet.Node{Status: status, Up: true})
			if m.unseen {
				nodes[i].UpSince = planned.Add(time.Second)
			}
			v.plan.Slots[status.Machine.Name] = []control.Slot{{Modules: m.told}}
		}
		h := handoverOf([]*dispatch{v}, 1, nodes, func(n fleet.Node) bool { return n.Leaving })
		if opening, succeeded := h.of(nodes[0]); opening != c.opening || succeeded != c.succeeded {
			t.Errorf("%s is told that it is opening: %v, and that it is succeeded: %v", name, opening, succeeded)
		}
	}
}
