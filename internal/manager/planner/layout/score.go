package layout

import (
	"slices"

	"github.com/placewell/placewell/internal/base/floats"
)

// A layout is chosen to keep each kind's CPU within Balanced times the mean, and
// kept while it is within Tolerable. The gap stops noise from causing moves, and
// both leave room below 1.25 for the model's errors and for hot keys.
const (
	Balanced  = 1.1
	Tolerable = 1.17
)

// Slack returns how much busier than those bounds a kind may be on a small fleet.
// There one machine is a large step, and closer balance is bought with remote calls.
func (r *Rules) Slack() float64 {
	const most, machines, large = 0.2, 1.5, 60
	return min(max(0, machines/float64(r.Machines())-machines/large), most)
}

// An excessPrice is the least and the most part of the busiest kind's excess that counts as if all kinds had it, since that
// kind limits what the fleet can carry. The part is below 1, or wasted CPU would pay by raising the mean.
type excessPrice struct{ least, most float64 }

var (
	usualExcess = excessPrice{0.5, 0.8}
	// On a full fleet, a request's p99 grows more with the queue of the busiest machine than with a further remote call.
	criticalExcess = excessPrice{0.8, 0.8}
	// Routing can cure much of what the cheapest routing leaves uneven.
	estimatedExcess = excessPrice{0.2, 0.4}
)

// A surge gives one route surgeShare of the requests on top of its part of the
// rest. Busyness above surgeAllowance then counts with surgeWeight over all routes.
const surgeShare, surgeAllowance, surgeWeight = 0.2, 1.5, 0.15

// What a layout's flaws cost, in remote calls for each request.
const (
	// loneCost is for each module that one machine's loss would take away, unless
	// the fleet is tight. Then some loss is certain, and tightLoneCost only makes use
	// of spare memory.
	loneCost      = 2
	tightLoneCost = 0.01
	// processCost is for an isolated module on every machine: each is a process more.
	processCost = 0.1
	// ownerCost is for each process with a keyed module: all callers connect to it.
	ownerCost = 0.006
	// kindCost is for each kind: all callers connect to a few of its processes, and the
	// more links there are, the fewer messages share a packet.
	kindCost = 0.015
	// strayCost is for a whole fleet of machines that are left over when their kinds are divided among the zones, and crossingCost
	// for each call to one. That call crosses zones, and a zone's loss would turn it on the few machines that are left of the kind.
	// It grows with the square of their part of the kind, since a zone's other machines absorb a small one.
	strayCost, crossingCost = 4, 18
	// sparseCost is for each module with too few replicas for every zone to have one.
	sparseCost = 0.5
)

// Overhead returns what the layout last given to Cost adds in risk and in
// connections.
func (m *Model) Overhead() float64 {
	total := kindCost * float64(len(m.layout))
	lone := float64(loneCost)
	if m.tight {
		lone = tightLoneCost
	}
	var keyed Set
	for i, replicas := range m.replicas {
		module := &m.Rules.Modules[i]
		if replicas == 1 && module.Limit > 1 {
			total += lone
		}
		if !m.tight && replicas < min(m.Rules.Zones, module.Limit) {
			total += sparseCost
		}
		// Without traffic there is no load to weigh against having fewer replicas.
		if module.Keyed && len(m.nodes) > 0 {
			keyed.Add(i)
		}
		if module.Isolated && len(m.nodes) > 0 {
			total += processCost * float64(replicas) / m.machines
		}
	}
	for k := range m.layout {
		if kind := &m.layout[k]; !kind.Modules.And(keyed).Empty() {
			total += ownerCost * float64(kind.Count)
		}
	}
	return total
}

// strays returns the cost of the machines that are beyond their zones' shares of their kinds, after Spread.
func (m *Model) strays() (total float64) {
	zones, kinds := m.Rules.Zones, len(m.layout)
	for k := 0; zones > 1 && k < kinds; k++ {
		count := m.layout[k].Count
		over := count % zones
		var calls float64
		for i := 0; over > 0 && i < len(m.nodes); i++ {
			calls += m.share[m.nodes[i].route] * m.Flows.Arrivals[i*kinds+k]
		}
		strays := float64(over*(zones-over)) / float64(zones)
		part := strays / float64(count)
		total += strays*strayCost/m.machines + crossingCost*calls*part*part
	}
	return total
}

