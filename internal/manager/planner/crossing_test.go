package planner_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/route"
)

// crossing returns the part of the hops and calls without a key that the real directory would send to another zone, on a fleet with no room.
func crossing(c *simulate.Cluster) float64 {
	var machines []route.Machine
	sites, zoneOf := map[string]route.Site{}, []string{""}
	for _, m := range c.Machines {
		for i := range m.Processes {
			m.Processes[i].Incarnation, zoneOf = uint64(len(zoneOf)), append(zoneOf, m.Zone)
		}
		machines, sites[m.Name] = append(machines, route.Machine{Name: m.Name, Processes: m.Processes}), route.Site{Zone: m.Zone}
	}
	d := route.NewDirectory(&c.Release.Program, new(route.Balancer))
	d.Locate(sites)
	d.Update(c.Plan, control.Alone, machines)
	var all, crossed float32
	for _, m := range c.Machines {
		home := c.Plan.Slots[m.Name][0].Shape
		for _, demand := range c.Plan.Routes.Shapes[home].Demand {
			var sum, away float32
			for _, partner := range d.Steering(m.Name).Partners[demand.Shape] {
				sum += partner.Weight
				if zoneOf[partner.Incarnation] != m.Zone {
					away += partner.Weight
				}
			}
			if demand.Shape != home {
				all, crossed = all+demand.Weight, crossed+demand.Weight*away/sum
			}
		}
	}
	return float64(crossed / all)
}

func TestFewCallsWithoutAKeyCrossZones(t *testing.T) {
	t.Parallel()
	for _, each := range []int{20, 200} {
		c := inZones(newCluster(larkspur(t), 3*each, 1), each, each, each)
		part := crossing(serve(t, c, time.Minute))
		if t.Logf("on %d machines, %.1f%% cross", 3*each, 100*part); !(part < 0.05) {
			t.Fail()
		}
	}
}
