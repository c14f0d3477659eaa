package planner

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// A version is dropped if a module fails on every machine that was given it. The fault may
// be one machine's, so a module that has no other copy is first tried elsewhere. It is
// barred from the machines on which it failed, until that has happened on failureTrials of
// them or on all that may run it. It then stays where it is, and its failure stands.

// failureTrials is how many machines must fail to start a module before the module is blamed.
const failureTrials = 3

// readFailures notes the modules that do not start, and reports whether the bars have changed.
func (p *Planner) readFailures() (changed bool) {
	if !p.placed && p.unsized.Empty() {
		return p.forgetFailures()
	}
	var hopeful layout.Set
	failing := make([]layout.Set, len(p.members))
	for i, m := range p.members {
		if !p.live {
			failing[i] = failingModules(p.plan.Slots[m.Name], m.processes).And(m.Want)
			hopeful = hopeful.Or(m.Want.Minus(failing[i]))
		}
	}
	var failed layout.Set
	for i, m := range p.members {
		// What runs on a machine has not failed there, and a version that serves repairs itself otherwise.
		if m.failed = m.failed.Or(failing[i].Minus(hopeful.Minus(p.unsized))).Minus(m.Running); p.live {
			m.failed = layout.Set{}
		}
		failed = failed.Or(m.failed)
	}
	retried := p.withTrialsLeft(failed)
	for _, m := range p.members {
		if barred := m.failed.And(retried); barred != m.barred {
			m.barred, changed = barred, true
		}
		if !p.placed && !m.Want.And(m.barred).Empty() {
			p.note("machine %s cannot start %s, which is tried elsewhere", m.Name, p.rules.Modules[m.Want.And(m.barred).List()[0]].Name)
			m.Aim(m.Want.Minus(m.barred))
		}
	}
	return changed
}

// failingModules returns the modules that do not run in the processes that report a problem.
func failingModules(slots []control.Slot, processes []control.ProcessStatus) (failing layout.Set) {
	for _, process := range processes {
		i := slices.IndexFunc(slots, func(s control.Slot) bool { return s.Name == process.Slot })
		if process.Problem == "" || i < 0 {
			continue
		}
		for _, module := range slots[i].Modules {
			if !slices.ContainsFunc(process.Running, func(s control.ModuleStatus) bool { return s.Module == module }) {
				failing.Add(module)
			}
		}
	}
	return failing
}

// withTrialsLeft returns those of the modules that have failed on too few machines to be blamed.
func (p *Planner) withTrialsLeft(modules layout.Set) (left layout.Set) {
	for module := range modules.All() {
		allowed, failed := 0, 0
		for _, m := range p.members {
			if m.failed.Has(module) {
				failed++
			}
			if p.hasLabelFor(m, module) {
				allowed++
			}
		}
		if failed < min(failureTrials, allowed) {
			left.Add(module)
		}
	}
	return left
}

// forgetFailures gives every machine a fresh start, since each module has now started somewhere.
func (p *Planner) forgetFailures() (changed bool) {
	for _, m := range p.all {
		changed = changed || !m.barred.Empty()
		m.failed, m.barred = layout.Set{}, layout.Set{}
	}
	return changed
}

func (p *Planner) hasLabelFor(m *machine, module int) bool {
	label := p.program.Modules[module].Label
	return label == "" || slices.Contains(m.info.Labels, label)
}

// dropUnlabelled takes from m, at once, the modules whose label it has lost. Unlike a move,
// this spares no last replica: a refusal is better than an answer from the wrong machine.
func (p *Planner) dropUnlabelled(m *machine) {
	for module := range m.Want.Or(m.Held).Or(m.former).All() {
		if !p.hasLabelFor(m, module) {
			m.Held.Remove(module)
			m.Serving.Remove(module)
			m.former.Remove(module)
			m.Aim(m.Want.Minus(layout.SetOf(module)))
		}
	}
}
