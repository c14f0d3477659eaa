package move

import (
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const (
	// A module is worth secondZoneWorth once it runs in two zones, and zoneWorth for each in which it runs.
	// The unit is that of spread.unevenness, in which one misplaced machine costs under 1.
	secondZoneWorth, zoneWorth = 1000, 4
	// leastSwapGain keeps a large fleet from swapping machines whenever one comes or goes.
	leastSwapGain = 0.1
	// maxWork bounds the search on a fleet of very many zones. Each swap that is tried takes a step for each zone.
	maxWork = 1_000_000
)

// A spread lists the machines of each kind in each zone.
type spread struct {
	rules    *layout.Rules
	machines []*Machine
	wants    []layout.Set
	kinds    layout.Layout
	// members is by zone and kind, and sizes by zone and class.
	members [][][]int
	sizes   [][]int
}

// SpreadZones swaps the machines' wants until each zone has its share of each kind, and
// as many of the modules as it can. It prefers the machines that are changing anyway.
func SpreadZones(rules *layout.Rules, machines []*Machine, wants []layout.Set) {
	s, work := newSpread(rules, machines, wants), 0
	for swapped := true; swapped && work < maxWork; {
		swapped = false
		for a := range s.members {
			for b := 0; b < a && work < maxWork; b++ {
				swapped = s.evenOut(a, b) || swapped
				work += len(s.kinds) * len(s.kinds) * len(s.members)
			}
		}
	}
}

func newSpread(rules *layout.Rules, machines []*Machine, wants []layout.Set) *spread {
	s := &spread{rules: rules, machines: machines, wants: wants}
	kindOf, zones := make([]int, len(machines)), map[string]int{}
	for i, m := range machines {
		s.kinds, kindOf[i] = s.kinds.With(layout.Kind{Class: m.Class, Count: 1, Modules: wants[i]})
	}
	for i, m := range machines {
		zone, known := zones[m.Zone]
		if !known {
			zone = len(zones)
			zones[m.Zone] = zone
			s.members = append(s.members, make([][]int, len(s.kinds)))
			s.sizes = append(s.sizes, make([]int, len(rules.Classes)))
		}
		s.members[zone][kindOf[i]] = append(s.members[zone][kindOf[i]], i)
		s.sizes[zone][m.Class]++
	}
	return s
}

// evenOut tries each exchange of kinds between two zones once, and reports whether it made any.
func (s *spread) evenOut(a, b int) (swapped bool) {
	for x := range s.kinds {
		for y := range s.kinds {
			if x == y || s.kinds[x].Class != s.kinds[y].Class || len(s.members[a][x]) == 0 || len(s.members[b][y]) == 0 {
				continue
			}
			if s.gain(a, x, b, y) < leastSwapGain {
				continue
			}
			if i, j := s.cheapest(a, x, y), s.cheapest(b, y, x); i >= 0 && j >= 0 {
				s.turn(a, i, x, y)
				s.turn(b, j, y, x)
				swapped = true
			}
		}
	}
	return swapped
}

// gain returns what it is worth to turn a machine of zone a from kind x to y, and one of zone b from y to x.
func (s *spread) gain(a, x, b, y int) float64 {
	// A zone's modules change only when it gains its first machine of a kind, or loses its last.
	covers := min(len(s.members[a][x])-1, len(s.members[b][y])-1, len(s.members[a][y]), len(s.members[b][x])) == 0
	cost := func() float64 {
		cost := s.unevenness(a, x) + s.unevenness(a, y) + s.unevenness(b, x) + s.unevenness(b, y)
		if covers {
			cost -= s.coverage()
		}
		return cost
	}
	i, j, before := s.members[a][x][0], s.members[b][y][0], cost()
	s.turn(a, i, x, y)
	s.turn(b, j, y, x)
	after := cost()
	s.turn(a, i, y, x)
	s.turn(b, j, x, y)
	return before - after
}

// unevenness returns the square of how far a zone is from its share of a kind, over the kind's size.
func (s *spread) unevenness(zone, k int) float64 {
	kind := s.kinds[k]
	share := float64(kind.Count*s.sizes[zone][kind.Class]) / float64(s.rules.Classes[kind.Class].Machines)
	off := float64(len(s.members[zone][k])) - share
	return off * off / float64(kind.Count)
}

// coverage returns the worth of the modules that the zones hold.
func (s *spread) coverage() (worth float64) {
	var inOne, inTwo layout.Set
	for _, byKind := range s.members {
		var modules layout.Set
		for k, machines := range byKind {
			if len(machines) > 0 {
				modules = modules.Or(s.kinds[k].Modules)
			}
		}
		inTwo, inOne = inTwo.Or(inOne.And(modules)), inOne.Or(modules)
		worth += zoneWorth * float64(modules.Len())
	}
	return worth + secondZoneWorth*float64(inTwo.Len())
}

// cheapest returns the machine of a zone that it costs least to turn from one kind to another, or -1 if all are pinned.
func (s *spread) cheapest(zone, from, to int) int {
	best, least := -1, 0.0
	for _, i := range s.members[zone][from] {
		m := s.machines[i]
		cost := s.rules.ChangeCost(m.Want, s.kinds[to].Modules) - s.rules.ChangeCost(m.Want, s.wants[i])
		if (best < 0 || cost < least) && !Pinned(s.rules, m, s.wants[i]) {
			best, least = i, cost
		}
	}
	return best
}

func (s *spread) turn(zone, machine, from, to int) {
	byKind := s.members[zone]
	byKind[from] = slices.DeleteFunc(byKind[from], func(i int) bool { return i == machine })
	byKind[to] = append(byKind[to], machine)
	s.wants[machine] = s.kinds[to].Modules
}
