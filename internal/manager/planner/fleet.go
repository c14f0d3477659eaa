package planner

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/move"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

const (
	// expectedFor is how long an absent machine is expected back. Meanwhile it
	// counts toward shares of the fleet, and the others are not rearranged.
	expectedFor = 30 * time.Second
	// rememberedFor is how long its slots are kept for it.
	rememberedFor = 10 * time.Minute
	defaultLease  = 13 * time.Second
)

// fleet holds the machines. Its lists are in order of name.
type fleet struct {
	byName map[string]*machine
	// all adds the absent to those present, and members leaves out the draining.
	all, present, members []*machine
	// working holds the present machines that get their whole share of the work.
	working []*machine
	// expected counts the absent machines that are expected back.
	expected int
	// arrivedAt is when a machine that was not expected last joined a placed fleet. A zone's
	// machines come one by one, so more are then expected.
	arrivedAt clock.Time
}

type machine struct {
	move.Machine
	info control.Machine
	// incarnation is that of the node that was last present under its name.
	incarnation control.Incarnation
	// limited is what the log is to say of its copies of modules with a replica limit.
	limited limitedCopies
	// here is set while it is present, known once it has been, and joined while it
	// has a place in the layout. former is its last place.
	here, known, joined bool
	former              layout.Set
	seenAt              clock.Time
	// resting is set while work is withheld from its zone.
	resting bool
	// usage is the cores in use, as of usageAt. It is calm if all of it was
	// measured after the last disturbance.
	usage         float64
	usageIsSteady bool
	usageAt       clock.Time
	lately        profile.Mean // of usage, since the last disturbance
	machineSpeed
	// requests is those a second that its gateway has lately received, by route.
	requests []profile.Mean
	// processes is what it last reported, and slowedAt when it last reported being slowed.
	processes []control.ProcessStatus
	slowedAt  clock.Time
	// doubled holds the modules that it is told to run in two processes, while they switch.
	// runningAside holds those that run in the one that is not theirs, and withheld those
	// that may not start in theirs until they have left the other.
	doubled, runningAside, withheld layout.Set
	// failed holds the modules that did not start on it before the version served, and
	// barred those of them that are being tried elsewhere.
	failed, barred layout.Set
	// published is what its slots in the plan were made from.
	published slotSource
}

func (p *Planner) machineNamed(name string) *machine {
	m := p.byName[name]
	if m == nil {
		m = &machine{Machine: move.Machine{Name: name}, seenAt: p.now}
		m.speed = plausibleSpeed(cmp.Or(p.speeds[name], 1))
		m.expected = m.speed
		p.byName[name] = m
	}
	return m
}

// readFleet takes in a Step's input, and reports whether the rules have changed.
func (p *Planner) readFleet(machines []Machine, controls Controls) bool {
	changed := !slices.Equal(controls.Apart, p.controls.Apart) || len(machines) != len(p.present) || p.all == nil
	p.controls = controls
	p.controls.Apart = slices.Clone(controls.Apart)
	p.controls.Lease = cmp.Or(controls.Lease, defaultLease)
	if p.all == nil {
		p.probedAt, p.migration.progressAt = p.now, p.now
		p.expectEarlier()
	}
	clear(p.growth.seen)
	for i := range machines {
		in := &machines[i]
		if m := p.byName[in.Name]; p.placed && (m == nil || !m.here && p.now.Sub(m.seenAt) >= expectedFor) {
			p.arrivedAt = p.now
		}
		m := p.machineNamed(in.Name)
		p.noteCrashes(m, in.Processes)
		changed = p.readProcesses(m, in.Processes) || changed
		altered := !m.here || m.Draining != in.Draining || !sameMachine(m.info, in.Machine)
		if altered {
			m.info, m.Zone, m.Memory, m.Draining = in.Machine, in.Zone, moduleMemory(in.Machine), in.Draining
			changed = true
		}
		if !m.known && p.resumed && !p.placed {
			m.Aim(m.Occupied.And(p.earlier[m.Name].Or(p.unsized)))
		}
		if !m.known {
			// What it already runs may be in use, so it is taken as it is. It may yet start a limited module that it was told to.
			m.known, m.Held, m.Serving = true, m.Running.Or(m.Occupied.And(m.Want)).Or(m.limited.held), m.Running
		}
		if altered {
			p.dropUnlabelled(m)
		}
		m.seenAt, m.incarnation, m.resting = p.now, in.Incarnation, in.Withheld
		if in.Slowed {
			m.slowedAt = p.now
		}
	}
	expected := 0
	for _, m := range p.all {
		if silence, down := controls.Silent[m.Name]; down {
			m.seenAt = max(m.seenAt, p.now.Add(-silence))
		}
		if p.now.Sub(m.seenAt) > rememberedFor {
			delete(p.byName, m.Name)
			changed = true
		} else if !m.here && p.expects(m) {
			expected++
		}
	}
	if changed = changed || expected != p.expected; changed {
		p.listMachines(machines)
	}
	p.working = slices.DeleteFunc(slices.Clone(p.present), func(m *machine) bool { return m.resting })
	if len(p.working) == 0 {
		p.working = p.present
	}
	if changed = p.readFailures() || changed; changed {
		p.deriveRules()
	}
	return changed
}

