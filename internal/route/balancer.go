package route

import (
	"cmp"
	"math"
	"slices"
)

const (
	// weightGain is the change in weight for each whole machine of CPU above its shape's mean, in each
	// report. Calls from others are a third to a half of a machine's work, so a quarter of an error goes at a time.
	// Passing a request on saves a machine less than a call does, so weights below 0 move by negativeWeightGain.
	weightGain, negativeWeightGain = 0.5, 1.25
	// relaxGain is the part of its way back to 1 that a weight goes in each report, while it has no reason to differ.
	relaxGain = 1.0 / 8
	// A weight lies between minWeight and maxWeight. Below 0 the machine gets no
	// calls, and its gateway passes that part of its own requests on.
	minWeight, maxWeight = -0.9, 4
	// A proxy gives a machine at least minIntake of its share, and all of it from a weight of fullIntakeWeight.
	minIntake, fullIntakeWeight = 1.0 / 16, 0.75
	// A shape whose machines all use less than lightLoadCPU of their CPU has no queue to even out.
	lightLoadCPU = 0.35
	// A zone has room while its machines of a shape use less than roomyCPU. It then keeps its own calls, although
	// another zone is less busy. Its headroom is how many times its fair share it keeps at most.
	roomyCPU                 = 0.6
	minHeadroom, maxHeadroom = 1.0625, 2
	// Passing a request on costs the fleet a hop, so only a machine above forwardAboveCPU does.
	forwardAboveCPU = 0.6
	// Weights are published in steps of weightStep, once they are a whole step off.
	weightStep = 1.0 / 16

	// At saturatedCPU, a machine's CPU does not show how far behind it is. Its weight falls by saturatedGain times
	// the square of the others' spare CPU: by 1.5 when they are 45% busy, and by 0.24 when they are 75% busy.
	saturatedCPU, saturatedGain = 0.95, 6
	// Work is taken off a machine in one step only if the others stay under maxOthersCPU. Calls are
	// at most callsShare of a machine's work.
	maxOthersCPU, callsShare = 0.78, 0.5
	// minLossRate is the smallest part of its packets for whose loss a machine is avoided.
	minLossRate = 0.005
	// A machine whose hypervisor withholds CPU stands still for tens of milliseconds, however little work it has. So
	// its target is the others' CPU, divided by 1 + stealPenalty times the steal that it has beyond the usual and stealNoise.
	stealPenalty, stealNoise = 8, 0.1
)

// Balancer gives each machine a weight, so that the machines of a shape are equally
// busy however they differ in speed, in neighbours and in hot keys. It is an integral
// controller on the CPU that they report. It runs in the manager, for all versions
// together. The zero value gives every machine a weight of 1.
type Balancer struct{ machines map[string]*weight }

type weight struct {
	exact, published float64
	// headroom is 0 until the machine has been observed.
	headroom float64
	// lossy is set from when the machine loses packets until it gets calls again.
	lossy bool
}

// Usage is what a machine last reported: the part of its cores in use, of its packets lost, and of the CPU that it wanted which was withheld.
type Usage struct {
	Machine, Zone    string
	CPU, Loss, Steal float64
}

// Observe takes one report of each machine, in groups that can take each other's work.
// It forgets the machines that are in no group, and returns the machines that it gives no calls because they lose packets.
func (b *Balancer) Observe(groups [][]Usage) (lossy []string) {
	machines, tooLossy, usualSteal := map[string]*weight{}, lossLimit(groups), medianSteal(groups)
	for _, group := range groups {
		var mean, most, positive float64
		n := float64(len(group))
		for _, u := range group {
			mean, most = mean+u.CPU/n, max(most, u.CPU)
		}
		zones, roomy := b.zoneMeans(group)
		headroom := min(max(roomyCPU/mean, minHeadroom), maxHeadroom)
		for _, u := range group {
			w := b.weightOf(u.Machine)
			if math.Abs(headroom-w.headroom) > 2*weightStep || headroom == minHeadroom {
				w.headroom = headroom
			}
			others := (mean*n - u.CPU) / (n - 1)
			part := targetPart(u.Steal-usualSteal, others)
			next := w.exact + weightGain*(part*mean-u.CPU)
			if zone := zones[u.Zone]; roomy {
				next = w.exact + weightGain*(part*zone.cpu-u.CPU) + (1-zone.weight)*relaxGain
			}
			switch {
			case n > 1 && u.Loss > tooLossy && others*(1+callsShare/(n-1)) < maxOthersCPU:
				next, w.lossy = minWeight, true
			case n > 1 && u.CPU >= saturatedCPU && others < maxOthersCPU:
				next = min(next, w.exact-saturatedGain*(saturatedCPU-others)*(saturatedCPU-others))
			case most < lightLoadCPU && part == 1:
				next = w.exact + (1-w.exact)*relaxGain
			case next < 0:
				next = min(w.exact+negativeWeightGain*(part*max(mean, forwardAboveCPU)-u.CPU), 0)
			}
			w.exact, machines[u.Machine] = min(max(next, minWeight), maxWeight), w
			positive += max(w.exact, 0)
		}
		for _, u := range group {
			w := machines[u.Machine]
			if positive == 0 {
				w.exact = 1
			} else if w.exact > 0 {
				w.exact *= n / positive
			}
			if w.lossy = w.lossy && w.exact <= 0; w.lossy {
				lossy = append(lossy, u.Machine)
			}
			if math.Abs(w.exact-w.published) > weightStep*0.9 {
				w.published = math.Round(w.exact/weightStep) * weightStep
			}
		}
	}
	b.machines = machines
	return lossy
}

