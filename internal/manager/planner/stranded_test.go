package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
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
