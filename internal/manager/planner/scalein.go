package planner

import (
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// A drain may leave the rest of a kind's machines at most drainedCPU busy. The move takes some of them out of service too.
const drainedCPU = 0.6

// refillDrained returns a layout in which machines of other kinds take the places of draining ones, if too few would be left for their work.
// An autoscaler stops its oldest machines, which may be all of one kind, and a search for a better layout would come too late.
func (p *Planner) refillDrained(current layout.Layout) (_ layout.Layout, changed bool) {
	if !p.informed || len(p.rules.Classes) != 1 || p.migration.cause == regroup || p.evacuating() {
		return current, false
	}
	l, work, drained := slices.Clone(current.Alike()), map[layout.Set]float64{}, map[layout.Set]bool{}
	for _, m := range p.present {
		if p.reporting(m) {
			work[m.Routed()] += m.lately.Value / cores(m.info)
		}
		if m.Draining && m.Routed() == m.former && !m.former.Empty() && p.rules.Fits(0, m.former) {
			if drained[m.former] = true; !slices.ContainsFunc(l, func(k layout.Kind) bool { return k.Modules == m.former }) {
				l = append(l, layout.Kind{Modules: m.former})
			}
		}
	}
	// A kind that is left with no machine is replaced only if it had much to do.
	busy := func(k, more int) float64 { return work[l[k].Modules] / max(float64(l[k].Count+more), 0.5) }
	for range p.members {
		to, from := -1, -1
		for k, kind := range l {
			if drained[kind.Modules] && busy(k, 0) > drainedCPU && (to < 0 || busy(k, 0) > busy(to, 0)) {
				to = k
			}
			if kind.Count > 1 && (from < 0 || busy(k, -1) < busy(from, -1)) {
				from = k
			}
		}
		if to < 0 || from < 0 || busy(from, -1) >= min(busy(to, 0), survivableCPU) {
			break
		}
		l[to].Count, l[from].Count, changed = l[to].Count+1, l[from].Count-1, true
	}
	if !changed {
		return current, false
	}
	return slices.DeleteFunc(l, func(k layout.Kind) bool { return k.Count == 0 }), true
}
