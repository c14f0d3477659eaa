package move

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestStoppingNodesKeepAModuleWhileTheirSuccessorsOpen(t *testing.T) {
	t.Run("past the patience of a drain", func(t *testing.T) { stopBesideSlowSuccessors(t, layout.Set{}) })
	// A drain takes no replica from a module that is short of capacity.
	t.Run("past the wait for a late machine", func(t *testing.T) { stopBesideSlowSuccessors(t, layout.SetOf(0)) })
}

func stopBesideSlowSuccessors(t *testing.T, saturated layout.Set) {
	const opening, began = 100 * time.Second, clock.Time(time.Hour)
	rules, module := &layout.Rules{Modules: []layout.Module{{Memory: 1, Limit: 6}}}, layout.SetOf(0)
	rules.Classes = []layout.Class{{Machines: 3, Memory: capacity, Allowed: module}}
	machines := running([]layout.Set{module, module, module, {}, {}, {}})
	stopping, successors := machines[:3], machines[3:]
	for i := range stopping {
		stopping[i].Draining = true
		stopping[i].Aim(layout.Set{})
		successors[i].Aim(module)
	}
	pace := Pace{Live: true, Share: 0.05, Saturated: saturated}
	var wrong error
	for after := time.Duration(0); after < opening && wrong == nil; after += time.Second {
		Advance(rules, machines, pace, began.Add(after))
		for _, m := range successors {
			m.Occupied = m.Held
		}
		if slices.ContainsFunc(stopping, func(m *Machine) bool { return m.Serving.Empty() }) {
			wrong = fmt.Errorf("a stopping node lost its module after %v, while every successor was still opening", after)
		}
	}
	knownbug.Expect(t, "stopping-nodes-quit-before-successors-open", wrong)
}
