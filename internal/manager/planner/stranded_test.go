package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/route"
)

// routedTo returns the machines to which a machine that is up may send a module's calls, and whether it awaits the module.
func routedTo(c *simulate.Cluster, module int) (names []string, awaited bool) {
	var machines []route.Machine
	for i, m := range c.Machines {
		processes := slices.Clone(m.Processes)
		for j := range processes {
			processes[j].Incarnation = control.Incarnation(100*i + j + 1)
		}
		machines = append(machines, route.Machine{Name: m.Name, Processes: processes, Down: m.Down})
	}
	directory := route.NewDirectory(&c.Release.Program, new(route.Balancer))
	directory.Update(c.Plan, control.Alone, machines)
	peers := directory.Peers(c.Present()[0].Name)
	for shape, list := range peers.ByShape {
		for _, peer := range list {
			if slices.Contains(c.Plan.Routes.Shapes[shape].Modules, module) {
				names = append(names, peer.Machine)
			}
		}
	}
	return names, slices.Contains(peers.Awaited, module)
}

func TestLastReplicasStayInTheRoutesUntilAnotherServes(t *testing.T) {
	t.Parallel()
	c := settled(t, 20)
	c.MayLose = true
	module := moduleIndex(c, "forecast")
	var lost []string
	for _, m := range holders(c, "forecast") {
		m.Down, lost = true, append(lost, m.Name)
	}
	isLost := func(name string) bool { return slices.Contains(lost, name) }
	everAwaited := false
	for began := c.Now; c.Now.Sub(began) < time.Minute; {
		c.Run(simulate.Tick)
		names, awaited := routedTo(c, module)
		everAwaited = everAwaited || awaited
		switch {
		case len(names) == 0:
			t.Fatalf("%v after %v fell silent, the module's calls have nowhere to go", c.Now.Sub(began), lost)
		case !slices.ContainsFunc(names, isLost):
			if !everAwaited {
				t.Error("calls did not wait for the replica that was starting")
			}
			return
		}
	}
	t.Error("the silent machines are still in the routes")
}

// limitedOn returns a fleet whose module 0 may have one replica, and takes away the machine that has it.
func limitedOn(t *testing.T, before func(f *troubled, holder *planner.Machine)) (f *troubled, holder string) {
	f = newTroubled(t, 3, 2, mib, 100*mib)
	f.release.Program.Modules[0].MaxReplicas = 1
	f.Planner = planner.New(f.release, nil)
	f.run(2 * time.Minute)
	holder = f.planned(0)[0]
	at := slices.IndexFunc(f.machines, func(m planner.Machine) bool { return m.Name == holder })
	before(f, &f.machines[at])
	f.machines = slices.Delete(f.machines, at, at+1)
	return f, holder
}

func TestALeaseIsCountedFromWhenItsMachineWasLastHeard(t *testing.T) {
	// The planner takes no step while most machines are missing, but leases are renewed.
	f, holder := limitedOn(t, func(f *troubled, _ *planner.Machine) { f.now = f.now.Add(20 * time.Second) })
	for silence, starts := time.Second, false; !starts; silence += time.Second {
		f.now = f.now.Add(time.Second)
		f.plan, _ = f.Step(f.now, f.machines, planner.Controls{Lease: 13 * time.Second, Silent: map[string]time.Duration{holder: silence}})
		if starts = !slices.Equal(f.planned(0), []string{holder}); starts != (silence >= 13*time.Second) {
			t.Fatalf("after %v of silence, the module is planned on %v", silence, f.planned(0))
		}
	}
}

func TestACopyThatWasStoppingCountsUntilItsLeaseEnds(t *testing.T) {
	for saidGoodbye, want := range map[bool]time.Duration{false: 13 * time.Second, true: time.Second} {
		f, holder := limitedOn(t, func(f *troubled, holder *planner.Machine) {
			holder.Draining = true
			for len(f.planned(0)) > 0 {
				f.now = f.now.Add(time.Second)
				f.plan, _ = f.Step(f.now, f.machines, planner.Controls{})
			}
		})
		var silence time.Duration
		for len(f.planned(0)) == 0 && silence < time.Minute {
			f.now, silence = f.now.Add(time.Second), silence+time.Second
			controls := planner.Controls{Lease: 13 * time.Second}
			if !saidGoodbye {
				controls.Silent = map[string]time.Duration{holder: silence}
			}
			f.plan, _ = f.Step(f.now, f.machines, controls)
		}
		if silence != want {
			t.Errorf("the module starts again after %v, want %v", silence, want)
		}
	}
}