// expects reports whether an absent machine is expected back.
func (p *Planner) expects(m *machine) bool {
	return p.now.Sub(m.seenAt) < expectedFor || !m.Draining && p.within(expectedFor, p.arrivedAt)
}

func sameMachine(a, b control.Machine) bool {
	return a.Zone == b.Zone && a.Cores == b.Cores && a.ModuleMemory == b.ModuleMemory && slices.Equal(a.Labels, b.Labels)
}

// readProcesses notes what m runs, and reports whether a size has changed.
func (p *Planner) readProcesses(m *machine, processes []control.ProcessStatus) (resized bool) {
	m.processes, m.Running, m.Occupied, m.runningAside = processes, layout.Set{}, layout.Set{}, layout.Set{}
	var inPlace layout.Set
	for i := range processes {
		var runs layout.Set
		own := strings.HasPrefix(processes[i].Slot, ownSlot)
		occupy := func(module int) (placed bool) {
			m.Occupied.Add(module)
			if placed = own == p.isolated.Has(module); placed {
				inPlace.Add(module)
			}
			return placed
		}
		for _, running := range processes[i].Running {
			if running.Module < 0 || running.Module >= len(p.rules.Modules) {
				continue
			}
			if occupy(running.Module) {
				m.Running.Add(running.Module)
			} else {
				m.runningAside.Add(running.Module)
			}
			p.growth.seen[running.Module] = max(p.growth.seen[running.Module], min(running.Grown, unlimited))
			if runs.Add(running.Module); !running.Unmeasured && p.measure(running.Module, running.Memory) {
				p.rules.Modules[running.Module].Start = running.StartTime.Seconds()
				resized, p.probedAt = true, p.now
			}
		}
		if p.checkHeap(m, &processes[i], runs) {
			resized, p.probedAt = true, p.now
		}
		for _, busy := range processes[i].Busy {
			if busy >= 0 && busy < len(p.rules.Modules) {
				occupy(busy)
			}
		}
	}
	m.withheld = m.Occupied.Minus(inPlace).Minus(m.doubled)
	return resized
}

func (p *Planner) listMachines(machines []Machine) {
	for _, m := range p.byName {
		m.here = false
	}
	for i := range machines {
		p.byName[machines[i].Name].here = true
	}
	p.all = slices.AppendSeq(make([]*machine, 0, len(p.byName)), maps.Values(p.byName))
	slices.SortFunc(p.all, func(a, b *machine) int { return cmp.Compare(a.Name, b.Name) })
	p.present, p.members, p.expected = nil, nil, 0
	for _, m := range p.all {
		if m.joined && (!m.here || m.Draining) {
			m.joined, m.former = false, m.Want
		}
		switch {
		case !m.here:
			if p.expects(m) {
				p.expected++
			}
			continue
		case m.Draining:
			m.Aim(layout.Set{})
		default:
			p.members = append(p.members, m)
		}
		p.present = append(p.present, m)
	}
}

// kind returns m as a kind of its own that runs the modules.
func (m *machine) kind(modules layout.Set) layout.Kind {
	return layout.Kind{Class: routingClass(m), Count: 1, Modules: modules, Speed: m.speed}
}

// wanted returns the layout that the members are in, or moving to.
func (p *Planner) wanted() (l layout.Layout) {
	for _, m := range p.members {
		if m.joined {
			l, _ = l.With(m.kind(m.Want))
		}
	}
	return l
}

func movable(machines []*machine) []*move.Machine {
	list := make([]*move.Machine, len(machines))
	for i, m := range machines {
		list[i] = &m.Machine
	}
	return list
}
