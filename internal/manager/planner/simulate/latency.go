package simulate

import (
	"slices"

	"github.com/placewell/placewell/internal/trial/workload"
)

// sample returns the microseconds that one request of the first route takes. Each
// arrival at a machine waits as in an M/M/1 queue at that machine's load.
func (f *fabric) sample() float64 {
	at := f.random.IntN(len(f.up))
	elapsed := f.Costs.Gateway + f.wait(f.up[at])
	shape := f.draw(f.entryTargets(f.homes[at], 0))
	if shape < 0 {
		return 0
	}
	m := f.up[at]
	if shape != f.homes[at] {
		m = f.member(shape)
		elapsed += roundTrip + f.wait(m)
	}
	return elapsed + f.run(f.Workload.Routes[0].Method, shape, m)
}

func (f *fabric) run(method *workload.Method, shape int, m *Machine) float64 {
	elapsed := f.work(method)
	for _, call := range method.Calls {
		var sum, longest float64
		for range call.Times {
			if f.random.IntN(100) < call.Percent {
				took := f.call(call.Method, shape, m)
				sum, longest = sum+took, max(longest, took)
			}
		}
		if call.Parallel {
			sum = longest
		}
		elapsed += sum
	}
	return elapsed
}

func (f *fabric) call(method *workload.Method, shape int, from *Machine) float64 {
	module := f.moduleOf[method.Index]
	if f.random.Float64() < f.localPart(shape, module) {
		return f.run(method, shape, from)
	}
	if shape = f.draw(f.targets(module, f.calls[[2]int{0, method.Index}])); shape < 0 {
		return 0
	}
	to := f.member(shape)
	return roundTrip + 2*f.halfCall(method) + f.wait(to) + f.run(method, shape, to) + f.wait(from)
}

func (f *fabric) member(shape int) *Machine {
	return f.members[shape][f.random.IntN(len(f.members[shape]))]
}

func (f *fabric) wait(m *Machine) float64 {
	const service, saturated = 150, 0.98
	load := min(m.busy/m.Cores, saturated)
	return f.random.ExpFloat64()*service*load/(1-load) + m.backlog*1e6
}

// draw picks an index by its part, or returns -1 if all are zero.
func (f *fabric) draw(parts []float64) int {
	left := f.random.Float64()
	for i, part := range parts {
		if left -= part; left < 0 {
			return i
		}
	}
	return -1
}

// P99 returns the 99th percentile of Latencies, and empties it.
func (c *Cluster) P99() float64 {
	latencies := c.Latencies
	if c.Latencies = nil; len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}
