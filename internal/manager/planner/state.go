package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// stateFormat is the version of State's meaning. A State of another is ignored,
// which costs only the time to measure again.
const stateFormat = 1

// State is what a Planner hands to a new leader or to the next version. It can
// be encoded as CBOR or JSON, and is never changed once returned.
type State struct {
	Format  int
	Version control.Version
	Modules []ModuleState
	// Kinds is the layout. It is empty until there is one.
	Kinds []KindState
	// Unplaced says that there has been none, whatever the machines run. Inherited is then
	// the layout of the version before, which the first one starts from.
	Unplaced  bool        `cbor:",omitempty" json:",omitempty"`
	Inherited []KindState `cbor:",omitempty" json:",omitempty"`
	// Regrouping says that the machines are taking turns to get to Kinds, in a move that may be paused or given up.
	Regrouping bool `cbor:",omitempty" json:",omitempty"`
	// Informed is set if the layout was chosen for measured traffic.
	Informed bool
	Profile  profile.Saved
	// Doubt is the bytes by which each module's Memory is taken to be too high.
	Doubt int64
	// Peaks says that the modules take too much memory while they open for their sizes to be trusted.
	Peaks bool `cbor:",omitempty" json:",omitempty"`
	// Speeds gives the machines' speeds, by name. One that is not listed has 1.
	Speeds map[string]float64
	// Copies gives, by machine, the copies that count against replica limits, wherever
	// the layout would have them. It is nil, and not just empty, if v0.5.0 made the State.
	Copies map[string]CopiesState
}

// CopiesState is the modules with a replica limit that a machine is told to run, and
// the others that it may still be running, as indexes of State.Modules.
type CopiesState struct {
	Held, Stopping []int `cbor:",omitempty" json:",omitempty"`
}

// ModuleState is what starting a module cost. Memory is 0 if that is not known.
type ModuleState struct {
	Name         string
	Memory       int64
	StartSeconds float64
	// Hint is its Memory in an earlier version.
	Hint int64 `cbor:",omitempty" json:",omitempty"`
	// Grown is the room kept for its growth, and Crashed says why it was given a process of
	// its own. Another version inherits neither, since its code may have been mended.
	Grown   int64  `cbor:",omitempty" json:",omitempty"`
	Crashed string `cbor:",omitempty" json:",omitempty"`
	// Holder and Incarnation identify the node that was last told to start it, if it has MaxReplicas(1).
	Holder      string              `cbor:",omitempty" json:",omitempty"`
	Incarnation control.Incarnation `cbor:",omitempty" json:",omitempty"`
}

// KindState is some machines and their modules, as indexes of State.Modules.
type KindState struct {
	Modules  []int
	Machines []string
}

// State returns what is worth keeping. Log it when Revision has changed.
func (p *Planner) State() *State {
	s := &State{Format: stateFormat, Version: p.version, Informed: p.informed, Profile: p.profile.Save(), Doubt: p.doubt}
	s.Regrouping, s.Peaks = p.migration.optional(), p.peaksWhileOpening()
	for m, module := range p.rules.Modules {
		s.Modules = append(s.Modules, ModuleState{
			Name: module.Name, Memory: p.measured[m], StartSeconds: module.Start, Hint: p.hints[m],
			Grown: p.growth.planned[m], Crashed: p.isolation.inquiry.Reason(m),
			Holder: p.holders[m].name, Incarnation: p.holders[m].incarnation,
		})
	}
	index := map[layout.Set]int{}
	record := func(name string, modules layout.Set) {
		at, ok := index[modules]
		if !ok {
			at, index[modules] = len(s.Kinds), len(s.Kinds)
			s.Kinds = append(s.Kinds, KindState{Modules: modules.List()})
		}
		s.Kinds[at].Machines = append(s.Kinds[at].Machines, name)
	}
	s.Speeds, s.Copies = p.speeds, p.restoredCopies
	if p.all != nil {
		s.Speeds, s.Copies = make(map[string]float64, len(p.all)), map[string]CopiesState{}
	}
	for _, m := range p.all {
		s.Speeds[m.Name] = m.speed
		if m.limited != (limitedCopies{}) {
			s.Copies[m.Name] = CopiesState{Held: m.limited.held.List(), Stopping: m.limited.stopping.List()}
		}
		if p.placed && m.joined {
			record(m.Name, m.Want)
		} else if p.placed && !m.former.Empty() {
			record(m.Name, m.former.Minus(p.forfeited(m)))
		}
	}
	if !p.placed {
		for _, name := range slices.Sorted(maps.Keys(p.earlier)) {
			record(name, p.earlier[name])
		}
		s.Unplaced, s.Inherited, s.Kinds = true, s.Kinds, nil
	}
	// A planner that has taken no Step still holds the layout that it was given.
	if p.placed && p.all == nil {
		s.Kinds = p.restored
	}
	return s
}

