package manager

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
)

func (r *leaderState) listGateways(context.Context, struct{}) (*admin.Gateways, error) {
	if gateways := r.gateways.Load(); gateways != nil {
		return gateways, nil
	}
	return nil, errors.New("the leading manager has no plan for a serving version yet")
}

// publishGateways works out what load balancers are told of the serving version's plan.
func (d *dispatcher) publishGateways(program *control.Program, plan control.Plan, nodes []fleet.Node) {
	gateways := new(admin.Gateways)
	for _, route := range program.Routes {
		gateways.Routes = append(gateways.Routes, route.Pattern)
	}
	for _, n := range nodes {
		g := admin.Gateway{Machine: n.Machine.Name, URL: n.Machine.Gateway, Weights: make([]float32, len(program.Routes))}
		if slots := plan.Slots[g.Machine]; n.Up && len(slots) > 0 && slots[0].Shape != control.NoShape {
			copy(g.Weights, plan.Routes.Shapes[slots[0].Shape].Intake)
		}
		_, shed := d.balancer.Weight(g.Machine)
		for route := range g.Weights {
			g.Weights[route] *= float32(1 - shed)
		}
		gateways.List = append(gateways.List, g)
	}
	d.gateways.Store(gateways)
}