func (b *Balancer) weightOf(machine string) *weight {
	return cmp.Or(b.machines[machine], &weight{exact: 1, published: 1})
}

// A zoneMean is the mean of one zone's machines in a group.
type zoneMean struct{ machines, cpu, weight float64 }

// zoneMeans also reports whether the group has several zones, and each has room.
func (b *Balancer) zoneMeans(group []Usage) (zones map[string]zoneMean, roomy bool) {
	zones = map[string]zoneMean{}
	for _, u := range group {
		z := zones[u.Zone]
		z.machines++
		z.cpu += (u.CPU - z.cpu) / z.machines
		z.weight += (b.weightOf(u.Machine).exact - z.weight) / z.machines
		zones[u.Zone] = z
	}
	roomy = len(zones) > 1
	for _, z := range zones {
		roomy = roomy && z.cpu < roomyCPU
	}
	return zones, roomy
}

// headroom returns how many times its fair share of calls a machine may get, so that they stay in its zone.
func (b *Balancer) headroom(machine string) float64 {
	return cmp.Or(b.weightOf(machine).headroom, minHeadroom)
}

// SlowStart sets a machine's weight to 0, from which it rises as others' do. It is for a machine that is
// down, since that comes back with a backlog or with cold caches.
func (b *Balancer) SlowStart(machine string) {
	if b.machines != nil {
		b.machines[machine] = new(weight)
	}
}

// targetPart returns the part of the others' CPU use that a machine should have, given its steal beyond the usual.
// It goes back to 1 as the others run out of room, since a slow answer is better than none.
func targetPart(steal, others float64) float64 {
	if steal <= stealNoise || !(others < maxOthersCPU) { // A machine that is alone has NaN.
		return 1
	}
	room := min((maxOthersCPU-others)/(maxOthersCPU-roomyCPU), 1)
	return 1 / (1 + stealPenalty*room*(steal-stealNoise))
}

func medianSteal(groups [][]Usage) float64 {
	all := slices.SortedFunc(slices.Values(slices.Concat(groups...)), func(a, b Usage) int { return cmp.Compare(a.Steal, b.Steal) })
	if len(all) == 0 {
		return 0
	}
	return all[(len(all)-1)/2].Steal
}

// lossLimit returns the loss above which a machine stands out. A lossy machine's partners
// lose the packets that they exchange with it, so it must also be near the worst.
func lossLimit(groups [][]Usage) float64 {
	var losses []float64
	for _, u := range slices.Concat(groups...) {
		losses = append(losses, u.Loss)
	}
	if len(losses) == 0 {
		return 1
	}
	slices.Sort(losses)
	return max(minLossRate, 4*losses[(len(losses)-1)/2], 0.7*losses[len(losses)-1])
}

// Weight returns a machine's weight among the targets of calls, and the part of its
// own requests that it should pass on.
func (b *Balancer) Weight(machine string) (weight, shed float64) {
	if w := b.machines[machine]; w != nil {
		return max(w.published, 0), max(-w.published, 0)
	}
	return 1, 0
}

// Intake returns a machine's weight among those to which a proxy sends requests. That costs no hop, so it falls long before
// the machine passes any on. A proxy hears of a change a second late, so it follows only the root of a weight that is clearly low.
func (b *Balancer) Intake(machine string) float64 {
	weight, _ := b.Weight(machine)
	return min(max(math.Sqrt(weight/fullIntakeWeight), minIntake), 1)
}
