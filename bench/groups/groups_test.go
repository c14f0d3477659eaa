package groups

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/trial/workload"
)

func TestGroupsAreLegalAndGood(t *testing.T) {
	w, err := workload.Load("../../workloads/larkspur.json")
	if err != nil {
		t.Fatal(err)
	}
	layout, placed := Best(w), 0
	for _, group := range layout.Groups {
		var memory float64
		for _, m := range group {
			memory, placed = memory+m.MemoryMiB, placed+1
			if m.Isolated && len(group) > 1 {
				t.Errorf("%s is not alone", m.Name)
			}
			for _, method := range m.Methods {
				for _, c := range method.Calls {
					if to := c.Method.Module; to.Sharded && to != m && slices.Contains(group, to) {
						t.Errorf("%s is with its caller %s", to.Name, m.Name)
					}
				}
			}
		}
		if memory > w.Machine.ModuleMemoryMiB {
			t.Errorf("a group holds %v MiB", memory)
		}
	}
	// With every module apart a request makes 20.7 remote calls.
	if t.Log(layout.RemoteCalls); placed != len(w.Modules) || layout.RemoteCalls > 2.6 {
		t.Errorf("%d modules placed, %v remote calls", placed, layout.RemoteCalls)
	}
}