// Imbalance estimates the cost of busy kinds from the cheapest routing, after Spread.
func (m *Model) Imbalance() float64 { return m.strays() + m.overMixes(estimatedExcess) }

// loss returns the part of the fleet's CPU that kinds of such busyness cannot use.
func (m *Model) loss(ratios []float64, price excessPrice) float64 {
	const mostSquare = 0.5
	var crowding, variance float64
	for k, ratio := range ratios {
		if over := ratio - m.Allowance - m.slack; over > 0 {
			crowding += over * (0.5 + 2*min(over, 0.25))
		}
		variance += m.cores[k] * min((ratio-1)*(ratio-1), mostSquare)
	}
	// The variance stands for the mean queue. Without it, an idle machine costs nothing unless it could relieve the busiest.
	excess := max(0, slices.Max(ratios)-1-(m.Allowance-Balanced))
	return min(price.least*excess+crowding, price.most*excess) + variance/floats.Sum(m.cores)
}

// overMixes returns the mean over the mixes of what their kinds' busyness loses, which
// is a part of a request's CPU, and adds the cost of surges.
func (m *Model) overMixes(price excessPrice) float64 {
	var total, weights float64
	if len(m.layout) == 0 {
		return 0
	}
	m.ratios = zeroed(m.ratios, len(m.layout))
	for _, mix := range m.Traffic.Mixes {
		ratios, cpu := m.Busyness(&m.Flows, mix.Shares, m.ratios)
		total, weights = total+mix.Weight*cpu*m.loss(ratios, price), weights+mix.Weight
	}
	if weights == 0 {
		return 0
	}
	return total/weights + m.surges(m.ratios)
}

// surges returns the cost of the kinds that a burst on any one route would swamp.
// Bursts move nothing, so a layout has to take them as it stands.
func (m *Model) surges(buffer []float64) (total float64) {
	kinds := len(m.layout)
	usual, cpu := m.Busyness(&m.Flows, m.share, buffer)
	cores := floats.Sum(m.cores)
	for r := range m.share {
		var worst float64
		for k, load := range m.Flows.Load[r*kinds : (r+1)*kinds] {
			worst = max(worst, (1-surgeShare)*usual[k]+surgeShare*load*cores/cpu/m.cores[k])
		}
		total += max(0, worst-surgeAllowance)
	}
	return total * cpu * surgeWeight / float64(max(len(m.share), 1))
}

// Estimate returns about what l costs, from its cheapest routing alone. Lower is better.
func (m *Model) Estimate(l Layout) float64 {
	score := m.Cost(l) + m.Overhead()
	m.Spread()
	return score + m.Imbalance()
}

// Score returns all that l costs. Lower is better.
func (m *Model) Score(l Layout) float64 {
	const iterations = 40
	score := m.Cost(l) + m.Overhead()
	m.Spread()
	return score + m.FullLoadCost(iterations)
}

// FullLoadCost returns what the layout costs beyond its cheapest routing when the fleet is full, after
// Spread: the calls that even its kinds out, and the CPU that the busiest still leaves unused.
// It includes the Imbalance that no routing cures, and leaves the balanced routing in Flows.
func (m *Model) FullLoadCost(iterations int) float64 {
	if len(m.nodes) == 0 {
		return 0
	}
	// Balancing does not know what a stray costs, so they are counted before it.
	cheapest, strays, price := floats.Sum(m.Flows.Cost), m.strays(), usualExcess
	if slices.Contains(m.Traffic.Critical, true) {
		price = criticalExcess
	}
	m.Flows = *m.balance(full, iterations)
	return floats.Sum(m.Flows.Cost) - cheapest + strays + m.overMixes(price)
}

// RequestCPU returns the CPU of a mean request, after Spread. It is the scale
// against which a difference in score is small or large.
func (m *Model) RequestCPU() float64 {
	_, cpu := m.Busyness(&m.Flows, m.share, nil)
	return max(cpu, Gateway)
}
