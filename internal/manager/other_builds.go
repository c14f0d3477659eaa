package manager

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// otherBuilds describes the builds that are kept to the gateways of a version that runs own. The caller holds r.mu.
func (r *leaderState) otherBuilds(own *control.Program) (others control.OtherBuilds) {
	for _, kept := range r.releases {
		header := kept.Program.CallerHeader
		if header != own.CallerHeader && !slices.Contains(others.CallerHeaders, header) {
			others.CallerHeaders = append(others.CallerHeaders, header)
		}
		others.HasV05 = others.HasV05 || kept.Program.BuiltWithV05()
	}
	slices.Sort(others.CallerHeaders)
	return others
}
