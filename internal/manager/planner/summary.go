package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// hotEdges is the length of Summary.HotEdges.
const hotEdges = 10

// Starts counts the module replicas that a Planner has started, by cause.
type Starts struct{ Initial, Repair, Move uint64 }

// Summary describes placement for an operator.
type Summary struct {
	Shapes []ShapeSummary `json:"shapes"`
	// HotEdges lists the busiest remote edges, busiest first.
	HotEdges []EdgeSummary `json:"hot_edges"`
	// Edges is the whole call graph between modules, in the same order.
	Edges  []EdgeSummary `json:"edges"`
	Starts Starts        `json:"starts"`
	// Pending says what a move under way is waiting for.
	Pending string `json:"pending,omitempty"`
	// Measuring is set until the modules' sizes are known. Shapes then describes only the processes that measure them.
	Measuring bool `json:"measuring,omitempty"`
	// Problem says why the constraints cannot be met.
	Problem string `json:"problem,omitempty"`
	// ZoneLoss is nil unless the fleet has several zones.
	ZoneLoss *ZoneLoss `json:"zone_loss,omitempty"`
}

// ShapeSummary describes one set of modules that share a process.
type ShapeSummary struct {
	Modules []string `json:"modules"`
	// Memory is the bytes planned for, or what its largest process holds if that has outgrown them.
	Memory int64 `json:"memory"`
	// Ready counts the processes that run all of its modules.
	Processes int `json:"processes"`
	Ready     int `json:"ready"`
	// ReadyOn names the machine of each that is ready.
	ReadyOn []string `json:"-"`
}

// EdgeSummary is the recent traffic from one module to another.
type EdgeSummary struct {
	From            string  `json:"from"`
	To              string  `json:"to"`
	PerSecond       float64 `json:"per_second"`
	RemotePerSecond float64 `json:"remote_per_second"`
}

// Summary describes placement as of the last Step.
func (p *Planner) Summary() Summary {
	s := Summary{Shapes: p.shapeSummaries(), Starts: p.starts, Pending: p.pending(p.rules.Everything())}
	s.ZoneLoss = p.zoneLoss()
	s.Measuring = !p.placed && !p.unsized.Empty()
	if p.problem != nil {
		s.Problem = p.problem.Error()
	}
	for _, link := range p.profile.Links() {
		edge := EdgeSummary{p.program.Modules[link.From].Name, p.program.Modules[link.To].Name, link.Calls, link.Remote}
		s.Edges = append(s.Edges, edge)
		if len(s.HotEdges) < hotEdges && link.Remote >= 0.05 {
			s.HotEdges = append(s.HotEdges, edge)
		}
	}
	return s
}

func (p *Planner) shapeSummaries() (shapes []ShapeSummary) {
	index := map[layout.Set]int{}
	for _, m := range p.members {
		for _, modules := range p.processes(m.Want) {
			at, ok := index[modules]
			if !ok {
				at, index[modules] = len(shapes), len(shapes)
				shapes = append(shapes, ShapeSummary{Modules: p.rules.Names(modules), Memory: p.rules.Memory(modules)})
			}
			shapes[at].Processes++
			for i := range m.processes {
				if process := &m.processes[i]; process.Grown > 0 && len(process.Running) == modules.Len() && modules.Has(process.Running[0].Module) {
					shapes[at].Memory = max(shapes[at].Memory, process.Held())
				}
			}
			if modules.Minus(m.Running).Empty() {
				shapes[at].Ready++
				shapes[at].ReadyOn = append(shapes[at].ReadyOn, m.Name)
			}
		}
	}
	slices.SortStableFunc(shapes, func(a, b ShapeSummary) int {
		return cmp.Or(b.Processes-a.Processes, slices.Compare(a.Modules, b.Modules))
	})
	return shapes
}

// pending says what the placement of the given modules is waiting for, if anything.
func (p *Planner) pending(modules layout.Set) string {
	if unsized := p.unsized.And(modules); !unsized.Empty() {
		// Modules that start together are weighed once the last of them has opened.
		if opening := p.stillOpening().And(modules); p.trusting && !opening.Empty() {
			return "starting " + p.list(opening)
		}
		return "measuring the memory of " + p.list(unsized)
	}
	var starting, stopping, blocked, unwanted layout.Set
	machines := 0
	for _, m := range p.present {
		differs := m.Want.Minus(m.Running).Or(m.Occupied.Minus(m.Want)).And(modules)
		if !differs.Empty() {
			machines++
			starting = starting.Or(differs.And(m.Want).And(m.Held))
			blocked = blocked.Or(differs.And(m.Want).Minus(m.Held))
			stopping = stopping.Or(differs.Minus(m.Want).Minus(m.Serving))
			unwanted = unwanted.Or(differs.Minus(m.Want).And(m.Serving))
		}
	}
	if machines == 0 {
		return ""
	}
	var parts []string
	for _, part := range []struct {
		modules layout.Set
		text    string
	}{
		{starting, "starting %s"},
		{stopping, "draining %s"},
		{blocked, "waiting for memory or a replica limit to start %s"},
		{unwanted, "waiting for other replicas, or for its turn, to stop %s"},
	} {
		if !part.modules.Empty() {
			parts = append(parts, fmt.Sprintf(part.text, p.list(part.modules)))
		}
	}
	if p.paused() {
		parts = append(parts, "paused by a freeze, a rollout or the loss of a zone")
	}
	return fmt.Sprintf("%d of %d machines are changing: %s", machines, len(p.present), strings.Join(parts, "; "))
}

// list names a few of the modules.
func (p *Planner) list(modules layout.Set) string {
	const few = 4
	names := p.rules.Names(modules)
	if len(names) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}
