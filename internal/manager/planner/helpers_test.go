package planner_test

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/search"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/trial/workload"
)

func larkspur(t testing.TB) *workload.Workload {
	t.Helper()
	w, err := workload.Load("../../../workloads/larkspur.json")
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// shuffled lists w's modules in an order that says nothing of their calls.
func shuffled(t testing.TB, w *workload.Workload) *workload.Workload {
	t.Helper()
	seeded(1).Shuffle(len(w.Modules), func(i, j int) { w.Modules[i], w.Modules[j] = w.Modules[j], w.Modules[i] })
	return reparsed(t, w)
}

// reparsed checks a workload that has been edited, and works out its derived fields again.
func reparsed(t testing.TB, w *workload.Workload) *workload.Workload {
	file, err := json.Marshal(w)
	if err == nil {
		w, err = workload.Parse(file)
	}
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func generate(t testing.TB, spec simulate.Spec) *workload.Workload {
	t.Helper()
	w, err := workload.Parse(simulate.Generate(spec))
	if err != nil {
		t.Fatalf("%+v: %v", spec, err)
	}
	return w
}

// quick is the part of the usual search effort that most tests take.
const quick = 0.04

// newCluster returns a cluster whose planner searches briefly.
func newCluster(w *workload.Workload, machines int, seed uint64) *simulate.Cluster {
	c := simulate.New(w, machines, seed)
	c.Planner.ScaleEffort(quick)
	return c
}

// replan gives c a new planner for the same release, as a new leader would.
func replan(c *simulate.Cluster, from *planner.State) {
	c.Planner = planner.New(c.Release, from)
	c.Planner.ScaleEffort(quick)
}

// placement returns what each machine runs.
func placement(c *simulate.Cluster) (modules [][]int) {
	for _, m := range c.Machines {
		modules = append(modules, m.Running())
	}
	return modules
}

// holders returns the machines that are up and run the named module.
func holders(c *simulate.Cluster, name string) (machines []*simulate.Machine) {
	for _, m := range c.Machines {
		if !m.Down && slices.Contains(m.Running(), moduleIndex(c, name)) {
			machines = append(machines, m)
		}
	}
	return machines
}

func moduleIndex(c *simulate.Cluster, name string) int {
	return slices.IndexFunc(c.Workload.Modules, func(m *workload.Module) bool { return m.Name == name })
}

// serve runs c until it is ready and then for d, and fails the test at its end if
// any plan broke a rule.
func serve(t testing.TB, c *simulate.Cluster, d time.Duration) *simulate.Cluster {
	t.Helper()
	t.Cleanup(func() {
		if c.Violation != nil {
			t.Error(c.Violation)
		}
	})
	if !c.RunUntilReady(5 * time.Minute) {
		_, reason := c.Planner.Ready()
		t.Fatalf("never ready: %s", reason)
	}
	c.Run(d)
	return c
}

// instance measures w under its first layout, and returns the problem to solve.
func instance(t testing.TB, w *workload.Workload, machines int) (*layout.Model, layout.Layout) {
	t.Helper()
	c := newCluster(w, machines, 1)
	c.Controls.Frozen = true
	c.Rate /= 10 // so that the first layout carries it, and every call is seen
	return serve(t, c, 10*time.Second).Planner.Instance()
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// optimum returns the least score of any legal layout, by trying them all.
func optimum(model *layout.Model) float64 {
	rules := model.Rules
	var choices []layout.Set
	for bits := uint64(1); bits < 1<<len(rules.Modules); bits++ {
		if rules.Fits(0, layout.Set{bits}) {
			choices = append(choices, layout.Set{bits})
		}
	}
	best, all := math.Inf(1), rules.Everything()
	var extend func(l layout.Layout, covered layout.Set, from, machines int)
	extend = func(l layout.Layout, covered layout.Set, from, machines int) {
		if machines == 0 {
			if covered == all && model.Cost(l) < best && rules.Check(l) == nil {
				best = min(best, model.Score(l))
			}
			return
		}
		for i := from; i < len(choices); i++ {
			for count := 1; count <= machines; count++ {
				extend(append(l, layout.Kind{Count: count, Modules: choices[i]}), covered.Or(choices[i]), i+1, machines-count)
			}
		}
	}
	extend(make(layout.Layout, 0, rules.Machines()), layout.Set{}, 0, rules.Machines())
	return best
}

// bestDisjoint returns the best layout with each module in one kind that the given
// number of searches find.
func bestDisjoint(model *layout.Model, searches int, effort float64) layout.Layout {
	rules := model.Rules
	// Limited modules start in groups of their own, so that the others can grow.
	var start layout.Layout
	var limited layout.Set
	for m, module := range rules.Modules {
		if module.Limit < rules.Machines() {
			limited.Add(m)
		}
	}
	for _, modules := range []layout.Set{limited, rules.Everything().Minus(limited)} {
		first := len(start)
		for _, m := range rules.LargestFirst(modules) {
			at := slices.IndexFunc(start[first:], func(k layout.Kind) bool { return rules.Fits(0, k.Modules.Or(layout.SetOf(m))) })
			if at < 0 {
				at, start = len(start)-first, append(start, layout.Kind{Count: 2})
			}
			start[first+at].Modules.Add(m)
		}
	}
	start[len(start)-1].Count += rules.Machines() - 2*len(start)
	best := start
	for i := range searches {
		found := search.Anneal(model, best, search.Options{
			Effort: effort, Heat: []float64{1, 0.3, 0.1}[i%3], Disjoint: true,
		}, seeded(uint64(i)))
		if model.Score(found) < model.Score(best) {
			best = found
		}
	}
	return best
}

// remoteCalls returns a layout's mean remote calls and hops for a request.
func remoteCalls(model *layout.Model, l layout.Layout) (calls, hops float64) {
	flows := model.Balance(l, layout.FineIterations)
	for r, share := range model.Shares() {
		calls, hops = calls+share*flows.Remote[r], hops+share*flows.Hops[r]
	}
	return calls, hops
}
