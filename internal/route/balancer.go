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
	// A weight lies between minWeight and maxWeight. Below 0 the machine gets no
	// calls, and its gateway passes that part of its own requests on.
	minWeight, maxWeight = -0.9, 4
	// A shape whose machines all use less than lightLoadCPU of their CPU has no queue to even out.
	lightLoadCPU = 0.35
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
)

// Balancer gives each machine a weight, so that the machines of a shape are equally
// busy however they differ in speed, in neighbours and in hot keys. It is an integral
// controller on the CPU that they report. It runs in the manager, for all versions
// together. The zero value gives every machine a weight of 1.
type Balancer struct{ machines map[string]*weight }

type weight struct {
	exact, published float64
	// lossy is set from when the machine loses packets until it gets calls again.
	lossy bool
}

// Usage is what a machine last reported: the part of its cores in use, and of its packets lost.
type Usage struct {
	Machine   string
	CPU, Loss float64
}

// Observe takes one report of each machine, in groups that can take each other's work.
// It forgets the machines that are in no group, and returns the machines that it gives no calls because they lose packets.
func (b *Balancer) Observe(groups [][]Usage) (lossy []string) {
	machines, tooLossy := map[string]*weight{}, lossLimit(groups)
	for _, group := range groups {
		var mean, most, positive float64
		n := float64(len(group))
		for _, u := range group {
			mean, most = mean+u.CPU/n, max(most, u.CPU)
		}
		for _, u := range group {
			w := cmp.Or(b.machines[u.Machine], &weight{exact: 1, published: 1})
			next, others := w.exact+weightGain*(mean-u.CPU), (mean*n-u.CPU)/(n-1)
			switch {
			case n > 1 && u.Loss > tooLossy && others*(1+callsShare/(n-1)) < maxOthersCPU:
				next, w.lossy = minWeight, true
			case n > 1 && u.CPU >= saturatedCPU && others < maxOthersCPU:
				next = min(next, w.exact-saturatedGain*(saturatedCPU-others)*(saturatedCPU-others))
			case most < lightLoadCPU:
				next = w.exact + (1-w.exact)/8
			case next < 0:
				next = min(w.exact+negativeWeightGain*(max(mean, forwardAboveCPU)-u.CPU), 0)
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

// SlowStart sets a machine's weight to 0, from which it rises as others' do. It is for a machine that is
// down, since that comes back with a backlog or with cold caches.
func (b *Balancer) SlowStart(machine string) {
	if b.machines != nil {
		b.machines[machine] = new(weight)
	}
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
