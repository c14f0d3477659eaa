package planner

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// With more than mostZones, each is too small a part of the fleet to be worth a copy of every kind.
const mostZones = 5

// zoneSizes counts machines by zone.
func zoneSizes(machines []*machine) map[string]int {
	sizes := map[string]int{}
	for _, m := range machines {
		sizes[m.Zone]++
	}
	return sizes
}

// A census counts the members that are to run each set of modules, by zone.
type census map[layout.Set]map[string]int

func (p *Planner) takeCensus() census {
	c := census{}
	for _, m := range p.members {
		if m.joined {
			c.add(m)
		}
	}
	return c
}

func (c census) add(m *machine) {
	if c[m.Want] == nil {
		c[m.Want] = map[string]int{}
	}
	c[m.Want][m.Zone]++
}

// lack returns by what part a zone has fewer machines with those modules than the zone that has most.
func (c census) lack(zone string, modules layout.Set) float64 {
	most := 1
	for _, count := range c[modules] {
		most = max(most, count)
	}
	return 1 - float64(c[modules][zone])/float64(most)
}

// allowsOneInEachZone reports whether the modules' limits let every zone have another replica. One zone's alone would be lost with that zone.
func (p *Planner) allowsOneInEachZone(modules layout.Set, replicas []int) bool {
	return !slices.ContainsFunc(modules.And(p.limited).List(), func(module int) bool {
		return replicas[module]+p.rules.Zones > p.rules.Modules[module].Limit
	})
}

// equalZones returns how many zones of the size of the largest the members would fill. While a zone
// is lost it returns 1, since a layout that suits the others would have to be undone when it returns.
func (p *Planner) equalZones() int {
	largest := 1
	for _, size := range zoneSizes(p.members) {
		largest = max(largest, size)
	}
	if zones := (len(p.members) + largest/2) / largest; zones <= mostZones && !p.zoneIsLost() {
		return zones
	}
	return 1
}

// zoneIsLost reports whether a zone's worth of machines are missing, and were not drained
// first. It goes by their number, since a new leader does not know where they were.
func (p *Planner) zoneIsLost() bool {
	missing, zoned := 0, false
	for _, m := range p.all {
		zoned = zoned || m.Zone != ""
		if !m.here && !m.Draining {
			missing++
		}
	}
	return zoned && missing*mostZones >= len(p.all)
}

// outage dates the last loss of a zone.
type outage struct {
	// resizedAt is when machines last came or went during it. lastedTo is when a zone was last lost, or had work withheld.
	resizedAt, lastedTo clock.Time
	// least is the smallest fleet that has room for the modules after the next.
	least leastFleet
	// coresPerDemand is what that would take for each core of the profile's Demand, when the fleet was last at rest.
	coresPerDemand float64
}

func (p *Planner) watchZones(resized bool) {
	lost := p.zoneIsLost()
	if lost && p.someZoneIsMostlyAbsent() || p.evacuating() {
		p.outage.lastedTo = p.now
	}
	if lost && resized {
		// Means that span the loss would make some machines seem faster than they are, and
		// routing would swamp those. The next report of each still covers some time before it.
		p.outage.resizedAt, p.disturbedAt = p.now, p.now.Add(profile.Period)
	}
}

// someZoneIsMostlyAbsent tells a zone's loss from that of as many scattered machines, which are less likely to return.
// A new leader has no zone for the machines that it has not heard, so they count as one.
func (p *Planner) someZoneIsMostlyAbsent() bool {
	present := zoneSizes(p.present)
	for zone, size := range zoneSizes(p.all) {
		if 2*present[zone] < size {
			return true
		}
	}
	return false
}

// within reports whether something has happened, and under d ago.
func (p *Planner) within(d time.Duration, at clock.Time) bool { return at != 0 && p.now.Sub(at) < d }

// evacuating reports whether work is withheld from some members.
func (p *Planner) evacuating() bool {
	return slices.ContainsFunc(p.members, func(m *machine) bool { return m.resting })
}

// exposedByMove reports whether a module that the layout puts in several zones now serves in only one.
func (p *Planner) exposedByMove() bool {
	inSeveral := func(modules func(*machine) layout.Set) (several layout.Set) {
		var anywhere layout.Set
		byZone := map[string]layout.Set{}
		for _, m := range p.members {
			several = several.Or(modules(m).And(anywhere).Minus(byZone[m.Zone]))
			anywhere, byZone[m.Zone] = anywhere.Or(modules(m)), byZone[m.Zone].Or(modules(m))
		}
		return several
	}
	wanted := inSeveral(func(m *machine) layout.Set { return m.Want })
	return !wanted.Minus(inSeveral((*machine).Routed)).Empty()
}

// outOfRoom reports whether a zone is lost, and some kind of the others has no CPU left. No rollout holds up a move then.
func (p *Planner) outOfRoom() bool {
	const full = 0.96
	total, measured := p.usageOf(everyMachine)
	return measured && p.zoneIsLost() && (p.overload() > 0 || p.busiest(p.wanted())*total.Lately > full*total.Available)
}

// assign gives each member a kind of a layout. Survivors exchange no kinds to even out their zones, since the lost zone's return would undo that.
func (p *Planner) assign(l layout.Layout) []layout.Set {
	members := movable(p.members)
	wants := move.Assign(&p.rules, members, l)
	if !p.zoneIsLost() {
		move.SpreadZones(&p.rules, members, wants)
	}
	return wants
}

// respread gives each zone its share of each kind again, after machines have come or gone.
func (p *Planner) respread() {
	p.review.spread = true
	members := movable(p.members)
	wants := make([]layout.Set, len(members))
	for i, m := range members {
		wants[i] = m.Want
	}
	before := slices.Clone(wants)
	move.SpreadZones(&p.rules, members, wants)
	if slices.Equal(wants, before) {
		return
	}
	if trip := p.rehearse(p.model(), p.wanted(), wants, p.affordableShare()); slices.Equal(trip.ends, wants) {
		p.note("spreading the groups evenly over the zones")
		p.adopt(wants, regroup, p.affordableShare())
	}
}
