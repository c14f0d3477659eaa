package planner

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/blame"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// switchPatience is how long the second copies are waited for, beyond twice their start time.
const switchPatience = 3 * time.Second

// isolation moves modules between a machine's main process and processes of their own.
//
// Routing changes for the whole fleet at one instant. Before it, each machine with room
// starts a second copy in the new place, so that the module is served throughout. The
// other machines start theirs after it, once the old copy has freed its memory.
type isolation struct {
	inquiry blame.Inquiry
	// declared holds the modules that the program isolates.
	declared layout.Set
	// switching holds the modules that change places, by switchBy at the latest.
	switching layout.Set
	switchBy  clock.Time
}

// noteCrashes passes on the exits that m has reported since its last status.
func (p *Planner) noteCrashes(m *machine, processes []control.ProcessStatus) {
	for i := range processes {
		process := &processes[i]
		if process.Exits == 0 || !m.known || !p.live {
			continue
		}
		crash, fresh := blame.Crash{Exit: control.Exit{Module: control.NoModule}, At: p.now, Machine: m.Name}, process.Exits
		if at := slices.IndexFunc(m.processes, func(old control.ProcessStatus) bool { return old.Slot == process.Slot }); at >= 0 {
			fresh -= m.processes[at].Exits
		}
		if process.LastExit != nil {
			crash.Exit = *process.LastExit
		}
		for _, slot := range p.plan.Slots[m.Name] {
			if slot.Name == process.Slot {
				crash.Modules = layout.SetOf(slot.Modules...)
			}
		}
		if fresh > 0 && !crash.Modules.Empty() {
			p.isolation.inquiry.Observe(crash)
		}
	}
}

// isolateCrashers gives processes of their own to the modules that the inquiry names.
func (p *Planner) isolateCrashers() {
	s := &p.isolation
	if s.switching.Empty() {
		s.inquiry.Decide(p.now, layout.MaxIsolated-s.declared.Len(), func() []int { return p.rules.Replicas(p.wanted()) })
		wanted := s.declared.Or(s.inquiry.Isolated())
		if s.switching = wanted.Minus(p.isolated).Or(p.isolated.Minus(wanted)); s.switching.Empty() {
			return
		}
		p.note("because of crashes, these modules are to run alone: [%s]", p.list(s.inquiry.Isolated()))
		p.revision++
		p.startSecondCopies()
	}
	unready := func(m *machine) bool { return !m.doubled.And(m.Held).Minus(m.runningAside).Empty() }
	if p.now < s.switchBy && slices.ContainsFunc(p.present, unready) {
		return
	}
	for _, m := range p.all {
		m.Serving = m.Serving.Minus(s.switching.Minus(m.runningAside))
		m.doubled = layout.Set{}
	}
	p.setIsolated(s.declared.Or(s.inquiry.Isolated()))
	for _, m := range p.present {
		p.readProcesses(m, m.processes)
	}
	s.switching = layout.Set{}
	s.inquiry.Restart(p.now)
	p.deriveRules()
	p.place()
}

// startSecondCopies doubles the switching modules wherever there is memory. A module with
// a limit on its replicas may count on there being no more copies than that.
func (p *Planner) startSecondCopies() {
	s := &p.isolation
	var slowest float64
	for module := range s.switching.All() {
		slowest = max(slowest, p.rules.Modules[module].Start)
		if p.program.Modules[module].MaxReplicas > 0 {
			continue
		}
		for _, m := range p.present {
			need := p.rules.Memory(m.Held.Or(m.Occupied)) + p.rules.Memory(m.doubled) + p.rules.Modules[module].Memory
			if m.Held.Has(module) && need <= m.Memory {
				m.doubled.Add(module)
			}
		}
	}
	s.switchBy = p.now.Add(switchPatience + time.Duration(2*slowest*float64(time.Second)))
}

func (p *Planner) setIsolated(modules layout.Set) {
	p.isolated, p.routing.stale = modules, true
	for module := range p.rules.Modules {
		p.rules.Modules[module].Isolated = modules.Has(module)
	}
}
