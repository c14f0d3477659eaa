package planner

import "github.com/placewell/placewell/internal/manager/planner/layout"

// stranded returns the modules that only absent machines serve. Their replicas there stay in the
// routes, with no share, until another serves: a machine that has lost only the managers answers
// until its lease ends, and one that does not answer is named in the refusal.
func (p *Planner) stranded() (modules layout.Set) {
	if !p.live || len(p.present) == 0 {
		return modules
	}
	var served layout.Set
	for _, m := range p.all {
		if m.here {
			served = served.Or(m.Routed())
		} else {
			modules = modules.Or(m.Serving)
		}
	}
	return modules.Minus(served)
}

// lastOf returns the stranded modules that m has, if it is absent.
func (m *machine) lastOf(stranded layout.Set) layout.Set {
	if m.here {
		return layout.Set{}
	}
	return m.Serving.And(stranded)
}
