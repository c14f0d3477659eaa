package planner

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
	"github.com/placewell/placewell/internal/manager/planner/search"
)

const (
	// survivableCPU is the most that the busiest machines may need of their CPU once a zone is lost.
	survivableCPU = 0.85
	// With more than mostZones, each is too small a part of the fleet to be worth a copy of every kind.
	mostZones = 5
	// forecastIterations of Balance are a third of what routing takes, since every status asks for a forecast.
	forecastIterations = 40
)

// ZoneLoss says how the fleet would fare at its present load, if it lost the zone that it can least spare.
type ZoneLoss struct {
	Zone     string `json:"zone"`
	Survives bool   `json:"survives"`
	// CPU is the share of their cores that the busiest of the other machines would need. It may be above 1.
	CPU float64 `json:"cpu"`
	// Confined lists the modules that run only in the zone, and Homeless those of them that the other machines could not run.
	Confined []string `json:"confined,omitempty"`
	Homeless []string `json:"homeless,omitempty"`
	// Stops names the managers or a shard, if the loss would take its majority. The planner's caller sets it.
	Stops string `json:"stops,omitempty"`
	// MachinesNeeded is how many machines like these, spread evenly over the zones, would survive.
	MachinesNeeded int `json:"machines_needed"`
}

func (l ZoneLoss) String() string {
	switch cpu := fmt.Sprintf("the busiest machines would need %.0f%% of their CPU", 100*l.CPU); {
	case l.Stops != "":
		return fmt.Sprintf("would NOT survive the loss of zone %s: it would stop %s", l.Zone, l.Stops)
	case len(l.Homeless) > 0:
		return fmt.Sprintf("would NOT survive the loss of zone %s: the others lack the memory or the labels for %s", l.Zone, strings.Join(l.Homeless, ", "))
	case !l.Survives:
		return fmt.Sprintf("would NOT survive the loss of zone %s: %s; it takes %d machines, spread evenly", l.Zone, cpu, l.MachinesNeeded)
	case len(l.Confined) > 0:
		return fmt.Sprintf("would survive the loss of zone %s once %s had started elsewhere: %s", l.Zone, strings.Join(l.Confined, ", "), cpu)
	default:
		return "would survive the loss of any one: " + cpu
	}
}

// gravity ranks the losses of different zones.
func (l ZoneLoss) gravity() int {
	if !l.Survives {
		return 2
	}
	return min(len(l.Confined), 1)
}

// zoneSizes counts machines by zone.
func zoneSizes(machines []*machine) map[string]int {
	sizes := map[string]int{}
	for _, m := range machines {
		sizes[m.Zone]++
	}
	return sizes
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

// outOfRoom reports whether a zone is lost, and the others fail requests for lack of CPU. No rollout holds up a move then.
func (p *Planner) outOfRoom() bool { return p.zoneIsLost() && p.overload() > 0 }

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

// zoneLoss returns nil unless the program is placed, the fleet has lately had several zones, and its load is known.
func (p *Planner) zoneLoss() *ZoneLoss {
	zones := zoneSizes(p.all)
	delete(zones, "")
	total, measured := p.usageOf(everyMachine)
	if !p.placed || !measured || len(zones) < 2 || len(p.wanted()) == 0 {
		return nil
	}
	now := presentLoad{model: p.model(), cores: total.Lately / 1e6, busiest: max(p.busiest(p.wanted()), 1)}
	now.model.Use(total.Lately / total.Available)
	_, now.requestCPU = now.model.Busyness(now.model.Balance(p.wanted(), forecastIterations), now.model.Shares(), nil)
	now.model.Use(1) // Full machines spend calls on keeping the kinds even.
	var losses []ZoneLoss
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		losses = append(losses, p.lossOf(zone, now))
	}
	worst := slices.MaxFunc(losses, func(a, b ZoneLoss) int { return cmp.Or(a.gravity()-b.gravity(), cmp.Compare(a.CPU, b.CPU)) })
	worst.MachinesNeeded = p.machinesNeeded(worst, now.cores, len(zones))
	return &worst
}

// presentLoad is what a forecast starts from.
type presentLoad struct {
	model *layout.Model
	// cores is how many the fleet uses, and requestCPU what the model says that a request takes of them.
	cores, requestCPU float64
	// busiest is the CPU that the busiest kind reports, as a multiple of the mean.
	busiest float64
}

func (p *Planner) lossOf(zone string, now presentLoad) ZoneLoss {
	var left layout.Layout
	var held layout.Set
	var power float64
	rules := p.rulesWithout(zone)
	for _, m := range p.members {
		if m.Zone != zone {
			left, _ = left.With(m.kind(m.Want))
			held, power = held.Or(m.Want), power+cores(m.info)
		}
	}
	confined := p.rules.Everything().Minus(held)
	loss := ZoneLoss{Zone: zone, Confined: p.rules.Names(confined)}
	if !confined.Empty() {
		// A forecast must not draw on the planner's random numbers. The layout of a failed repair lacks the modules that found no room.
		left, _ = search.Repair(&rules, left, rand.New(rand.NewPCG(0, 0)))
		for _, kind := range left {
			held = held.Or(kind.Modules)
		}
		loss.Homeless = p.rules.Names(confined.Minus(held))
	}
	if power > 0 {
		loss.CPU = now.cores / power
	}
	// What is left may be uneven, and need more remote calls. The loss of a small zone leaves the kinds about as even as they were.
	lost := len(p.members) - rules.Machines()
	if len(loss.Homeless) == 0 && p.profile.Informed() && now.requestCPU > 0 && 2*mostZones*lost >= len(p.members) {
		ratios, requestCPU := now.model.Busyness(now.model.Balance(left, forecastIterations), now.model.Shares(), nil)
		loss.CPU *= max(slices.Max(ratios), 1) * max(requestCPU/now.requestCPU, 1)
	} else {
		loss.CPU *= now.busiest
	}
	loss.Survives = loss.CPU <= survivableCPU && len(loss.Homeless) == 0
	return loss
}

// rulesWithout returns the rules for the members outside a zone.
func (p *Planner) rulesWithout(zone string) layout.Rules {
	rules := p.rules
	rules.Classes = slices.Clone(rules.Classes)
	for _, m := range p.members {
		class := &rules.Classes[m.Class]
		if m.Zone == zone {
			class.Machines--
		}
		if class.Machines == 0 {
			class.Allowed = layout.Set{}
		}
	}
	return rules
}

// machinesNeeded returns the size of the smallest even fleet whose other zones have the CPU and the memory for the program.
func (p *Planner) machinesNeeded(worst ZoneLoss, used float64, zones int) int {
	members := float64(len(p.members))
	var power float64
	for _, m := range p.members {
		power += cores(m.info)
	}
	left := members - float64(zoneSizes(p.members)[worst.Zone])
	forCPU := max(worst.CPU*left, used/power*members) / survivableCPU
	forMemory := float64(p.rules.Memory(p.rules.Everything())) / float64(p.rules.Capacity()) * members
	return zones * int(math.Ceil(max(forCPU, forMemory, 1)/float64(zones-1)))
}
