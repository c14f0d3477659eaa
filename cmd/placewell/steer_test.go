package main

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestDrainSucceedsOnlyOnTheMachinesWord(t *testing.T) {
	for _, c := range []struct {
		state                  string
		undone, drained, fails bool
	}{
		{state: admin.MachineDrained, drained: true},
		{state: admin.MachineDraining},
		{state: admin.MachineSilent},
		{state: admin.MachineExpired, fails: true},
		{state: admin.MachineUp, undone: true, fails: true},
	} {
		status := admin.Status{Machines: []admin.Machine{{Name: "m", State: c.state}}}
		if !c.undone {
			status.Controls.Drained = []string{"m"}
		}
		if drained, err := isDrained(status, "m"); drained != c.drained || (err != nil) != c.fails {
			t.Errorf("%+v gave %v, %v", c, drained, err)
		}
	}
}
