// Package planner decides where the modules of one version run. It is pure and
// seeded: it is handed time, reports and process statuses, and returns plans.
//
// Each Step does, in order:
//
//	fleet.go   reads the machines and what they run
//	failures.go tries elsewhere a module that one machine cannot start
//	trust.go   starts modules together, if their heap shows that their sizes are as before
//	probe.go   measures modules of unknown size, each on an empty machine
//	speeds.go  compares what each machine did with the CPU that it took
//	place.go   makes the first layout, and repairs one that has become illegal
//	isolate.go gives a module that keeps crashing a process of its own
//	growth.go  makes room for modules that have grown
//	review.go  adopts a better layout once staying has cost as much as moving
//	fit.go     gives each kind of that layout machines as fast as it needs
//	move/      takes the safe steps toward the layout
//	routes.go  steers traffic over what is serving now
package planner

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/profile"
)

// Machine is a node and what it runs of the planner's version. Leave out a
// machine that should get no work, such as a dead or silent one: the planner
// remembers its slots for a while, and a plan goes on listing them.
type Machine struct {
	control.Machine
	Processes []control.ProcessStatus
	// Draining asks for its modules to be moved elsewhere.
	Draining bool
	// Slowed says that requests leave it little CPU for starting modules.
	Slowed bool
	// Withheld says that the manager keeps work from its zone. Routing is then planned for the other
	// machines alone, and no module moves, since its CPU says nothing of the layout.
	Withheld bool
}

// Controls is what the manager and the operator ask of placement.
type Controls struct {
	// Frozen forbids every move but first placement, repairs and drains.
	Frozen bool
	// Rollout is as Frozen, except that a layout made without traffic is replaced:
	// it may be unable to carry the load until the rollout ends.
	Rollout bool
	// Apart lists pairs of modules, by name, that may not share a process.
	Apart [][2]string
	// Lease is how long a machine that is left out may go on running modules, which
	// count against replica limits meanwhile. Zero means 13 seconds.
	Lease time.Duration
	// Silent is how long ago the machines that are down were last heard, which may be later than the last Step
	// that had them. It leaves out those that are known to have stopped their processes.
	Silent map[string]time.Duration
	// Rest, if set, is called between the steps of a routine search, which no overload
	// or change of traffic has prompted. It may sleep, and changes no result.
	Rest func()
	// Searchers is how many thorough searches may run side by side, each on a core. 0 means 1.
	Searchers int
}

// Planner places one version. It is not safe for concurrent use, and a Step may
// take up to a second, so it must not run under a lock that leases need.
type Planner struct {
	version  control.Version
	program  *control.Program
	random   *rand.Rand
	profile  *profile.Profile
	now      clock.Time
	controls Controls
	tooLarge bool

	fleet
	rules    layout.Rules
	unsized  layout.Set
	isolated layout.Set
	keyed    layout.Set
	// limited holds the modules with MaxReplicas or MaxShare.
	limited layout.Set
	sizes
	growth    growth
	isolation isolation
	// holders gives, for each module with MaxReplicas(1), the node that was last told to start it.
	holders map[int]holder
	// restoredCopies is the last leader's State.Copies, until the first Step.
	restoredCopies map[string]CopiesState
	// probedAt is when the last module was measured.
	probedAt clock.Time
	// sound holds, for each class, whether it has a member on which no module has failed.
	sound []bool
	// earlier is the layout that another version or leader had, by machine.
	earlier  map[string]layout.Set
	restored []KindState
	// resumed is set if another leader had begun to measure this version, and had made no layout.
	resumed bool
	// speeds is what that one had measured, by machine.
	speeds map[string]float64

	// placed is set once there is a layout, live once that may have had requests,
	// and informed once a layout has been chosen for measured traffic.
	placed, live, informed bool
	problem                error
	repairAt               clock.Time
	// disturbedAt is when CPU last went to starting modules, or perhaps to another version, or shifted with a zone's loss.
	disturbedAt clock.Time
	// saturatedAt is when a machine last reported that requests took all its CPU.
	saturatedAt clock.Time
	outage      outage
	lasting     lastingUnevenness
	migration   migration
	review      review
	routing     routing
	readiness   readiness

	plan     control.Plan
	starts   Starts
	revision uint64
	notes    []string
}

