package route

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// leastIntake keeps a machine that can run a route among a load balancer's choices.
const leastIntake = 0.01

// Intake returns the weight, up to 1, that a load balancer should give this gateway for a route.
// It is 0 if most such requests would go on to another machine.
func (r *Router) Intake(target Target) float32 {
	t := r.table.Load()
	if !t.keeps(target) {
		return 0
	}
	weight := 1 - t.steering.Load().Shed
	if home := t.peers.Home; home != control.NoShape && target.Route < len(t.routes.Shapes[home].Intake) {
		weight *= t.routes.Shapes[home].Intake[target.Route]
	}
	return max(weight, leastIntake)
}

// keeps reports whether a gateway keeps most of a route's requests on its own machine. For a
// keyed route, it reports whether the machine owns some of the keys.
func (t *table) keeps(target Target) bool {
	if !slices.ContainsFunc(t.holders[target.Module].links, func(l *link) bool { return l.sameMachine }) {
		return false
	}
	var lead float32
	for _, share := range t.shares(target) {
		if t.byShape[share.Shape].local {
			lead += share.Weight
		} else {
			lead -= share.Weight
		}
	}
	return target.Keyed || lead >= 0
}
