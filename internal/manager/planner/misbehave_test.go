package planner_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

const mib = 1 << 20

// troubled is a fleet whose modules crash or grow. A module takes a second to start or stop in each process.
type troubled struct {
	*planner.Planner
	t        *testing.T
	release  *control.Release
	now      clock.Time
	plan     control.Plan
	machines []planner.Machine
	// since has when each copy was ordered, and left when one last was.
	since, left map[moduleCopy]clock.Time
	exits       map[[2]string]int
	blamed      int
	size        int64
	grown       map[int]int64
	// unserved counts, by module, the steps in which no process could take its calls.
	unserved map[int]int
}

type moduleCopy struct {
	machine, slot string
	module        int
}

func newTroubled(t *testing.T, machines, modules int, size, memory int64) *troubled {
	f := &troubled{
		t: t, release: &control.Release{Version: 1}, now: clock.Time(time.Hour), size: size, grown: map[int]int64{},
		since: map[moduleCopy]clock.Time{}, left: map[moduleCopy]clock.Time{}, exits: map[[2]string]int{}, unserved: map[int]int{},
	}
	for m := range modules {
		f.release.Program.Modules = append(f.release.Program.Modules, control.Module{Name: fmt.Sprint("m", m)})
	}
	for i := range machines {
		f.machines = append(f.machines, planner.Machine{Machine: control.Machine{Name: fmt.Sprint("n", i), ModuleMemory: memory}})
	}
	f.Planner = planner.New(f.release, nil)
	f.run(2 * time.Minute)
	clear(f.unserved)
	return f
}

func (f *troubled) run(d time.Duration) {
	for end := f.now.Add(d); f.now < end; f.now = f.now.Add(250 * time.Millisecond) {
		f.plan, _ = f.Step(f.now, f.machines, planner.Controls{})
		served := map[int]bool{}
		for i := range f.machines {
			f.obey(&f.machines[i], served)
		}
		for m := range f.release.Program.Modules {
			if !served[m] {
				f.unserved[m]++
			}
		}
	}
}

func (f *troubled) obey(m *planner.Machine, served map[int]bool) {
	m.Processes = nil
	for _, slot := range f.plan.Slots[m.Name] {
		p := control.ProcessStatus{Slot: slot.Name, Exits: f.exits[[2]string{m.Name, slot.Name}], LastExit: &control.Exit{Module: f.blamed}}
		for _, module := range slot.Modules {
			c := moduleCopy{m.Name, slot.Name, module}
			if f.left[c] = f.now; f.since[c] == 0 {
				f.since[c] = f.now
			}
			if f.now.Sub(f.since[c]) < time.Second {
				p.Busy = append(p.Busy, module)
			} else {
				p.Running = append(p.Running, control.ModuleStatus{Module: module, Memory: f.size, Grown: f.grown[module]})
			}
		}
		if slot.Shape != control.NoShape {
			modules := f.plan.Routes.Shapes[slot.Shape].Modules
			for _, module := range modules {
				served[module] = served[module] || !slices.ContainsFunc(p.Busy, func(busy int) bool { return slices.Contains(modules, busy) })
			}
		}
		m.Processes = append(m.Processes, p)
	}
	var held int64
	for c, left := range f.left {
		if c.machine != m.Name {
			continue
		}
		if held += f.size; f.now.Sub(left) > time.Second {
			delete(f.left, c)
			delete(f.since, c)
		} else if left != f.now {
			m.Processes = append(m.Processes, control.ProcessStatus{Slot: c.slot, Busy: []int{c.module}})
		}
	}
	if held > m.ModuleMemory {
		f.t.Fatalf("%s holds %d MiB", m.Name, held/mib)
	}
}

// crash has a module end one of its processes each second, on those machines in turn.
func (f *troubled) crash(module, blamed, seconds int, machines ...string) {
	f.blamed = blamed
	for second := range seconds {
		name := machines[second%len(machines)]
		for _, slot := range f.plan.Slots[name] {
			if slot.Shape != control.NoShape && slices.Contains(f.plan.Routes.Shapes[slot.Shape].Modules, module) {
				f.exits[[2]string{name, slot.Name}]++
			}
		}
		f.run(time.Second)
	}
}

func (f *troubled) isolated() (modules []int) {
	for _, slots := range f.plan.Slots {
		for _, slot := range slots {
			if slot.Name != "main" && !slices.Contains(modules, slot.Modules[0]) {
				modules = append(modules, slot.Modules[0])
			}
		}
	}
	return modules
}

func TestACrashingModuleIsFoundAndIsolated(t *testing.T) {
	t.Parallel()
	const culprit = 17
	for _, c := range []struct {
		blamed int
		room   int64
	}{{culprit, 400}, {control.NoModule, 400}, {culprit, 200}, {control.NoModule, 200}} {
		f := newTroubled(t, 3, 20, 10*mib, c.room*mib)
		f.crash(culprit, c.blamed, 60, "n0", "n1", "n2")
		if got := f.isolated(); !slices.Equal(got, []int{culprit}) || f.Conditions()[notice.Subject{Kind: "module_isolated", Module: "m17"}] == "" {
			t.Errorf("%+v: %v are isolated, with the conditions %v", c, got, f.Conditions())
		}
		// With room for second copies nothing is ever missing. Without it, only a module that switches is, and briefly.
		for module, steps := range f.unserved {
			if c.room == 400 || steps > 24 || c.blamed == culprit && module != culprit {
				t.Errorf("%+v: nothing served module %d for %d steps", c, module, steps)
			}
		}
		state := f.State()
		if f.Planner = planner.New(f.release, state); f.Conditions()[notice.Subject{Kind: "module_isolated", Module: "m17"}] == "" {
			t.Error("a new leader has forgotten it")
		}
		if len(planner.New(&control.Release{Version: 2, Program: f.release.Program}, state).Conditions()) > 0 {
			t.Error("the next version has inherited it")
		}
	}
}

