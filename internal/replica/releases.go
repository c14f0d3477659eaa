package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/base/release"
)

// status is the core's, with the members' releases. The caller holds mu.
func (g *Group) status() Status {
	s := g.core.Status()
	s.Release = release.Current
	for i, m := range s.Members {
		if n, heard := g.releases[m.Address]; heard {
			s.Members[i].Release = &n
		}
	}
	if s.Bootstrapped && s.Members == nil && len(g.config.Members) > 0 {
		for _, address := range g.heard() {
			if !slices.Contains(g.config.Members, address) {
				s.Waiting += fmt.Sprintf("; it has heard from %s, which it was not started with: "+
					"if that one was replaced, stop it for good, and start this one empty again", address)
			}
		}
	}
	return s
}

// heard lists the replicas that have sent this one an envelope. The caller holds mu.
func (g *Group) heard() []string { return slices.Sorted(maps.Keys(g.releases)) }
