package profile

import "github.com/placewell/placewell/internal/manager/planner/layout"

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
	// What the periods since the last disturbance asked of the fleet, and of each kind.
	work, overhead Mean
	expected       []expectation
}

func newCalibration(modules int) calibration {
	return calibration{call: layout.DefaultCall, extra: make([]float64, modules)}
}

// Usage is the microseconds a second that some machines used in their last reports,
// used as a Mean, and had. Speed is the work that they are expected to do in each.
type Usage struct{ Used, Lately, Available, Speed float64 }

// Busy returns the part of Lately that went to requests.
func (p *Profile) Busy(u Usage) float64 { return max(u.Lately-p.costs.idle*u.Available, u.Lately/2) }

// quiet reports whether the last period's requests were too few to account for
// more than a trace of the fleet's CPU.
func (p *Profile) quiet(fleet Usage) bool {
	const trace = 0.002
	return p.last.work+p.last.overhead*layout.DefaultCall < trace*fleet.Available
}

// CalibrateCall corrects the cost of a remote call, given what the fleet used in
// the last period. It goes by the calls that were counted, so it holds under any
// layout and under overload. Each period counts by its number of calls, since the
// fewer they are, the more of the CPU went to other things.
func (p *Profile) CalibrateCall(fleet Usage) {
	c := &p.costs
	c.work.Add(p.last.work, p.last.seconds)
	c.overhead.Add(p.last.overhead, p.last.seconds)
	if p.quiet(fleet) {
		if idle := min(fleet.Used/fleet.Available, mostIdle); c.idle == 0 && !p.Informed() || idle < c.idle {
			c.idle = idle
		}
		return
	}
	// Requests and CPU are not counted over quite the same time, which shows when
	// the load is changing, until there are means to go by. Under overload some CPU
	// goes to requests that are shed. Either beats no estimate.
	used, work, overhead, weight := fleet.Used, p.last.work, p.last.overhead, p.last.overhead
	if c.work.settled() && p.Failing() == 0 {
		used, work, overhead = fleet.Lately, c.work.Value, c.overhead.Value
	} else if !p.last.steady || p.Failing() > 0 {
		if weight /= 20; c.evidence > 4*weight {
			return
		}
	}
	// A period with work and no message, as in one long request, says nothing of a message's cost.
	if weight <= 0 || overhead <= 0 {
		return
	}
	call := min(max((used-c.idle*fleet.Available-work)/overhead, leastCall), mostCall)
	c.evidence = c.evidence*(1-learningRate) + weight
	c.call += weight / c.evidence * (call - c.call)
}
