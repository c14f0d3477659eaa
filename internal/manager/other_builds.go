package manager

import "github.com/placewell/placewell/internal/cluster/control"

// otherBuilds describes the builds that are kept to a version's gateways. The caller holds r.mu.
func (r *leaderState) otherBuilds() (others control.OtherBuilds) {
	for _, kept := range r.releases {
		others.HasV05 = others.HasV05 || kept.Program.BuiltWithV05()
	}
	return others
}
