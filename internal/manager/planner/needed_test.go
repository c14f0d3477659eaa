package planner

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

func TestTheMachinesNeededHoldEveryModuleWithAZoneToSpare(t *testing.T) {
	plain := [][]int{{4, 0}, {4, 0}, {4, 0}}
	for name, c := range map[string]struct {
		modules  int
		memory   int64
		isolated bool
		// mix counts each zone's plain machines, and those with a label. The first module needs that if any has it.
		mix  [][]int
		want int
	}{
		"modules that fit one machine":       {7, 10, false, plain, 1},
		"modules that pack in pairs":         {7, 45, false, plain, 2},
		"modules that pack badly":            {7, 55, false, plain, 4},
		"more than the fleet holds now":      {11, 55, false, plain, 6},
		"isolated modules":                   {2*layout.MaxIsolated + 1, 1, true, plain, 2},
		"a label on a fifth of each zone":    {7, 10, false, [][]int{{8, 2}, {8, 2}, {8, 2}}, 5},
		"a label that only one zone has":     {7, 10, false, [][]int{{9, 0}, {6, 3}, {9, 0}}, 3},
		"a zone whose machines are all down": {7, 55, false, [][]int{{4, 0}, {4, 0}, {0, 0}}, 4},
		"a module that fits no machine":      {7, 101, false, plain, 4},
	} {
		f := fleetModel{mix: c.mix}
		for m := range c.modules {
			f.rules.Modules = append(f.rules.Modules, layout.Module{Name: fmt.Sprint(m), Memory: c.memory, Isolated: c.isolated, Limit: 12})
		}
		all := f.rules.Everything()
		f.rules.Classes = []layout.Class{{Memory: 100, Allowed: all}, {Memory: 100, Allowed: all}}
		if c.mix[1][1] > 0 {
			f.rules.Classes[0].Allowed.Remove(0)
		}
		if got := f.leastPerZone(); got != c.want {
			t.Errorf("with %s, each zone needs %d machines, and not %d", name, c.want, got)
		}
	}
}
