package planner

import (
	"fmt"

	"github.com/placewell/placewell/internal/cluster/notice"
)

// notableGrowth is the bytes by which a module must have grown for the operator to be told.
const notableGrowth = 64 << 20

// Conditions describes, as of the last Step, what the planner is doing about modules that misbehave.
func (p *Planner) Conditions() map[notice.Subject]string {
	conditions := map[notice.Subject]string{}
	inquiry := &p.isolation.inquiry
	for module, spec := range p.rules.Modules {
		if reason := inquiry.Reason(module); reason != "" {
			conditions[notice.Subject{Kind: "module_isolated", Module: spec.Name}] =
				fmt.Sprintf("it has a process of its own until version %d is replaced, since %s", p.version, reason)
		}
		if text := p.growthText(module); text != "" {
			conditions[notice.Subject{Kind: "module_grown", Module: spec.Name}] = text
		}
	}
	if tried := inquiry.OnTrial(); !tried.Empty() {
		conditions[notice.Subject{Kind: "crash_search"}] = "processes keep exiting and name no module, so each of these runs alone for now: " + p.list(tried)
	} else if inquiry.Baffled(p.now) {
		conditions[notice.Subject{Kind: "crash_search"}] = "processes kept exiting whichever module ran alone; `placewell logs` has their last words"
	}
	return conditions
}

// growthText says how much a module has grown, or is "" if that is little.
func (p *Planner) growthText(module int) string {
	seen, planned := p.growth.seen[module], p.growth.planned[module]
	if max(seen, planned) < notableGrowth {
		return ""
	}
	return fmt.Sprintf("it started with %d MiB, and its largest replica now holds about %d MiB; the plan has room for %d MiB",
		p.measured[module]>>20, (p.measured[module]+seen)>>20, (p.measured[module]+planned)>>20)
}
