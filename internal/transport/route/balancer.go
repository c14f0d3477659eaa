package route

import "math"

const (
	// gain is the change in weight for each whole machine of CPU above its shape's mean, in each
	// report. Calls from others are a third to a half of a machine's work, so a quarter of an error goes at a time.
	gain = 0.5
	// A weight lies between leastWeight and mostWeight. Below 0 the machine gets no
	// calls, and its gateway passes that part of its own requests on.
	leastWeight, mostWeight = -0.9, 4
	// A shape whose machines all use less than relaxed of their CPU has no queue to even out.
	relaxed = 0.35
	// Passing a request on costs the fleet a hop, so only a machine above strained does.
	strained = 0.6
	// Weights are published in steps of weightStep, once they are a whole step off.
	weightStep = 1.0 / 16
)

// Balancer gives each machine a weight, so that the machines of a shape are equally
// busy however they differ in speed, in neighbours and in hot keys. It is an integral
// controller on the CPU that they report. It runs in the manager, for all versions
// together. The zero value gives every machine a weight of 1.
type Balancer struct{ machines map[string]*weight }

type weight struct{ exact, published float64 }

// Usage is the part of its cores that a machine last reported in use.
type Usage struct {
	Machine string
	CPU     float64
}

// Observe takes one report of each machine, in groups that can take each other's work.
// It forgets the machines that are in no group.
func (b *Balancer) Observe(groups [][]Usage) {
	machines := map[string]*weight{}
	for _, group := range groups {
		var mean, most, positive float64
		for _, u := range group {
			mean, most = mean+u.CPU/float64(len(group)), max(most, u.CPU)
		}
		for _, u := range group {
			w := b.machines[u.Machine]
			if w == nil {
				w = &weight{1, 1}
			}
			next := w.exact + gain*(mean-u.CPU)
			switch {
			case most < relaxed:
				next = w.exact + (1-w.exact)/8
			case next < 0:
				next = min(w.exact+gain*(max(mean, strained)-u.CPU), 0)
			}
			w.exact, machines[u.Machine] = min(max(next, leastWeight), mostWeight), w
			positive += max(w.exact, 0)
		}
		for _, u := range group {
			w := machines[u.Machine]
			if positive == 0 {
				w.exact = 1
			} else if w.exact > 0 {
				w.exact *= float64(len(group)) / positive
			}
			if math.Abs(w.exact-w.published) > weightStep*0.9 {
				w.published = math.Round(w.exact/weightStep) * weightStep
			}
		}
	}
	b.machines = machines
}

// Weight returns a machine's weight among the targets of calls, and the part of its
// own requests that it should pass on.
func (b *Balancer) Weight(machine string) (weight, shed float64) {
	if w := b.machines[machine]; w != nil {
		return max(w.published, 0), max(-w.published, 0)
	}
	return 1, 0
}
