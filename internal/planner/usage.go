package planner

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/planner/layout"
	"github.com/placewell/placewell/internal/planner/profile"
)

// usageLasts is how long a machine's last report stands for its CPU use.
const usageLasts = 15 * time.Second

// usageOf returns the CPU of the present machines that match. Those that have not
// reported lately are taken to be like the rest; if none has, it returns false.
func (p *Planner) usageOf(matches func(*machine) bool) (profile.Usage, bool) {
	var reported profile.Usage
	var available float64
	for _, m := range p.present {
		if !matches(m) {
			continue
		}
		available += cores(m.info) * 1e6
		if m.usage > 0 && p.now.Sub(m.usageAt) < usageLasts {
			reported.Used += m.usage * 1e6
			reported.Available += cores(m.info) * 1e6
		}
	}
	if reported.Available == 0 {
		return reported, false
	}
	return profile.Usage{Used: reported.Used * available / reported.Available, Available: available}, true
}

func everyMachine(*machine) bool { return true }

// calibrate corrects the cost model by the CPU that the machines reported. It
// passes over periods in which CPU also went to starting modules, or perhaps to
// another version.
func (p *Planner) calibrate() {
	r := &p.routing
	total, ok := p.usageOf(everyMachine)
	if !ok || r.flows == nil || p.controls.Frozen || p.journey.cause != none || p.now.Sub(p.journey.endedAt) < time.Second {
		return
	}
	p.profile.CalibrateCall(total.Used)
	usage := make([]profile.Usage, len(r.serving))
	for k, kind := range r.serving {
		if usage[k], ok = p.usageOf(func(m *machine) bool { return routingClass(m) == kind.Class && m.Routed() == kind.Modules }); !ok {
			return
		}
	}
	p.profile.CalibrateModules(r.traffic, r.flows, usage)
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

// strained returns the modules that mostly serve from saturated machines. If that
// is true of most modules, none can be favoured, and it returns none.
func (p *Planner) strained() (modules layout.Set) {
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

// affordableShare returns the part of the fleet that may be out of service at
// once, which is larger when the rest has CPU to spare. Under a layout that is
// itself the cause of the load, the quickest way out is the safest.
func (p *Planner) affordableShare() float64 {
	const least, most, comfortable = 0.25, 0.5, 0.85
	total, ok := p.usageOf(everyMachine)
	if !ok || !p.informed || p.overload() > 0 {
		return most
	}
	return min(max(1-total.Used/total.Available/comfortable, least), most)
}
