package profile

import (
	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// meanSeconds is about how far back a Mean looks.
const meanSeconds = 12

// Mean is a mean over time, in which old values fade.
//
// Machines report at different instants. So while the load swings, their last
// reports differ by more than their work does, and only means can be compared.
type Mean struct{ Value, seconds float64 }

// Add takes in a value that held for that long.
func (m *Mean) Add(value, seconds float64) {
	m.seconds = min(m.seconds+seconds, max(meanSeconds, seconds))
	m.Value += (value - m.Value) * seconds / m.seconds
}

// Sum returns the total of the values that have not faded, each times its seconds.
func (m *Mean) Sum() float64 { return m.Value * m.seconds }

func (m *Mean) settled() bool { return m.seconds >= meanSeconds }

// expectation is the work that went to one kind, in each second. Its parts are
// kept apart from their prices, so that a corrected price holds for the past too.
type expectation struct {
	overhead      Mean   // in remote calls
	runs, sampled []Mean // by module; sampled is in microseconds
}

func (e *expectation) cpu(costs *calibration) float64 {
	cpu := e.overhead.Value * costs.call
	for m, runs := range e.runs {
		cpu += max(0, e.sampled[m].Value+runs.Value*costs.extra[m])
	}
	return cpu
}

// Disturb says that the last period's CPU cannot be compared with that before it.
func (p *Profile) Disturb() { p.costs.work, p.costs.overhead, p.costs.expected = Mean{}, Mean{}, nil }

// expect adds the last period to each kind's expectation.
func (p *Profile) expect(traffic *layout.Traffic, flows *layout.Flows, kinds int) {
	c, seconds := &p.costs, p.last.seconds
	if len(c.expected) != kinds {
		c.expected = make([]expectation, kinds)
		for k := range c.expected {
			c.expected[k] = expectation{runs: make([]Mean, len(c.extra)), sampled: make([]Mean, len(c.extra))}
		}
	}
	runs, sampled := make([]float64, len(c.extra)), make([]float64, len(c.extra))
	for k := range c.expected {
		var overhead float64
		clear(sampled)
		clear(runs)
		for r, rate := range p.last.rates {
			overhead += rate * flows.Load[r*kinds+k]
		}
		for i, node := range traffic.Nodes {
			perSecond := p.last.rates[node.Route] * flows.Runs[i*kinds+k]
			runs[node.Module] += perSecond
			sampled[node.Module] += perSecond * p.sample(node.Route, node.Method).mean()
			overhead -= perSecond * node.CPU / traffic.Call
		}
		e := &c.expected[k]
		e.overhead.Add(overhead, seconds)
		for m := range runs {
			e.runs[m].Add(runs[m], seconds)
			e.sampled[m].Add(sampled[m], seconds)
		}
	}
}

// Expected returns the microseconds a second that the flows have lately asked of a kind,
// or 0 until that can be compared with a Mean of its CPU.
func (p *Profile) Expected(kind int) float64 {
	if c := &p.costs; within(c.expected, kind) && c.expected[kind].overhead.settled() {
		return c.expected[kind].cpu(c)
	}
	return 0
}

// CalibrateModules compares what each kind has lately used with what the given flows
// should have cost it. The error is laid on the modules that ran there, so that
// weights, counts and shapes all take it into account.
func (p *Profile) CalibrateModules(traffic *layout.Traffic, flows *layout.Flows, usage []Usage, fleet Usage) {
	c, failing := &p.costs, p.Failing() > 0
	if failing {
		// Only the present counts, and it says nothing of what follows.
		p.Disturb()
		defer p.Disturb()
	}
	p.expect(traffic, flows, len(usage))
	if p.quiet(fleet) || !p.last.steady && !c.work.settled() {
		return
	}
	used, predicted := make([]float64, len(usage)), make([]float64, len(usage))
	for k, kind := range usage {
		used[k], predicted[k] = kind.Speed*p.Busy(kind), c.expected[k].cpu(c)
	}
	for m := range c.extra {
		c.extra[m] *= 0.99
	}
	// An error that all kinds share is CalibrateCall's to correct. What it has left
	// by the time the means have settled is the modules'.
	scale := floats.Sum(predicted) / floats.Sum(used)
	if c.work.settled() || floats.Sum(used) <= 0 {
		scale = 1
	}
	for k, kind := range usage {
		miss := used[k]*scale - predicted[k]
		if failing {
			// Work was shed, so all that is known is that a saturated kind had too much.
			if miss = 0; kind.Used-c.idle*kind.Available > Saturated*kind.Available {
				miss = max(0, unmetDemand*kind.Speed*kind.Available-predicted[k])
			}
		}
		// One period is believed only so far, since a pause or a stray report skews it.
		c.blame(c.expected[k].runs, min(max(miss, -predicted[k]/4), predicted[k]/4))
	}
}

// blame lays a part of one kind's error on its modules, by how often each ran.
func (c *calibration) blame(runs []Mean, miss float64) {
	var norm float64
	for _, each := range runs {
		norm += each.Value * each.Value
	}
	for m := 0; norm > 0 && m < len(runs); m++ {
		c.extra[m] = min(max(c.extra[m]+learningRate*miss*runs[m].Value/norm, -c.call/2), 4*c.call)
	}
}
