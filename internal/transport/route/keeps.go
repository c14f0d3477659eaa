package route

import "slices"

// Keeps reports whether a gateway keeps most of a route's requests on its own machine. For a
// keyed route, it reports whether the machine owns some of the keys.
func (r *Router) Keeps(target Target) bool {
	t := r.table.Load()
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
