package profile

import (
	"math"

	"github.com/placewell/placewell/internal/planner/layout"
)

const (
	// learningRate is the part of an error that one period corrects.
	learningRate = 0.3
	// Bounds on a remote call's CPU, in microseconds.
	leastCall, mostCall = 10, 500
)

// calibration holds what makes predicted CPU agree with measured CPU.
type calibration struct {
	call float64
	// periods counts those that call was measured in, and rate is the last one's
	// requests a second.
	periods, rate float64
	// extra is, by module, the CPU of a run that its samples miss, such as garbage
	// collection and the store's client.
	extra []float64
}

func newCalibration(modules int) calibration {
	return calibration{call: layout.DefaultCall, extra: make([]float64, modules)}
}

// Calibrate corrects CPU costs by one period's evidence: traffic took the given
// flows at rates requests a second, and each kind's machines together used
// measured microseconds a second, or wanted more if the kind is full. The fleet's total sets the cost of a remote
// call. What is left of each kind's error is laid on the modules that ran there,
// so that weights, counts and shapes all take it into account.
func (p *Profile) Calibrate(traffic *layout.Traffic, flows *layout.Flows, rates, measured []float64, full []bool) {
	// Requests and CPU are not counted over quite the same time, which shows when
	// the load is changing.
	const steady = 0.15
	before := p.costs.rate
	if p.costs.rate = sum(rates); math.Abs(p.costs.rate-before) >= steady*before {
		return
	}
	kinds := len(measured)
	runs := make([]float64, len(p.costs.extra)*kinds)
	work, overhead := make([]float64, kinds), make([]float64, kinds)
	for k := range measured {
		for r, rate := range rates {
			overhead[k] += rate * flows.Load[r*kinds+k]
		}
		for i, node := range traffic.Nodes {
			perSecond := rates[node.Route] * flows.Runs[i*kinds+k]
			runs[node.Module*kinds+k] += perSecond
			overhead[k] -= perSecond * node.CPU / traffic.Call
			work[k] += perSecond * p.node(node.Route, node.Method).CPU
		}
		if full[k] {
			measured[k] = max(measured[k], work[k]+p.costs.call*overhead[k])
		}
	}
	if sum(overhead) <= 0 {
		return
	}
	call := (sum(measured) - sum(work)) / sum(overhead)
	p.costs.periods++
	p.costs.call += max(learningRate, 1/p.costs.periods) * (min(max(call, leastCall), mostCall) - p.costs.call)

	for m := range p.costs.extra {
		p.costs.extra[m] *= 0.99
	}
	for k := range measured {
		var norm float64
		for m := range p.costs.extra {
			norm += runs[m*kinds+k] * runs[m*kinds+k]
		}
		// One period is believed only so far, since a pause or a stray report skews it.
		predicted := work[k] + call*overhead[k]
		miss := min(max(measured[k]-predicted, -predicted/4), predicted/4)
		for m := 0; norm > 0 && m < len(p.costs.extra); m++ {
			extra := p.costs.extra[m] + learningRate*miss*runs[m*kinds+k]/norm
			p.costs.extra[m] = min(max(extra, -p.costs.call/2), 4*p.costs.call)
		}
	}
}
