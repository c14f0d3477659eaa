package manager

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

func TestNoMachineIsOrderedToRunAModuleWithoutItsLabel(t *testing.T) {
	program := &control.Program{Modules: []control.Module{{Name: "api"}, {Name: "cards", Label: "pci"}}}
	slots := []control.Slot{{Name: "only-cards", Modules: []int{1}}, {Name: "main", Modules: []int{0}}}
	if got := permitted(slots, program, []string{"gpu"}); len(got) != 1 || got[0].Name != "main" {
		t.Errorf("without the label: %+v", got)
	}
	if got := permitted(slots, program, []string{"pci"}); len(got) != 2 || got[0].Name != "only-cards" {
		t.Errorf("with the label: %+v", got)
	}
}
