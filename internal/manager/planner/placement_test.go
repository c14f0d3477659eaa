package planner_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/planner/search"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

func TestLarkspurIsWellPlacedWithinAMinute(t *testing.T) {
	t.Parallel()
	c := simulate.New(larkspur(t), 60, 1)
	c.Planner.ScaleEffort(0.25)
	start := c.Now
	serve(t, c, 0).Run(time.Minute - c.Now.Sub(start))
	if got := c.Last; got.Remote[0] > 3.001 || got.MeanRemote > 1.9 || got.Busiest > 1.25 {
		t.Errorf("a minute after the deploy: %+v, after %q", got, c.Planner.TakeNotes())
	}
}

func TestTightFleetsRegroupSafely(t *testing.T) {
	for machines := 4; machines <= 6; machines++ {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			t.Parallel()
			c := serve(t, newCluster(shuffled(t, larkspur(t)), machines, 1), 2*time.Second)
			blind := c.Last.MeanRemote
			if c.Run(150 * time.Second); c.Last.MeanRemote > blind/2 {
				t.Errorf("remote calls went from %.1f only to %.1f", blind, c.Last.MeanRemote)
			}
		})
	}
}

func TestAProgramThatFitsOneProcessMakesNoRemoteCall(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 2, 30} {
		c := serve(t, newCluster(generate(t, simulate.Spec{Seed: 3, Modules: 25, Machines: 0.99, Plain: true}), machines, 1), time.Second)
		for range 20 {
			if c.Run(time.Second); c.Last.CPU == 0 || c.Last.MeanRemote > 0 || c.Last.Hops > 0 {
				t.Fatalf("on %d machines: %+v", machines, c.Last)
			}
		}
	}
}

func TestSearchIsNearTheOptimum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		model, start := instance(t, generate(t, simulate.Spec{Seed: seed, Modules: 6, Machines: 1.8}), 3)
		found := model.Score(search.Improve(model, search.Goal{Current: start, Effort: 0.2}, seeded(seed)))
		if best := optimum(model); found > 1.05*best || found < best-1e-6 {
			t.Errorf("seed %d: the search found %.4f, and the optimum is %.4f", seed, found, best)
		}
	}
}

func TestOverlappingShapesBeatDisjointGroups(t *testing.T) {
	t.Parallel()
	model, start := instance(t, generate(t, simulate.Spec{Seed: 5, Modules: 30, Machines: 3}), 30)
	found := search.Improve(model, search.Goal{Current: start, Effort: quick}, seeded(1))
	if disjoint := bestDisjoint(model, 3, 4); model.Score(found) > model.Score(disjoint) {
		t.Errorf("overlapping shapes score %.2f, and disjoint groups %.2f", model.Score(found), model.Score(disjoint))
	}
}

func TestTheSameInputGivesTheSamePlans(t *testing.T) {
	t.Parallel()
	w := generate(t, simulate.Spec{Seed: 2, Modules: 20, Machines: 2.5})
	a, b := serve(t, newCluster(w, 9, 1), 40*time.Second), serve(t, newCluster(w, 9, 1), 40*time.Second)
	if !reflect.DeepEqual(a.Plan, b.Plan) {
		t.Errorf("one run ended with %+v, and another with %+v", a.Plan, b.Plan)
	}
}

func TestLabelsZonesAndUnequalMachines(t *testing.T) {
	t.Parallel()
	c := newCluster(generate(t, simulate.Spec{Seed: 4, Modules: 24, Machines: 3}), 18, 1)
	c.Release.Program.Modules[5].Label = "gpu"
	c.Release.Program.Modules[6].MaxReplicas = 1
	replan(c, nil)
	for i, m := range c.Machines {
		m.Zone = fmt.Sprint("zone", i/6)
		if i%4 == 0 {
			m.Labels = []string{"gpu"}
		}
		if i%5 == 0 {
			m.Cores, m.ModuleMemory = 2, m.ModuleMemory*3/2
		}
	}
	serve(t, c, 90*time.Second)
	for i, module := range c.Workload.Modules {
		zones := map[string]bool{}
		for _, m := range holders(c, module.Name) {
			zones[m.Zone] = true
		}
		if i != 6 && len(zones) < 2 {
			t.Errorf("%s runs only in %v", module.Name, zones)
		}
	}
}

