package manager

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// permitted returns the slots that have no module whose label the machine lacks. A plan lists the
// slots of an absent machine, which may come back with other labels before the planner's next step.
func permitted(slots []control.Slot, program *control.Program, labels []string) []control.Slot {
	forbidden := func(module int) bool {
		label := program.Modules[module].Label
		return label != "" && !slices.Contains(labels, label)
	}
	// The whole slot waits for the planner, since its shape and sizes count the module too.
	tainted := func(slot control.Slot) bool { return slices.ContainsFunc(slot.Modules, forbidden) }
	if !slices.ContainsFunc(slots, tainted) {
		return slots
	}
	return slices.DeleteFunc(slices.Clone(slots), tainted)
}
