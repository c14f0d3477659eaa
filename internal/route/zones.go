package route

import "github.com/placewell/placewell/internal/base/floats"

// leastShare is the part of its work that is left to a machine from which all is withheld. It is
// above zero, so that a module that runs only on such machines is still shared out among them.
const leastShare = 1.0 / 1024

// A Site says where a machine is, and how much of its usual work should be kept from it.
type Site struct {
	Zone string
	// Withheld is a part, up to 1, of the calls and keys that it would get, and so of the calls that it would make.
	Withheld float64
	// Unlisted keeps it out of the others' peers while its shape has a replica elsewhere. A router
	// whose partner is backed up would otherwise turn to it, and prefer it for being idle.
	Unlisted bool
}

func (s Site) share() float64 { return max(1-s.Withheld, leastShare) }

// Locate gives the machines' sites, by name, for the next Update. One that is not listed has the zero Site.
func (d *Directory) Locate(sites map[string]Site) { d.sites = sites }

// A caller is a machine that sends calls to a shape, at a rate in proportion to demand.
type caller struct {
	zone   string
	demand float64
}

// A callee is a replica of that shape. Its fair share of the calls is in proportion to
// weight, and it takes up to headroom times that share if they come from its own zone.
type callee struct {
	zone             string
	weight, headroom float64
}

// A partner is a replica, by its place on the ring, and the part of one caller's calls that it gets.
type partner struct {
	replica int
	share   float64
}

// pairByZone returns each caller's partners. A zone's replicas take as many of its own calls as they have headroom
// for. The rest go to the zones whose replicas are short of their fair share. The last callers of a zone send
// all of that overflow, so that few links cross zones.
func pairByZone(callers []caller, callees []callee) [][]partner {
	const rounding = 1e-9
	var demand, weight float64
	callersIn, calleesIn := map[string][]int{}, map[string][]int{}
	overflow, unused := make([]float64, len(callers)), make([]float64, len(callees))
	for i, c := range callers {
		callersIn[c.zone] = append(callersIn[c.zone], i)
		demand += c.demand
		overflow[i] = c.demand
	}
	for i, c := range callees {
		calleesIn[c.zone] = append(calleesIn[c.zone], i)
		weight += c.weight
		unused[i] = c.weight
	}
	partners := make([][]partner, len(callers))
	if demand == 0 || weight == 0 {
		return partners
	}
	add := func(caller, replica int, calls float64) {
		if calls > rounding*callers[caller].demand {
			partners[caller] = append(partners[caller], partner{replica, calls / callers[caller].demand})
		}
	}
	for zone, to := range calleesIn {
		from := callersIn[zone]
		kept, weights := make([]float64, len(from)), make([]float64, len(to))
		var room float64
		for i, replica := range to {
			weights[i] = callees[replica].weight
			room += weights[i] / weight * demand * callees[replica].headroom
		}
		for i, c := range from {
			kept[i] = min(callers[c].demand, room)
			overflow[c] -= kept[i]
			room -= kept[i]
		}
		for i, a := range pair(kept, weights) {
			for j, share := range a.shares {
				add(from[i], to[a.first+j], share*kept[i])
			}
		}
		filled := floats.Sum(kept) / demand / max(floats.Sum(weights)/weight, rounding)
		for _, replica := range to {
			unused[replica] *= max(1-filled, 0)
		}
	}
	for c, a := range pair(overflow, unused) {
		for j, share := range a.shares {
			add(c, a.first+j, share*overflow[c])
		}
	}
	return partners
}
