package search

import (
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// exactSteps bounds an exact packing to some tens of milliseconds.
const exactSteps = 3_000_000

// packer fills one machine at a time, and backs up when the memory left empty is
// more than the fleet can spare. It finds packings that leave almost nothing free.
type packer struct {
	rules *layout.Rules
	order []int // largest first
	free  []int // by class: the machines not yet filled
	bins  layout.Layout
	steps int
}

// packExactly returns a kind for each machine used, or false if it found no packing.
func packExactly(rules *layout.Rules) (layout.Layout, bool) {
	all := rules.Everything()
	p := &packer{rules: rules, order: rules.LargestFirst(all)}
	for _, class := range rules.Classes {
		p.free = append(p.free, class.Machines)
	}
	ok := p.open(all, rules.Capacity()-rules.Memory(all))
	return p.bins, ok
}

// open starts a machine with the largest of the modules that are left.
func (p *packer) open(left layout.Set, spare int64) bool {
	if left.Empty() {
		return true
	}
	first := 0
	for !left.Has(p.order[first]) {
		first++
	}
	one := layout.SetOf(p.order[first])
	for c, class := range p.rules.Classes {
		if p.free[c] == 0 || !p.rules.Fits(c, one) {
			continue
		}
		p.free[c]--
		if p.complete(layout.Kind{Class: c, Count: 1, Modules: one}, first+1, class.Memory-p.rules.Memory(one), left.Minus(one), spare) {
			return true
		}
		p.free[c]++
	}
	return false
}

// complete tries each way to fill a machine's room with modules from order[from:].
func (p *packer) complete(bin layout.Kind, from int, room int64, left layout.Set, spare int64) bool {
	for i := from; i < len(p.order) && p.steps < exactSteps; i++ {
		p.steps++
		m := p.order[i]
		if size := p.rules.Modules[m].Memory; size <= room && left.Has(m) {
			one, more := layout.SetOf(m), bin
			more.Modules = bin.Modules.Or(one)
			p.steps += more.Modules.Len()
			if p.rules.Fits(bin.Class, more.Modules) && p.complete(more, i+1, room-size, left.Minus(one), spare) {
				return true
			}
		}
	}
	if room > spare || p.steps >= exactSteps || !p.open(left, spare-room) {
		return false
	}
	p.bins = append(p.bins, bin)
	return true
}