func TestImpossibleConstraintsAreExplainedUntilMachinesJoin(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(c *simulate.Cluster){
		"the modules hold 5665.0 MiB in all, but the 3 machines": func(c *simulate.Cluster) { c.Machines = c.Machines[:3] },
		"but the only machine gives":                             func(c *simulate.Cluster) { c.Machines = c.Machines[:1] },
		`no machine has the label "gpu" that module auth`: func(c *simulate.Cluster) {
			c.Release.Program.Modules[moduleIndex(c, "auth")].Label = "gpu"
		},
		"at most 15 isolated modules, so these 16 need 2 machines": func(c *simulate.Cluster) {
			c.Machines[0].Labels = []string{"gpu"}
			for i := range 16 {
				module := &c.Release.Program.Modules[i]
				module.Isolated, module.Label = true, "gpu"
			}
			replan(c, nil)
		},
		"module network holds 620.0 MiB": func(c *simulate.Cluster) {
			for _, m := range c.Machines {
				m.ModuleMemory = 600 << 20
			}
		},
	} {
		c := newCluster(larkspur(t), 12, 1)
		spoil(c)
		c.Run(time.Minute)
		if ready, reason := c.Planner.Ready(); ready || !strings.Contains(reason, want) || c.Planner.Problem() == nil {
			t.Errorf("ready is %v because %q, and should be false because %q", ready, reason, want)
		}
		for range 4 {
			c.AddMachine().Labels = []string{"gpu"}
		}
		if serve(t, c, 0); c.Planner.Problem() != nil {
			t.Errorf("after %q, with more machines: %v", want, c.Planner.Problem())
		}
	}
}

func TestAPairIsKeptApartUntilToldOtherwise(t *testing.T) {
	t.Parallel()
	c := serve(t, newCluster(larkspur(t), 30, 1), time.Minute)
	together := func() bool {
		return slices.ContainsFunc(holders(c, "pricing"), func(m *simulate.Machine) bool {
			return slices.Contains(holders(c, "tariffs"), m)
		})
	}
	if !together() {
		t.Fatal("pricing and tariffs do not share a process")
	}
	c.Controls.Apart = [][2]string{{"pricing", "tariffs"}}
	c.Run(time.Minute)
	explanation, err := c.Planner.Explain("tariffs")
	if together() || err != nil ||
		!strings.Contains(strings.Join(explanation.Reasons, " "), "100% of them remotely: an operator keeps them apart") {
		t.Fatalf("together is %v, explained by %+v, %v", together(), explanation, err)
	}
	if hot := c.Planner.Summary().HotEdges[0]; hot.From != "pricing" || hot.To != "tariffs" {
		t.Errorf("the hottest remote edge is %+v", hot)
	}
	c.Controls = planner.Controls{}
	if c.Run(time.Minute); !together() {
		t.Error("the pair was not put back together")
	}
	if _, err := c.Planner.Explain("tarifs"); err == nil {
		t.Error("a module that does not exist was explained")
	}
}

// Each machine's memory is cut into modules at random, so the fleet is exactly full.
func TestAFleetThatIsExactlyFullIsPacked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		const machines, each = 4, 4
		w, random := generate(t, simulate.Spec{Seed: seed, Modules: machines * each, Machines: 1, Plain: true}), seeded(seed)
		for machine := range machines {
			left := w.Machine.ModuleMemoryMiB
			for i, module := range w.Modules[machine*each:][:each] {
				if module.MemoryMiB = float64(200 + random.IntN(300)); i == each-1 {
					module.MemoryMiB = left
				}
				left -= module.MemoryMiB
			}
		}
		w.ScaleMemory([]float64{1, 1.0 / 128}[seed%2])
		c := newCluster(w, machines, seed)
		c.Overcount = 40 << 10
		serve(t, c, 10*time.Second)
	}
}