// New returns a Planner for release. If from is a State of the same version it
// carries on from there; if of another, it inherits that version's placement
// and traffic profile by the names of modules. from may be nil.
func New(release *control.Release, from *State) *Planner {
	p := &Planner{
		version: release.Version, program: &release.Program,
		random:    rand.New(rand.NewPCG(release.Version, 0)),
		fleet:     fleet{byName: map[string]*machine{}},
		holders:   map[int]holder{},
		review:    review{strategy: &skiRental{}, effort: 1},
		readiness: readiness{reason: "no machine is available"},
		plan:      control.Plan{Routes: &control.Routes{}},
	}
	if n := len(p.program.Modules); n > layout.MaxModules {
		p.problem = fmt.Errorf("the program has %d modules, and at most %d can be placed", n, layout.MaxModules)
		p.program = &control.Program{}
		p.tooLarge = true
	}
	p.profile = profile.New(p.program)
	for m, module := range p.program.Modules {
		p.rules.Modules = append(p.rules.Modules, layout.Module{Name: module.Name, Keyed: module.Keyed, Isolated: module.Isolated})
		if module.Isolated {
			p.isolated.Add(m)
		}
		if module.Keyed {
			p.keyed.Add(m)
		}
		if module.MaxReplicas > 0 || module.MaxShare > 0 {
			p.limited.Add(m)
		}
	}
	p.unsized, p.isolation.declared, p.growth = p.rules.Everything(), p.isolated, newGrowth(len(p.rules.Modules))
	p.sizes = sizes{measured: make([]int64, len(p.rules.Modules)), hints: make([]int64, len(p.rules.Modules)), doubt: rounding}
	if from != nil {
		p.load(from)
	}
	return p
}

// Observe takes a node's report. It is cheap, and ignores other versions' profiles.
func (p *Planner) Observe(now clock.Time, machine string, report control.Report) {
	var work float64
	var ran bool
	var routes []control.RouteTraffic
	for _, traffic := range report.Profiles {
		if traffic.Version == p.version {
			p.profile.Add(traffic)
			work, ran = work+p.profile.Work(traffic), ran || len(traffic.Costs) > 0
			routes = append(routes, traffic.Routes...)
		}
	}
	if m := p.byName[machine]; m != nil && report.Elapsed > 0 {
		p.noteUsage(now, m, report)
		m.noteWork(work, ran, report.Elapsed.Seconds())
		p.noteRequests(m, routes, report.Elapsed.Seconds())
	}
}

// Step returns the next safe plan, and whether it differs from the last. Call it
// when statuses change and about once a second. A plan is never changed once
// returned, and its Routes pointer stays the same while the routes do.
func (p *Planner) Step(now clock.Time, machines []Machine, controls Controls) (control.Plan, bool) {
	if p.tooLarge {
		return p.plan, false
	}
	p.now = now
	resized := len(machines) != len(p.present)
	changed := p.readFleet(machines, controls)
	p.watchZones(resized)
	switch {
	case !p.placed && !p.unsized.Empty():
		p.probe()
	case changed || now >= p.repairAt && (p.problem != nil || !p.placed):
		p.place()
	}
	p.isolateCrashers()
	p.planGrowth()
	p.reviewPeriodically()
	p.advance()
	p.noteHolders()
	p.noteCopies()
	// A rollout's CPU would distort the costs. But a lost zone's survivors must be kept even, and routing does that by the costs.
	distorted := p.controls.Rollout && (!p.zoneIsLost() || p.profile.Arriving() == 0)
	if p.controls.Frozen || distorted || p.evacuating() || p.migration.cause != none || !p.live {
		p.disturbedAt = max(p.disturbedAt, now)
	}
	p.judgeReadiness()
	return p.publish()
}

// Problem returns why the constraints could not be met at the last Step, or nil.
// It clears by itself if machines join.
func (p *Planner) Problem() error { return p.problem }

// Revision rises when a decision is made that a new leader should know of. It does not rise
// with each report, nor with each stage of a move, unless that starts or stops a module with a replica limit.
func (p *Planner) Revision() uint64 { return p.revision }

// maxNotes bounds the decisions that wait for TakeNotes. Later ones are dropped.
const maxNotes = 32

// TakeNotes returns a line for each decision since it was last called, for a log.
func (p *Planner) TakeNotes() (notes []string) {
	notes, p.notes = p.notes, nil
	return notes
}

func (p *Planner) note(format string, args ...any) {
	if len(p.notes) < maxNotes {
		p.notes = append(p.notes, fmt.Sprintf(format, args...))
	}
}
