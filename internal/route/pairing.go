package route

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// A partner that would get less than minPartnerShare of a machine's calls is not worth a link.
	minPartnerShare = 0.08
	// A share is rounded to this many steps, so that it changes only when that matters.
	shareSteps = 32
	// minOwnerWeight is the least weight of an owner of keys, whose cache should stay of some use.
	minOwnerWeight = 0.1
)

// An aperture is the run of a ring's replicas that get one machine's calls, and their shares.
type aperture struct {
	first  int
	shares []float64
}

// pair lays a shape's callers along a line, each as long as its demand, and its
// replicas along the same line, each as long as its weight. A caller's partners are the
// replicas that it overlaps. So each replica gets just its share, over the fewest links.
func pair(demands, weights []float64) []aperture {
	apertures := make([]aperture, len(demands))
	demand, weight := floats.Sum(demands), floats.Sum(weights)
	if demand == 0 || weight == 0 {
		return apertures
	}
	replica, begins, from := 0, 0.0, 0.0
	for caller, each := range demands {
		to := from + each/demand*weight
		for replica < len(weights)-1 && begins+weights[replica] <= from {
			replica, begins = replica+1, begins+weights[replica]
		}
		a := aperture{first: replica}
		for r, at := replica, begins; r < len(weights) && at < to; r, at = r+1, at+weights[r] {
			a.shares = append(a.shares, (min(at+weights[r], to)-max(at, from))/(to-from))
		}
		if each > 0 {
			apertures[caller] = a
		}
		from = to
	}
	return apertures
}

// pairAll gives each seat its partners. Names are in ring order.
func (d *Directory) pairAll(routes *control.Routes, stage control.Stage, names []string) {
	// Machines of one home lie together, so that two shapes that call each other pair the same machines both ways.
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(d.seats[a].home, d.seats[b].home) })
	owners := map[string]float32{}
	callers := make([]caller, len(names))
	for shape, r := range d.rings {
		callees := make([]callee, len(r.replicas))
		for i, peer := range r.replicas {
			site := d.seats[peer.Machine].Site
			weight, _ := d.balancer.Weight(peer.Machine)
			// A replica of a new version keeps its place while it starts, so that windows stay put.
			if peer.Incarnation != 0 || stage == control.Starting {
				callees[i] = callee{site.Zone, weight * site.share(), d.balancer.headroom(peer.Machine)}
			}
			if asOwner := max(weight, minOwnerWeight) * site.share(); r.keyed && peer.Incarnation != 0 && asOwner != 1 {
				owners[peer.Machine] = float32(asOwner)
			}
		}
		for i, name := range names {
			site := d.seats[name].Site
			callers[i] = caller{site.Zone, d.demand(routes, name, shape) * site.share()}
		}
		for i, partners := range pairByZone(callers, callees) {
			d.seats[names[i]].partners[shape] = worthALink(partners)
		}
	}
	if !maps.Equal(owners, d.owners) {
		d.owners = owners
	}
}

// worthALink leaves out the partners that would get very few of a machine's calls.
func worthALink(partners []partner) []partner {
	var most float64
	for _, p := range partners {
		most = max(most, p.share)
	}
	return slices.DeleteFunc(partners, func(p partner) bool { return p.share < minPartnerShare*most })
}

// demand returns how much a machine sends to a shape on other machines.
func (d *Directory) demand(routes *control.Routes, machine string, shape int) float64 {
	home := d.seats[machine].home
	if home == control.NoShape {
		return 0
	}
	demands := routes.Shapes[home].Demand
	at := slices.IndexFunc(demands, func(s control.Share) bool { return s.Shape == shape })
	switch _, shed := d.balancer.Weight(machine); {
	case at < 0:
		return 0
	case shape == home:
		return shed * float64(demands[at].Weight)
	}
	return float64(demands[at].Weight)
}

// Steering returns a machine's steering: the same pointer for as long as it stays the same.
func (d *Directory) Steering(machine string) *control.Steering {
	s := &control.Steering{Partners: make([][]control.Partner, len(d.rings)), Owners: d.owners}
	_, shed := d.balancer.Weight(machine)
	s.Shed = float32(shed)
	for shape, partners := range d.seats[machine].partners {
		for _, p := range partners {
			if peer := d.rings[shape].replicas[p.replica]; peer.Incarnation != 0 {
				s.Partners[shape] = append(s.Partners[shape], control.Partner{
					Incarnation: peer.Incarnation, Weight: float32(math.Ceil(p.share * shareSteps)),
				})
			}
		}
	}
	if old := d.steered[machine]; old != nil && old.Shed == s.Shed && sameMap(old.Owners, s.Owners) &&
		slices.EqualFunc(old.Partners, s.Partners, slices.Equal) {
		return old
	}
	d.steered[machine] = s
	return s
}

// sameMap compares by identity, which pairAll keeps while the contents stay. Comparing those
// for every machine would cost the square of the fleet's size.
func sameMap(a, b map[string]float32) bool {
	return reflect.ValueOf(a).UnsafePointer() == reflect.ValueOf(b).UnsafePointer()
}
