package planner

import (
	"fmt"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Rehearse returns the plan with which a new planner would begin, or why the version could not be
// placed. It starts no module, so it takes each to hold what it does in the version that the planner
// inherits from, and a new one to hold nothing. The planner is of no further use.
func (p *Planner) Rehearse(now clock.Time, machines []Machine, controls Controls) (control.Plan, error) {
	if plan, _ := p.Step(now, machines, controls); p.problem != nil {
		return plan, p.problem
	}
	for module := range p.unsized.All() {
		p.measure(module, p.hints[module])
	}
	plan, _ := p.Step(now, machines, controls)
	if p.problem != nil {
		return plan, fmt.Errorf("by the sizes that the modules have in the serving version, %w", p.problem)
	}
	return plan, nil
}