func TestCrashesThatAreNoModulesFaultIsolateNone(t *testing.T) {
	t.Parallel()
	f := newTroubled(t, 3, 8, mib, 100*mib)
	if f.crash(0, control.NoModule, 60, "n1"); len(f.isolated()) > 0 {
		t.Errorf("one sick machine has isolated %v", f.isolated())
	}
	f.crash(0, control.NoModule, 1, "n0")
	if f.run(time.Second); len(f.isolated()) == 0 {
		t.Error("no suspect is being tried")
	}
	if f.run(3 * time.Minute); len(f.isolated()) > 0 || len(f.Conditions()) > 0 {
		t.Errorf("after the crashes have ended, %v are isolated", f.isolated())
	}
}

func TestRoomIsMadeForACacheButNotForALeak(t *testing.T) {
	t.Parallel()
	f := newTroubled(t, 6, 4, 50*mib, 256*mib)
	for _, c := range []struct{ grown, planned int64 }{{40, 90}, {150, 200}, {1000, 200}} {
		f.grown[2] = c.grown * mib
		f.run(2 * time.Minute)
		for m, module := range f.release.Program.Modules {
			e, _ := f.Explain(module.Name)
			if m == 2 && (e.Memory+mib/2)/mib != c.planned || len(e.Machines) < 2 || f.Problem() != nil || len(f.unserved) > 0 {
				t.Fatalf("%+v: %+v, %v", c, e, f.Problem())
			}
		}
		for name, slots := range f.plan.Slots {
			if modules := slots[0].Modules; slices.Contains(modules, 2) && c.planned+50*int64(len(modules)-1) > 256 {
				t.Errorf("%+v: %s runs %v", c, name, modules)
			}
		}
	}
	// The room is given up before any module is.
	f.machines = f.machines[:1]
	if f.run(time.Minute); f.Problem() != nil || len(f.plan.Slots["n0"][0].Modules) != 4 {
		t.Errorf("the last machine runs %v: %v", f.plan.Slots["n0"], f.Problem())
	}
}

func TestAVersionWithALargerModuleIsPlacedForItsTrafficBeforeItsCut(t *testing.T) {
	t.Parallel()
	c := newCluster(larkspur(t), 60, 1)
	c.Planner.ScaleEffort(1)
	c.Rate *= 0.3
	blue, next := serve(t, c, 90*time.Second).Last, larkspur(t)
	next.Modules[moduleIndex(c, "pricing")].MemoryMiB += 60
	c.Deploy(next, c.Planner.State())
	c.Controls.Rollout, c.Touch = true, 0
	if serve(t, c, 5*time.Second); c.Last.Remote[0] > blue.Remote[0]+1 || c.Last.Busiest > 1.3 {
		t.Errorf("it went from %+v to %+v", blue, c.Last)
	}
}

func TestGrowthUnderTrafficBreaksNoRule(t *testing.T) {
	t.Parallel()
	planned := 0
	for seed, machines := range []int{5, 8, 12, 30} {
		c, random := newCluster(larkspur(t), machines, uint64(seed)), seeded(uint64(seed))
		c.Rate, c.Grown = c.Rate/3, map[int]int64{}
		serve(t, c, 40*time.Second)
		for range 8 {
			c.Grown[random.IntN(len(c.Workload.Modules))] += random.Int64N(600 * mib)
			if c.Run(20 * time.Second); c.Planner.Problem() != nil {
				t.Fatalf("%d machines: %v", machines, c.Planner.Problem())
			}
			planned += strings.Count(fmt.Sprint(c.Planner.TakeNotes()), "making room")
		}
	}
	if planned == 0 {
		t.Error("no room was ever made")
	}
}

// The simulator does not start second copies, so this asks only that the planner goes on, and that all is served in the end.
func TestCrashesAndGrowthAmidUpsetsHeal(t *testing.T) {
	for seed := range uint64(*upsetSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := seeded(seed)
			w := generate(t, simulate.Spec{Seed: seed, Modules: 10 + random.IntN(20), Machines: 2})
			c := newCluster(w, 5+random.IntN(30), seed)
			c.Rate, c.Grown = c.Rate/5, map[int]int64{}
			c.RunUntilReady(time.Minute)
			for exits := range 12 {
				upset(t, c, random.IntN(10), c.Machines[random.IntN(len(c.Machines))])
				c.Grown[random.IntN(len(w.Modules))] = random.Int64N(c.Machines[0].ModuleMemory / 2)
				blamed := random.IntN(2*len(w.Modules)) - len(w.Modules)
				for _, m := range c.Machines {
					for i := range m.Processes {
						m.Processes[i].Exits, m.Processes[i].LastExit = 1+exits, &control.Exit{Module: blamed}
					}
				}
				c.Run(time.Duration(1+random.IntN(60)) * simulate.Tick)
			}
			c.Controls = planner.Controls{}
			for _, m := range c.Machines {
				m.Down, m.Draining = false, false
			}
			c.Run(150 * time.Second)
			c.Violation, c.MayLose = nil, false
			if c.Run(10 * time.Second); c.Planner.Problem() != nil || c.Violation != nil {
				t.Error(c.Planner.Problem(), c.Violation)
			}
		})
	}
}
