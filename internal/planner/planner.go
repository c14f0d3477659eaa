// Package planner decides where the modules of one version run. It is pure and
// seeded: it is handed time, reports and process statuses, and returns plans.
package planner

import (
	"time"

	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/control"
)

// Machine is a node and what it runs of the planner's version. Leave out a
// machine that should get no work, such as a dead or silent one: the planner
// remembers its slots for a while, and a plan goes on listing them.
type Machine struct {
	control.Machine
	Processes []control.ProcessStatus
	// Draining asks for its modules to be moved elsewhere.
	Draining bool
}

// Controls is what the manager and the operator ask of placement.
type Controls struct {
	// Frozen forbids every move but first placement, repairs and drains.
	Frozen bool
	// Apart lists pairs of modules, by name, that may not share a process.
	Apart [][2]string
}

// State is what a Planner hands to a new leader or to the next version. It can
// be encoded as CBOR or JSON, and is never changed once returned.
type State struct {
	Version control.Version
}

// Starts counts the module replicas that a Planner has started, by cause.
type Starts struct{ Initial, Repair, Move uint64 }

// Summary describes placement for an operator.
type Summary struct {
	Shapes []ShapeSummary `json:"shapes"`
	Routes []RouteSummary `json:"routes"`
	// HotEdges lists the busiest remote edges, busiest first.
	HotEdges []EdgeSummary `json:"hot_edges"`
	Starts   Starts        `json:"starts"`
	// Pending says what a move under way is waiting for.
	Pending string `json:"pending,omitempty"`
	// Problem says why the constraints cannot be met.
	Problem string `json:"problem,omitempty"`
}

// ShapeSummary describes one set of modules that share a process.
type ShapeSummary struct {
	Modules []string `json:"modules"`
	Memory  int64    `json:"memory"`
	// Ready counts the processes that run all of its modules.
	Processes int `json:"processes"`
	Ready     int `json:"ready"`
}

// RouteSummary is the recent traffic of one route.
type RouteSummary struct {
	Pattern   string  `json:"pattern"`
	PerSecond float64 `json:"per_second"`
	// RemoteCalls and Hops are means for a request.
	RemoteCalls float64 `json:"remote_calls"`
	Hops        float64 `json:"hops"`
}

// EdgeSummary is the recent traffic from one module to another.
type EdgeSummary struct {
	From            string  `json:"from"`
	To              string  `json:"to"`
	PerSecond       float64 `json:"per_second"`
	RemotePerSecond float64 `json:"remote_per_second"`
}

// Explanation says why a module is where it is.
type Explanation struct {
	Module    string        `json:"module"`
	Memory    int64         `json:"memory"`
	StartTime time.Duration `json:"start_time"`
	Machines  []string      `json:"machines"`
	// Reasons are sentences for an operator.
	Reasons []string `json:"reasons"`
	Pending string   `json:"pending,omitempty"`
}

// Planner places one version. It is not safe for concurrent use, and a Step may
// take up to a second, so it must not run under a lock that leases need.
type Planner struct{ version control.Version }

// New returns a Planner for release. If from is a State of the same version it
// carries on from there; if of another, it inherits that version's placement
// and traffic profile by the names of modules. from may be nil.
func New(release *control.Release, from *State) *Planner { return &Planner{version: release.Version} }

// Observe takes a node's report. It is cheap, and ignores other versions' profiles.
func (p *Planner) Observe(now clock.Time, machine string, report control.Report) {}

// Step returns the next safe plan, and whether it differs from the last. Call it
// when statuses change and about once a second. A plan is never changed once
// returned, and its Routes pointer stays the same while the routes do.
func (p *Planner) Step(now clock.Time, machines []Machine, controls Controls) (control.Plan, bool) {
	return control.Plan{Routes: &control.Routes{}}, false
}

// Ready reports whether every module had enough capacity at the last Step, and
// if not, what is missing.
func (p *Planner) Ready() (bool, string) { return false, "no plan yet" }

// Problem returns why the constraints could not be met at the last Step, or nil.
// It clears by itself if machines join.
func (p *Planner) Problem() error { return nil }

// State returns what is worth keeping. Log it when Revision has changed.
func (p *Planner) State() *State { return &State{Version: p.version} }

// Revision rises when a decision is made that a new leader should know of. It
// does not rise with each stage of a move, nor with each report.
func (p *Planner) Revision() uint64 { return 0 }

// Summary describes placement as of the last Step.
func (p *Planner) Summary() Summary { return Summary{} }

// Explain says why the named module is where it is.
func (p *Planner) Explain(module string) (Explanation, error) { return Explanation{}, nil }
