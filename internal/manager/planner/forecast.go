package planner

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
	"github.com/placewell/placewell/internal/manager/planner/search"
)

const (
	// survivableCPU is the most that the busiest machines may need of their CPU once a zone is lost.
	// A fleet is sized for wantedCPU, since more machines do not relieve every kind alike.
	survivableCPU, wantedCPU = 0.85, 0.8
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
	// Members is the size of that group, and MembersDown how many of them already count toward no majority.
	Members     int `json:"members,omitempty"`
	MembersDown int `json:"members_down,omitempty"`
	// MachinesNeeded is how many machines like these, spread evenly over the zones, would survive.
	MachinesNeeded int `json:"machines_needed"`
}

func (l ZoneLoss) String() string {
	switch cpu := fmt.Sprintf("the busiest machines would need %.0f%% of their CPU", 100*l.CPU); {
	case 2*l.MembersDown > l.Members:
		return fmt.Sprintf("would NOT survive the loss of a zone: %d of the %d members of %s are out of service already", l.MembersDown, l.Members, l.Stops)
	case l.MembersDown > 0:
		return fmt.Sprintf("would NOT survive the loss of zone %s: it would stop %s, with %d of that group already out of service", l.Zone, l.Stops, l.MembersDown)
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
		return 2 + min(len(l.Homeless), 1)
	}
	return min(len(l.Confined), 1)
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
	worst.MachinesNeeded = p.sizeFor(worst, now.cores, slices.Sorted(maps.Keys(zones)))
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

// firstRepairRandom returns the random numbers of the first attempt at a repair. They never vary, so that a forecast foresees that repair.
func firstRepairRandom() *rand.Rand { return rand.New(rand.NewPCG(0, 0)) }

func (p *Planner) lossOf(zone string, now presentLoad) ZoneLoss {
	var left layout.Layout
	var survivors []*machine
	var held layout.Set
	var power float64
	rules := p.rulesWithout(zone)
	for _, m := range p.members {
		if m.Zone != zone {
			left, _ = left.With(m.kind(m.Want))
			survivors = append(survivors, m)
			held, power = held.Or(m.Want), power+cores(m.info)
		}
	}
	confined := p.rules.Everything().Minus(held)
	loss := ZoneLoss{Zone: zone, Confined: p.rules.Names(confined)}
	stages := []layout.Layout{left}
	if !confined.Empty() {
		// The layout of a failed repair lacks the modules that found no room.
		repaired, _ := search.Repair(&rules, left.Alike(), firstRepairRandom())
		for _, kind := range repaired {
			held = held.Or(kind.Modules)
		}
		loss.Homeless = p.rules.Names(confined.Minus(held))
		// A repair takes modules out of service to make room, so the worst may come on the way.
		wants := move.Assign(&rules, movable(survivors), repaired)
		pace := move.Pace{Live: true, Share: p.affordableShare(), Before: rules.Replicas(left)}
		way, _ := stagesOf(&rules, survivors, wants, pace)
		stages = append(way, repaired)
	}
	if power > 0 {
		loss.CPU = now.cores / power
	}
	// What is left may be uneven, and need more remote calls. The loss of a small zone leaves the kinds about as even as they were.
	worst, lost := now.busiest, len(p.members)-len(survivors)
	if len(loss.Homeless) == 0 && p.profile.Informed() && now.requestCPU > 0 && 2*mostZones*lost >= len(p.members) {
		// The model gives each gateway as many requests as now.
		usual := now.requestCPU * float64(len(survivors)) / float64(len(p.members))
		worst = 1
		for _, stage := range stages {
			worst = max(worst, peakCPU(now.model, now.model.Balance(stage, forecastIterations))/usual)
		}
	}
	loss.CPU *= worst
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
