package planner

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// usageLasts is how long a machine's last report stands for its CPU use.
const usageLasts = 15 * time.Second

func (p *Planner) noteUsage(now clock.Time, m *machine, report control.Report) {
	joining := p.within(expectedFor, p.arrivedAt) && m.Routed() != m.Want // Its CPU goes to opening modules.
	calm := now.Add(-report.Elapsed) > p.disturbedAt && !joining
	if !calm || !m.usageIsSteady {
		m.lately = profile.Mean{}
	}
	m.usage, m.usageAt, m.usageIsSteady = report.CPU.Seconds()/report.Elapsed.Seconds(), now, calm
	m.lately.Add(m.usage, report.Elapsed.Seconds())
	if m.usageIsSteady && p.saturated(m) {
		p.saturatedAt = now
	}
}

// usageOf returns the CPU of the working machines that match. Those that have not
// reported lately are taken to be like the rest; if none has, it returns false.
func (p *Planner) usageOf(matches func(*machine) bool) (profile.Usage, bool) {
	var reported profile.Usage
	var available float64
	for _, m := range p.working {
		if !matches(m) {
			continue
		}
		available += cores(m.info) * 1e6
		if p.reporting(m) {
			reported.Used += m.usage * 1e6
			reported.Lately += m.lately.Value * 1e6
			reported.Available += cores(m.info) * 1e6
			reported.Speed += cores(m.info) * 1e6 * m.expected
		}
	}
	if reported.Available == 0 {
		return reported, false
	}
	scale := available / reported.Available
	return profile.Usage{
		Used: reported.Used * scale, Lately: reported.Lately * scale, Available: available, Speed: reported.Speed / reported.Available,
	}, true
}

// usageOfKind is usageOf for the machines of one kind. Keys load their owners unevenly,
// and callers cannot go elsewhere, so owners count as busier by as much as they are more
// uneven than other machines. The bound is for one hot key, which more owners do not help.
func (p *Planner) usageOfKind(kind layout.Kind, matches func(*machine) bool) (profile.Usage, bool) {
	const mostSkew = 1.5
	usage, ok := p.usageOf(matches)
	if ok && !kind.Modules.And(p.keyed).Empty() {
		usual := p.unevenness(func(m *machine) bool { return m.Routed().And(p.keyed).Empty() })
		skew := min(max(p.unevenness(matches)/usual, 1), mostSkew)
		usage.Used, usage.Lately = skew*usage.Used, skew*usage.Lately
	}
	return usage, ok
}

// unevenness compares the busiest of the machines that match, but for a twentieth of
// them, with their mean. It is at least 1.
func (p *Planner) unevenness(matches func(*machine) bool) float64 {
	var busy []float64
	for _, m := range p.present {
		if matches(m) && p.reporting(m) {
			busy = append(busy, m.lately.Value/cores(m.info))
		}
	}
	if floats.Sum(busy) == 0 {
		return 1
	}
	slices.Sort(busy)
	return max(busy[(len(busy)-1)*19/20]*float64(len(busy))/floats.Sum(busy), 1)
}

func (p *Planner) reporting(m *machine) bool { return m.usage > 0 && p.now.Sub(m.usageAt) < usageLasts }

func everyMachine(*machine) bool { return true }

// usageIsSteady reports whether the CPU that machines report went to this layout's requests.
func (p *Planner) usageIsSteady() bool {
	const most = 0.9
	calm := 0
	for _, m := range p.present {
		if m.usageIsSteady && m.usageAt > p.disturbedAt || p.now.Sub(m.usageAt) >= usageLasts {
			calm++
		}
	}
	return float64(calm) >= most*float64(len(p.present))
}

// calibrate corrects the cost model by the CPU that the machines reported.
func (p *Planner) calibrate() {
	r := &p.routing
	total, ok := p.usageOf(everyMachine)
	if !ok || r.flows == nil || !p.usageIsSteady() {
		p.profile.Disturb()
		return
	}
	p.profile.CalibrateCall(total)
	usage := make([]profile.Usage, len(r.serving))
	for k, kind := range r.serving {
		if usage[k], ok = p.usageOfKind(kind, func(m *machine) bool {
			return routingClass(m) == kind.Class && m.Routed() == kind.Modules
		}); !ok {
			p.profile.Disturb()
			return
		}
	}
	// Until speeds are known, what a kind uses says more of its machines than of its modules.
	if p.informed || p.profile.Failing() > 0 {
		p.profile.CalibrateModules(r.traffic, r.flows, usage, total)
	}
	p.measureSpeeds(usage, total)
}

func (p *Planner) saturated(m *machine) bool {
	return m.usage > profile.Saturated*cores(m.info) && p.now.Sub(m.usageAt) < usageLasts
}

// overload returns the part of requests that are failing, if some machine is saturated.
func (p *Planner) overload() float64 {
	if !slices.ContainsFunc(p.all, p.saturated) {
		return 0
	}
	return p.profile.Failing()
}

// saturatedModules returns the modules that mostly serve from saturated machines. If that
// is true of most modules, none can be favoured, and it returns none.
func (p *Planner) saturatedModules() (modules layout.Set) {
	balance := make([]int, len(p.rules.Modules))
	for _, m := range p.present {
		vote := -1
		if p.saturated(m) {
			vote = 1
		}
		for module := range m.Routed().All() {
			balance[module] += vote
		}
	}
	for module, votes := range balance {
		if votes > 0 {
			modules.Add(module)
		}
	}
	if 2*modules.Len() > len(balance) {
		return layout.Set{}
	}
	return modules
}

// canStagger reports whether the layout is carrying its traffic, so that a move can take
// its time. Otherwise the layout is itself the trouble, and the quickest way out is
// the safest.
func (p *Planner) canStagger() bool { return p.informed && p.overload() == 0 }

// affordableShare returns the part of the machines that may change at once: a third
// of an idle fleet's, falling to a tenth of one that is half busy.
func (p *Planner) affordableShare() float64 {
	const least = 0.1
	total, ok := p.usageOf(everyMachine)
	if !ok || !p.canStagger() {
		return hurriedShare
	}
	return min(max(least+0.8*(0.5-total.Used/total.Available), least), briskShare)
}

// busiest returns how the CPU that the busiest kind has lately used compares with the mean.
func (p *Planner) busiest(l layout.Layout) (ratio float64) {
	total, _ := p.usageOf(everyMachine)
	for _, kind := range l {
		if usage, ok := p.usageOfKind(kind, func(m *machine) bool { return m.Class == kind.Class && m.Want == kind.Modules }); ok {
			ratio = max(ratio, usage.Lately/usage.Available*total.Available/total.Lately)
		}
	}
	return ratio
}

// spareShare returns the part of a large fleet that can do without work while it changes,
// or 0 if that is too little for a move to end soon.
func (p *Planner) spareShare() float64 {
	const mostUse, least = 0.7, 0.15
	total, ok := p.usageOf(everyMachine)
	if !ok || len(p.members) <= smallFleet || p.profile.Failing() > 0 {
		return 0
	}
	// The last reports count too, since the load may have only just come.
	share := 1 - max(total.Used, total.Lately)/total.Available*p.busiest(p.wanted())/mostUse
	if share < least {
		return 0
	}
	return min(share, briskShare)
}
