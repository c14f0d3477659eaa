package manager

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/route"
)

func (r *leaderState) listGateways(context.Context, struct{}) (*admin.Gateways, error) {
	if gateways := r.gateways.Load(); gateways != nil {
		return gateways, nil
	}
	return nil, errors.New("the leading manager has no plan for a serving version yet")
}

// publishGateways works out what load balancers are told of the serving version's plan.
func (d *dispatcher) publishGateways(v *dispatch, nodes []fleet.Node) {
	program, plan := &v.common.Release.Program, v.plan
	gateways := &admin.Gateways{
		CallerHeader: program.CallerHeader, CredentialHeaders: program.CredentialHeaders, Owners: map[string]map[string]float32{},
	}
	for i, r := range program.Routes {
		key := admin.RouteKey{Param: r.KeyParam}
		// The processes of an older build have no buckets of keys, so a proxy cannot find their owners.
		if plan.Routes != nil && program.Release > release.OldestBuild {
			if module, ok := route.EntersAt(program, plan.Routes, i); ok {
				key.Module = program.Modules[module].Name
				gateways.Owners[key.Module] = v.directory.Owners(module)
			}
		}
		gateways.Routes, gateways.Keys = append(gateways.Routes, r.Pattern), append(gateways.Keys, key)
	}
	for _, n := range nodes {
		g := admin.Gateway{
			Machine: n.Machine.Name, URL: n.Machine.Gateway, Zone: n.Machine.Zone, Incarnation: n.Machine.Incarnation,
			Weights: make([]float32, len(program.Routes)),
		}
		if slots := plan.Slots[g.Machine]; n.Up && len(slots) > 0 && slots[0].Shape != control.NoShape {
			copy(g.Weights, plan.Routes.Shapes[slots[0].Shape].Intake)
		}
		for i := range g.Weights {
			g.Weights[i] *= float32(d.balancer.Intake(g.Machine))
		}
		gateways.List = append(gateways.List, g)
	}
	d.gateways.Store(gateways)
}
