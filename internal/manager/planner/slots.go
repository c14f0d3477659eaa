package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// mainSlot names the process that holds all of a machine's modules but the isolated. Each
// of those has a slot that is named by ownSlot and the module.
const mainSlot, ownSlot = "main", "only-"

// slotSource is all that a machine's slots depend on, besides the list of shapes.
type slotSource struct {
	held, serving, doubled layout.Set
	// trusted holds the modules that are to start without a size, and without being measured.
	trusted layout.Set
	class   int
}

// processes splits a machine's modules by process, the main one first.
func (p *Planner) processes(modules layout.Set) (processes []layout.Set) {
	if shared := modules.Minus(p.isolated); !shared.Empty() {
		processes = append(processes, shared)
	}
	for module := range modules.And(p.isolated).All() {
		processes = append(processes, layout.SetOf(module))
	}
	return processes
}

// publish brings the plan up to date, and reports whether that changed it.
func (p *Planner) publish() (control.Plan, bool) {
	shapes, stranded := p.routing.shapes, p.stranded()
	next := control.Plan{Routes: p.steer(stranded), Slots: p.plan.Slots, Holders: p.knownHolders()}
	renumbered := !slices.Equal(shapes, p.routing.shapes)
	copied := false
	edit := func() {
		if !copied {
			next.Slots, copied = make(map[string][]control.Slot, len(p.all)), true
			maps.Copy(next.Slots, p.plan.Slots)
		}
	}
	for _, m := range p.all {
		source := slotSource{
			held: m.Held.Minus(m.withheld), serving: cmp.Or(m.lastOf(stranded), m.Serving), doubled: m.doubled.And(m.Held), class: routingClass(m),
		}
		if p.trusting {
			source.trusted = m.Held.And(p.unsized)
		}
		if renumbered || source != m.published {
			edit()
			if m.published = source; source.held.Empty() {
				delete(next.Slots, m.Name)
			} else {
				next.Slots[m.Name] = p.slots(source)
			}
		}
	}
	for name := range p.plan.Slots {
		if p.byName[name] == nil {
			edit()
			delete(next.Slots, name)
		}
	}
	changed := copied || next.Routes != p.plan.Routes || !maps.Equal(next.Holders, p.plan.Holders)
	p.plan = next
	return next, changed
}

func (p *Planner) slots(source slotSource) (slots []control.Slot) {
	add := func(name string, modules, routed layout.Set) {
		slot := control.Slot{Name: name, Modules: modules.List(), Shape: control.NoShape, Together: !modules.And(source.trusted).Empty()}
		if routed = routed.And(source.serving); !routed.Empty() {
			if shape, ok := p.routing.index[p.shapeOf(source.class, source.serving, routed.List()[0])]; ok {
				slot.Shape = shape
			}
		}
		for _, module := range slot.Modules {
			slot.Sizes = append(slot.Sizes, p.measured[module])
			if p.hints[module] > 0 {
				slot.Heap += cmp.Or(p.measured[module], p.hints[module])
			}
		}
		slots = append(slots, slot)
	}
	shared := source.held.Minus(p.isolated)
	if modules := shared.Or(source.doubled); !modules.Empty() {
		add(mainSlot, modules, shared)
	}
	for module := range source.held.Minus(shared).Or(source.doubled).All() {
		add(ownSlot+p.program.Modules[module].Name, layout.SetOf(module), layout.SetOf(module).Minus(shared))
	}
	return slots
}
