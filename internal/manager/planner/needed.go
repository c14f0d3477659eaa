package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/search"
)

// machinesNeeded returns the size of the smallest even fleet whose other zones have the CPU for the load, and on which the modules have been packed.
func (p *Planner) machinesNeeded(worst ZoneLoss, used float64, zones []string) int {
	members := float64(len(p.members))
	var power float64
	model := fleetModel{rules: p.rules, mix: make([][]int, len(zones))}
	for z := range zones {
		model.mix[z] = make([]int, len(p.rules.Classes))
	}
	for _, m := range p.members {
		power += cores(m.info)
		if z := slices.Index(zones, m.Zone); z >= 0 {
			model.mix[z][m.Class]++
		}
	}
	left := members - float64(zoneSizes(p.members)[worst.Zone])
	busyCores := p.withoutChanges(max(worst.CPU*left*power/members, used))
	forCPU := busyCores / power * members * (1 + p.rules.Slack()) / wantedCPU
	// A search that fails takes tens of milliseconds, and every status asks.
	if least, of := &p.outage.least, fmt.Sprint(model); least.of != of {
		least.of, least.perZone = of, model.leastPerZone()
	}
	return len(zones) * max(int(math.Ceil(forCPU/float64(len(zones)-1))), p.outage.least.perZone)
}

// usualUnevenness is how much busier than the mean the busiest survivors are taken to be, until that has been seen.
const usualUnevenness = 1.25

// withoutChanges takes the cores that the fleet would need if all were as busy as the busiest. While machines start modules or a
// version, that says little of the load, and an autoscaler that followed it would cause more starts. So it then goes by the requests.
func (p *Planner) withoutChanges(needed float64) float64 {
	demand := p.profile.Demand()
	// For a while after machines have joined, the means of the others still hold the work that has left them.
	changing := p.within(expectedFor, p.arrivedAt) || slices.ContainsFunc(p.present, func(m *machine) bool { return m.Routed() != m.Want })
	if changing || !p.usageIsSteady() && !p.controls.Frozen {
		return min(needed, demand*cmp.Or(p.outage.coresPerDemand, usualUnevenness))
	}
	if demand > 0 {
		p.outage.coresPerDemand = needed / demand
	}
	return needed
}

// leastFleet remembers what leastPerZone returned, and of which fleetModel.
type leastFleet struct {
	of      string
	perZone int
}

// A fleetModel stands for fleets of any size that are like the present one.
type fleetModel struct {
	rules layout.Rules
	// mix counts the present machines by zone and class.
	mix [][]int
}

// leastPerZone returns the fewest machines in each zone that hold every module once any zone is lost. If no number
// does, as when only one zone has a label, it returns the fewest that hold them while none is, or else as many as there are.
func (f fleetModel) leastPerZone() int {
	present := 1
	for _, counts := range f.mix {
		present = max(present, sum(counts))
	}
	sparesAZone := func(perZone int) bool {
		for lost := range f.mix {
			if slices.IndexFunc(f.mix, func(counts []int) bool { return slices.Equal(counts, f.mix[lost]) }) == lost && !f.packs(perZone, lost) {
				return false
			}
		}
		return true
	}
	const none = -1
	// With this many, each class that there is has a machine for every module.
	most := present * len(f.rules.Modules)
	for _, enough := range []func(int) bool{sparesAZone, func(perZone int) bool { return f.packs(perZone, none) }} {
		for upTo := 1; upTo < 2*most; upTo *= 2 {
			if enough(upTo) {
				return upTo/2 + 1 + sort.Search(upTo-upTo/2-1, func(i int) bool { return enough(upTo/2 + 1 + i) })
			}
		}
	}
	return present
}

// packs reports whether a layout is found for that many machines in each zone but the lost one. Each class keeps
// its share of a zone, rounded down. An autoscaler may keep any machines for the rest, so they have the least of every class.
func (f fleetModel) packs(perZone, lost int) bool {
	rules, least := f.rules, f.rules.Classes[0]
	rules.Classes = slices.Clone(rules.Classes)
	for c, class := range rules.Classes {
		least.Memory, least.Allowed = min(least.Memory, class.Memory), least.Allowed.And(class.Allowed)
		rules.Classes[c].Machines = 0
	}
	least.Machines = 0
	for z, counts := range f.mix {
		if z == lost {
			continue
		}
		least.Machines += perZone
		for c, count := range counts {
			kept := count * perZone / max(sum(counts), 1)
			rules.Classes[c].Machines += kept
			least.Machines -= kept
		}
	}
	rules.Classes = slices.DeleteFunc(append(rules.Classes, least), func(c layout.Class) bool { return c.Machines == 0 })
	_, err := search.Pack(&rules, layout.Set{}, firstRepairRandom())
	return err == nil
}

func sum(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}