// Informed reports whether it has seen or inherited enough traffic to plan from.
func (p *Planner) Informed() bool { return p.profile.Informed() }

// Learn gives a planner that is not Informed the traffic that another version has
// seen since this one began.
func (p *Planner) Learn(from *State) {
	if !p.Informed() && from.Format == stateFormat && len(from.Profile.Regimes) > 0 {
		p.profile = profile.New(p.program)
		p.profile.Load(from.Profile)
	}
}

// Traffic returns what it has seen, for an operator to save.
func (p *Planner) Traffic() (*profile.File, error) { return p.profile.Export() }

// Assume has the first layout made for saved traffic, whatever was inherited. It must come before the first Step.
func (p *Planner) Assume(saved *profile.File) error {
	_, err := saved.Fit(p.program)
	if err == nil {
		p.profile, p.informed = profile.Assume(p.program, saved), false
		p.note("the first layout is made for saved traffic")
	}
	return err
}

func (p *Planner) load(s *State) {
	if s.Format != stateFormat {
		return
	}
	same := s.Version == p.version
	p.peaks = s.Peaks
	p.profile.Load(s.Profile)
	p.informed, p.speeds, p.resumed = s.Informed, s.Speeds, same && s.Unplaced
	now := make([]int, len(s.Modules))
	for old, saved := range s.Modules {
		if now[old] = p.moduleNamed(saved.Name); now[old] < 0 {
			continue
		}
		p.rules.Modules[now[old]].Start, p.hints[now[old]] = saved.StartSeconds, saved.Hint
		if !same {
			p.hints[now[old]] = cmp.Or(saved.Memory, saved.Hint)
		}
		if same && saved.Memory > 0 {
			p.measure(now[old], saved.Memory)
			p.growth.planned[now[old]] = saved.Grown
		}
		if same && saved.Holder != "" {
			p.holders[now[old]] = holder{saved.Holder, saved.Incarnation}
		}
		if same && saved.Crashed != "" {
			p.isolation.inquiry.Convict(now[old], saved.Crashed)
			p.setIsolated(p.isolated.Or(layout.SetOf(now[old])))
		}
	}
	p.setDoubt(max(s.Doubt, rounding))
	p.earlier, p.trusting = map[string]layout.Set{}, p.mayTrust()
	for _, kind := range slices.Concat(s.Kinds, s.Inherited) {
		var modules layout.Set
		for _, old := range kind.Modules {
			if old >= 0 && old < len(now) && now[old] >= 0 {
				modules.Add(now[old])
			}
		}
		for _, name := range kind.Machines {
			p.earlier[name] = modules
		}
	}
	if same {
		p.restoredCopies = s.Copies
	}
	// The last leader may have let it serve, so it is treated as if it does.
	if same && len(s.Kinds) > 0 && p.unsized.Empty() {
		p.placed, p.live, p.restored = true, true, s.Kinds
		if s.Regrouping {
			p.migration = migration{cause: regroup, staggered: true}
		}
	}
}

// expectEarlier takes the machines of a restored layout to be running it still, except
// that modules with a replica limit are where the last leader counted them.
func (p *Planner) expectEarlier() {
	if p.placed {
		for name, modules := range p.earlier {
			m := p.machineNamed(name)
			if m.former, m.Want, m.Held = modules, modules, modules; p.restoredCopies != nil {
				m.Held = modules.Minus(p.limited)
			}
		}
		p.earlier, p.restored = nil, nil
	}
	for name, copies := range p.restoredCopies {
		m := p.machineNamed(name)
		for module := range p.limited.All() {
			if slices.Contains(copies.Held, module) {
				m.limited.held.Add(module)
			}
			if slices.Contains(copies.Stopping, module) {
				m.limited.stopping.Add(module)
			}
		}
		m.Held, m.Occupied = m.Held.Or(m.limited.held), m.limited.stopping
	}
	p.restoredCopies = nil
}

// AddsLimitedCopy reports whether s has a machine run a module with a replica limit that it did not have in before.
func (s *State) AddsLimitedCopy(before *State) bool {
	for name, copies := range s.Copies {
		for _, module := range copies.Held {
			if !slices.Contains(before.Copies[name].Held, module) || s.Modules[module].Incarnation != before.Modules[module].Incarnation {
				return true
			}
		}
	}
	return false
}
