package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/base/release"
)

// noteRetired records that the member at address was refused for its release. The caller holds mu.
func (g *Group) noteRetired(address string, runs release.Number) {
	if n, heard := g.releases[address]; !heard || n != runs {
		g.config.Logger.Error("refusing a member", "cause", release.MemberError{Name: address, Runs: runs})
	}
	g.releases[address] = runs
}

// status is the core's, with the members' releases. The caller holds mu.
func (g *Group) status() Status {
	s := g.core.Status()
	s.Release, s.Fetched = release.Current, g.fetched.Load()
	if short := g.shortageWithin(shortageLasts); short != nil && !s.Healthy() {
		s.Full, s.Waiting = true, short.Error()
	}
	for i, m := range s.Members {
		n, heard := g.releases[m.Address]
		if !heard {
			continue
		}
		s.Members[i].Release = &n
		if n < release.Previous && s.Waiting != "" {
			s.Waiting = release.MemberError{Name: m.Address, Runs: n}.Error()
		}
	}
	if s.Bootstrapped && s.Members == nil && len(g.config.Members) > 0 {
		for _, address := range g.heard() {
			if !slices.Contains(g.config.Members, address) {
				s.Waiting += fmt.Sprintf("; it has heard from %s, which it was not started with: "+
					"if that one was replaced, stop it for good", address)
			}
		}
	}
	return s
}

// heard lists the replicas that have sent this one an envelope. The caller holds mu.
func (g *Group) heard() []string { return slices.Sorted(maps.Keys(g.releases)) }
