package profile

import "github.com/placewell/placewell/internal/planner/layout"

const (
	// learningRate is the part of an error that one period corrects.
	learningRate = 0.3
	// Bounds on a remote call's CPU, in microseconds.
	leastCall, mostCall = 50, 2000
	// mostIdle bounds the part of its cores that a fleet is taken to use when idle.
	mostIdle = 0.05
	// Saturated is the part of its cores above which a machine is asked for more
	// than it reports, and unmetDemand how much more it is taken to be.
	Saturated, unmetDemand = 0.92, 1.25
)

// calibration holds what makes predicted CPU agree with measured CPU.
type calibration struct {
	// call is the CPU of a remote call, and evidence the calls a second, summed over
	// fading periods, from which it was measured.
	call, evidence float64
	// idle is the part of its cores that the fleet uses with no requests.
	idle float64
	// extra is, by module, the CPU of a run that its samples miss, such as garbage
	// collection and the store's client.
	extra []float64
}

func newCalibration(modules int) calibration {
	return calibration{call: layout.DefaultCall, extra: make([]float64, modules)}
}

// Quiet reports whether the last period's requests were too few to account for
// more than a trace of the fleet's CPU.
func (p *Profile) Quiet(fleet Usage) bool {
	const trace = 0.002
	return p.last.work+p.last.overhead*layout.DefaultCall < trace*fleet.Available
}

// CalibrateCall corrects the cost of a remote call, given what the fleet used in
// the last period. It goes by the calls that were counted, so it holds under any
// layout and under overload. Each period counts by its number of calls, since the
// fewer they are, the more of the CPU went to other things.
func (p *Profile) CalibrateCall(fleet Usage) {
	c := &p.costs
	if p.Quiet(fleet) {
		if idle := min(fleet.Used/fleet.Available, mostIdle); c.idle == 0 && !p.Informed() || idle < c.idle {
			c.idle = idle
		}
		return
	}
	// Requests and CPU are not counted over quite the same time, which shows when
	// the load is changing. Under overload some CPU goes to requests that are shed.
	// Either beats no estimate.
	weight := p.last.overhead
	if !p.last.steady || p.Failing() > 0 {
		if weight /= 20; c.evidence > 4*weight {
			return
		}
	}
	call := min(max((fleet.Used-c.idle*fleet.Available-p.last.work)/p.last.overhead, leastCall), mostCall)
	c.evidence = c.evidence*(1-learningRate) + weight
	c.call += weight / c.evidence * (call - c.call)
}

// Usage is the microseconds a second that the machines of one kind used, and had.
type Usage struct{ Used, Available float64 }

// CalibrateModules compares what each kind used in the last period with what the
// given flows should have cost it. The error is laid on the modules that ran
// there, so that weights, counts and shapes all take it into account.
func (p *Profile) CalibrateModules(traffic *layout.Traffic, flows *layout.Flows, usage []Usage) {
	if !p.last.steady {
		return
	}
	kinds := len(usage)
	runs, predicted := make([]float64, len(p.costs.extra)*kinds), make([]float64, kinds)
	var used float64
	for k := range usage {
		usage[k].Used = max(usage[k].Used-p.costs.idle*usage[k].Available, usage[k].Used/2)
		used += usage[k].Used
		for r, rate := range p.last.rates {
			predicted[k] += rate * flows.Load[r*kinds+k] * p.costs.call
		}
		for i, node := range traffic.Nodes {
			perSecond := p.last.rates[node.Route] * flows.Runs[i*kinds+k]
			runs[node.Module*kinds+k] += perSecond
			predicted[k] += perSecond * (p.node(node.Route, node.Method).CPU - node.CPU/traffic.Call*p.costs.call)
		}
	}
	for m := range p.costs.extra {
		p.costs.extra[m] *= 0.99
	}
	for k, kind := range usage {
		// An error that all kinds share is CalibrateCall's to correct.
		miss := kind.Used*sum(predicted)/used - predicted[k]
		if p.Failing() > 0 {
			// Work was shed, so all that is known is that a saturated kind had too much.
			if miss = 0; kind.Used > Saturated*kind.Available {
				miss = max(0, unmetDemand*kind.Available-predicted[k])
			}
		}
		// One period is believed only so far, since a pause or a stray report skews it.
		miss = min(max(miss, -predicted[k]/4), predicted[k]/4)
		var norm float64
		for m := range p.costs.extra {
			norm += runs[m*kinds+k] * runs[m*kinds+k]
		}
		for m := 0; norm > 0 && m < len(p.costs.extra); m++ {
			extra := p.costs.extra[m] + learningRate*miss*runs[m*kinds+k]/norm
			p.costs.extra[m] = min(max(extra, -p.costs.call/2), 4*p.costs.call)
		}
	}
}
