package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// Explanation says why a module is where it is.
type Explanation struct {
	Module    string        `json:"module"`
	Memory    int64         `json:"memory"`
	StartTime time.Duration `json:"start_time"`
	Machines  []string      `json:"machines"`
	// Reasons are sentences for an operator.
	Reasons []string `json:"reasons"`
	Pending string   `json:"pending,omitempty"`
}

// Explain says why the named module is where it is.
func (p *Planner) Explain(name string) (Explanation, error) {
	module := p.moduleNamed(name)
	if module < 0 || module >= len(p.rules.Modules) {
		return Explanation{}, fmt.Errorf("version %d has no module %q", p.version, name)
	}
	spec := p.rules.Modules[module]
	e := Explanation{
		Module: name, Memory: spec.Memory, StartTime: time.Duration(spec.Start * float64(time.Second)),
		Pending: cmp.Or(p.pending(layout.SetOf(module)), p.offerText(layout.SetOf(module))),
	}
	for _, m := range p.present {
		if m.Running.Has(module) {
			e.Machines = append(e.Machines, m.Name)
		}
	}
	e.Reasons = append(p.constraintReasons(module), p.trafficReasons(module)...)
	if len(e.Machines) == 1 && spec.Limit > 1 && len(p.members) > 1 {
		e.Reasons = append(e.Reasons, "It has one replica, so losing that machine stops it until it has started elsewhere.")
	}
	if p.problem != nil {
		e.Reasons = append(e.Reasons, "The constraints cannot be met: "+p.problem.Error()+".")
	}
	return e, nil
}

func (p *Planner) moduleNamed(name string) int {
	return slices.IndexFunc(p.program.Modules, func(m control.Module) bool { return m.Name == name })
}

func (p *Planner) constraintReasons(module int) (reasons []string) {
	declared, spec := p.program.Modules[module], p.rules.Modules[module]
	if declared.Isolated {
		reasons = append(reasons, "It is isolated, so it has a process to itself and every call to it is remote.")
	}
	if why := p.isolation.inquiry.Reason(module); why != "" {
		reasons = append(reasons, "It was given a process of its own, since "+why+".")
	}
	if text := p.growthText(module); text != "" {
		reasons = append(reasons, "It has grown: "+text+".")
	}
	if declared.Keyed {
		reasons = append(reasons,
			"It is keyed: a call goes to its key's owner, and it has few owners because every caller connects to them all.")
	}
	if declared.MaxReplicas > 0 || declared.MaxShare > 0 && declared.MaxShare < 1 {
		reasons = append(reasons, fmt.Sprintf("It may run on at most %d machines.", spec.Limit))
	}
	if declared.Label != "" {
		reasons = append(reasons, fmt.Sprintf("It runs only on machines labelled %q.", declared.Label))
	}
	if !spec.Apart.Empty() {
		reasons = append(reasons, "An operator keeps it apart from "+p.list(spec.Apart)+".")
	}
	return reasons
}

// trafficReasons describes the module's busiest links to others.
func (p *Planner) trafficReasons(module int) (reasons []string) {
	const busiest = 6
	if !p.profile.Informed() {
		return []string{"Too little traffic has been seen yet, so it was placed by its size alone."}
	}
	for r, route := range p.program.Routes {
		if figures := p.profile.Route(r); route.Module == module && figures.PerSecond > 0 {
			reasons = append(reasons, fmt.Sprintf("It serves %s: %.0f requests/s, of which %.0f%% hop to another machine.",
				route.Pattern, figures.PerSecond, 100*figures.Hops))
		}
	}
	links := slices.DeleteFunc(p.profile.Links(), func(l profile.Link) bool {
		return l.Calls == 0 || l.From == l.To || l.From != module && l.To != module
	})
	slices.SortStableFunc(links, func(a, b profile.Link) int { return cmp.Compare(b.Calls, a.Calls) })
	for _, link := range links[:min(len(links), busiest)] {
		text := fmt.Sprintf("%s calls %s %.0f times a second",
			p.program.Modules[link.From].Name, p.program.Modules[link.To].Name, link.Calls)
		if remote := link.Remote / link.Calls; remote < 0.05 {
			text += ", so they share a process."
		} else {
			text += fmt.Sprintf(", %.0f%% of them remotely: %s.", 100*remote, p.whyRemote(link))
		}
		reasons = append(reasons, text)
	}
	if len(reasons) == 0 {
		return []string{"No request has used it lately, so it was placed where there was room."}
	}
	return reasons
}

func (p *Planner) whyRemote(link profile.Link) string {
	from, to := p.rules.Modules[link.From], p.rules.Modules[link.To]
	switch {
	case from.Isolated || to.Isolated:
		return "one of them is isolated"
	case to.Keyed:
		return to.Name + " is keyed"
	case from.Apart.Has(link.To):
		return "an operator keeps them apart"
	case p.rules.Replicas(p.wanted())[link.To] >= to.Limit:
		return to.Name + " is at its replica limit"
	}
	for _, m := range p.members {
		if need := p.rules.Memory(m.Want) + to.Memory; m.Want.Has(link.From) && !m.Want.Has(link.To) && need > m.Memory {
			return fmt.Sprintf("adding %s would take a process of %s to %.0f MiB, and it may hold %.0f",
				to.Name, from.Name, float64(need)/(1<<20), float64(m.Memory)/(1<<20))
		}
	}
	return "joining them would not yet save enough, or would leave some machines too busy"
}

// offerText describes a better layout that has been found but not yet bought, if
// it would move any of the modules.
func (p *Planner) offerText(modules layout.Set) string {
	o := p.review.offer
	if o.gain < minGain || o.touches.And(modules).Empty() {
		return ""
	}
	text := fmt.Sprintf("a layout is known that gains %.0f%% in calls and balance; ", 100*o.gain)
	switch {
	case p.controls.Frozen:
		return text + "placement is frozen"
	case p.controls.Rollout:
		return text + "it waits for the rollout to end"
	}
	return text + fmt.Sprintf("it is adopted once the saving has lasted long enough to pay for %.0f machine-seconds of moving", o.price)
}
