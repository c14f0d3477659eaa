package planner_test

import (
	"slices"
	"testing"
	"time"
)

func TestARouteIsPlacedWithTheOwnersOfItsKey(t *testing.T) {
	t.Parallel()
	c := measuredCosts(newCluster(larkspur(t), 20, 1))
	program, named := &c.Release.Program, 0
	for i, route := range c.Workload.Routes {
		if method := route.KeyMethod(); method != nil {
			program.Routes[i].KeyModule = method.Module.Name
			named++
		}
	}
	if named == 0 {
		t.Fatal("no route calls a keyed module")
	}
	serve(t, c, 3*time.Minute)
	for i, route := range program.Routes {
		for _, shape := range c.Plan.Routes.Shapes {
			if slices.Contains(shape.Modules, program.KeyModule(i)) && !slices.Contains(shape.Modules, route.Module) && c.Mix[i] >= 10 {
				t.Errorf("some owners in %s cannot run the busy route %s", route.KeyModule, route.Pattern)
			}
		}
	}
}
