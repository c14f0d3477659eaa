package manager

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/route"
)

// A user's binary describes itself. A description that was accepted is in the log, so
// one that could crash a leader would crash each successor too.
func FuzzProgram(f *testing.F) {
	f.Add(`{"Protocol": 1, "Modules": [{"Name": "a", "Keyed": true, "MaxShare": 0.5}, {"Name": "b", "Isolated": true, "MaxReplicas": 1},
		{"Name": "c", "Label": ""}], "Methods": [{"Name": "a.F", "Module": 0}, {"Name": "b.F", "Module": 1}],
		"Routes": [{"Pattern": "/{k}", "Module": 0, "KeyParam": "k", "Timeout": 1000000000}],
		"Tables": [{"Name": "t", "Forms": [{"ID": 1}, {"ID": 2}], "Writable": 1}]}`)
	f.Add(`{"Protocol": 1, "Modules": [{"MaxReplicas": -1, "MaxShare": -1}, {"MaxShare": 1e300}]}`)
	f.Fuzz(func(t *testing.T, description string) {
		release := control.Release{Version: 1}
		if json.Unmarshal([]byte(description), &release.Program) != nil {
			return
		}
		build, err := buildOf(release)
		var catalog schema.Catalog
		if err != nil || catalog.Admit(1, build.Tables, schema.Consent{}) != nil {
			return
		}
		catalog.Cut(1)
		catalog.Policy(1)
		machines := make([]planner.Machine, 3)
		for i := range machines {
			machines[i].Machine = control.Machine{Name: fmt.Sprint("n", i), Cores: 1, ModuleMemory: 1 << 30}
		}
		placer, directory := planner.New(&release, nil), route.NewDirectory(&release.Program, new(route.Balancer))
		for step := range time.Duration(3) { // it measures the modules, and then places them
			plan, _ := placer.Step(clock.Time(time.Hour+step*time.Minute), machines, planner.Controls{})
			var running []route.Machine
			for i, m := range machines {
				machines[i].Processes = runAll(t, plan.Slots[m.Name], len(release.Program.Modules))
				running = append(running, route.Machine{Name: m.Name, Processes: machines[i].Processes})
			}
			directory.Update(plan, control.Serving, running)
		}
	})
}

func runAll(t *testing.T, slots []control.Slot, modules int) (processes []control.ProcessStatus) {
	for _, slot := range slots {
		p := control.ProcessStatus{Slot: slot.Name}
		for _, module := range slot.Modules {
			if module < 0 || module >= modules {
				t.Fatalf("the plan has module %d of %d", module, modules)
			}
			p.Running = append(p.Running, control.ModuleStatus{Module: module, Memory: 1 << 20})
		}
		processes = append(processes, p)
	}
	return processes
}
