package layout

// Balanced is how far above the mean a kind's CPU may be at no cost. It leaves
// room below 1.25 for the model's errors and for hot keys.
const Balanced = 1.1

// What a layout's flaws cost, in remote calls for each request.
const (
	// loneCost is for each module that one machine's loss would take away, if two
	// replicas of everything fill at most duplicateFill of the fleet. Otherwise some
	// loss is certain, and tightLoneCost only makes use of spare memory.
	loneCost      = 2
	tightLoneCost = 0.01
	duplicateFill = 0.92
	// ownerCost is for each process with a keyed module: all callers connect to it.
	ownerCost = 0.003
	// kindCost is for each kind: all callers connect to a few of its processes.
	kindCost = 0.004
)

// Overhead returns what the layout last given to Cost adds in risk and in
// connections.
func (m *Model) Overhead() float64 {
	total := kindCost * float64(len(m.layout))
	lone := tightLoneCost
	if m.canDuplicate {
		lone = loneCost
	}
	var keyed Set
	for i, replicas := range m.replicas {
		module := &m.Rules.Modules[i]
		if replicas == 1 && module.Limit > 1 {
			total += lone
		}
		if module.Keyed {
			keyed.Add(i)
		}
	}
	for k := range m.layout {
		if kind := &m.layout[k]; !kind.Modules.And(keyed).Empty() {
			total += ownerCost * float64(kind.Count)
		}
	}
	return total
}

// Imbalance returns the cost of busy kinds, after Spread. The busiest machine
// limits what the fleet can carry, so its excess counts as if all had it.
func (m *Model) Imbalance() float64 {
	var total, weights float64
	var buffer [64]float64
	for _, mix := range m.Traffic.Mixes {
		ratios, cpu := m.Busyness(&m.Flows, mix.Shares, buffer[:])
		for _, ratio := range ratios {
			if over := ratio - Balanced; over > 0 {
				total += mix.Weight * cpu * over * (0.5 + 2*min(over, 0.25))
			}
		}
		weights += mix.Weight
	}
	if weights == 0 {
		return 0
	}
	return total / weights
}

// Score returns all that l costs. Lower is better.
func (m *Model) Score(l Layout) float64 {
	score := m.Cost(l) + m.Overhead()
	m.Spread()
	return score + m.Imbalance()
}

// RequestCPU returns the CPU of a mean request, after Spread. It is the scale
// against which a difference in score is small or large.
func (m *Model) RequestCPU() float64 {
	_, cpu := m.Busyness(&m.Flows, m.share, nil)
	return max(cpu, Gateway)
}
