// Package agent runs a program's modules inside the user's binary. It takes
// requests and calls from other processes, keeps a call in this process when it
// can, and sends it to the router when it cannot.
//
// Work finds its agent through its context, so one process can hold several.
// Every piece of work runs in a scope (one request's stay in this process), and
// each method in it is given a frame, which is its context.
package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/route"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Router is the part of a route.Router that calls use.
type Router interface {
	Owns(module int, key string) bool
	Do(ctx context.Context, target route.Target, send func(conn rpc.Coalescing, sameMachine bool) error) error
}

// Config is what an agent is made from.
type Config struct {
	Program  *decl.Program
	Settings *settings.Values
	Version  control.Version
	Machine  string
	Store    kv.Store
	Router   Router
	// Failures, if set, is given this process's part of each request that fails.
	Failures *failure.Book
	// Divert is for tests, and may be nil.
	Divert *Diversion
	// Yield makes modules that start before the cut use only spare CPU, and later
	// ones give way to requests. It is for an agent that has its process to itself.
	Yield bool
	// Changed is called when Status may have changed. It must not block.
	Changed func()
}

// A Diversion sends calls to the Router that could have stayed in the process.
type Diversion struct {
	// Wants is asked about each such call, while Armed is set.
	Armed *atomic.Bool
	Wants func(method int) bool
}

// Agent runs the modules of one process.
type Agent struct {
	config Config
	// methods is indexed by decl.Method.ID.
	methods []method
	host    *host.Host
	graph   *traffic.Graph
	session *table.Session
	// samplers is indexed by route.
	samplers []timing.Sampler
	lease    processLease
	notices  notice.Board

	recursions recursions

	// versionState is the latest. It and writes, which allows shared data to be written, change under changing.
	versionState atomic.Pointer[versionState]
	writes       atomic.Bool
	changing     sync.Mutex
	// unadoptable, once set, says why the process must not take another version number.
	unadoptable atomic.Pointer[string]
	// stopping drains every version.
	stopping context.Context
	stop     context.CancelFunc

	mu                sync.Mutex
	assignments       map[assignment]*assignmentState
	assignmentWorkers sync.WaitGroup
}

type method struct {
	binding        decl.Binding
	index, module  int
	request, reply bufferSizeHint
}

// New returns an agent that has no lease and runs no module.
func New(config Config) *Agent {
	program := config.Program
	a := &Agent{
		config: config, methods: make([]method, len(decl.Declared())),
		graph: traffic.New(&program.Description), assignments: map[assignment]*assignmentState{},
		samplers: make([]timing.Sampler, len(program.Routes)),
	}
	for i, b := range program.Bindings {
		a.methods[b.Contract().ID] = method{binding: b, index: i, module: program.Description.Methods[i].Module}
	}
	a.lease.init()
	a.notices.Changed = config.Changed
	a.stopping, a.stop = context.WithCancel(context.Background())
	a.versionState.Store(newVersionState(a.stopping, config.Version))
	a.session = table.NewSession(table.Config{Store: config.Store, Version: config.Version, Gate: a.gate, Begun: beginOperation})
	a.host = host.New(host.Config{
		Modules: program.Description.Modules, Draining: a.stopping,
		Open: a.open, Started: a.startTasks, Drain: a.awaitLocalCalls, Close: a.close,
		OwnsProcess: config.Yield, Changed: config.Changed,
	})
	return a
}

// Apply follows orders, which hold the process's own slot only. Calls to it must
// not overlap each other, or Stop.
func (a *Agent) Apply(orders control.VersionOrders) {
	// The policy comes first, since it says how a write may be made.
	a.session.SetPolicy(orders.Data)
	if orders.Version != 0 {
		a.session.SetVersion(orders.Version)
	}
	a.setStage(orders.Version, orders.Stage)
	var slot control.Slot
	if len(orders.Slots) > 0 {
		slot = orders.Slots[0]
	}
	// A thread of low priority could hold up the collector, and so every request,
	// in a process that serves.
	a.host.Want(slot, a.config.Yield && !a.versionState.Load().cut.Load())
	a.setAssignments(orders, slot)
}

// StepDown follows orders only as far as they end a version's work. Calls to it must not overlap Stop.
func (a *Agent) StepDown(orders control.VersionOrders) {
	if orders.Stage >= control.Draining && orders.Version == a.versionState.Load().version {
		a.setStage(orders.Version, orders.Stage)
	}
}

// Drain ends background work and open-ended streams. Calls are still served.
func (a *Agent) Drain() { a.stop() }

// Stop drains and closes every module.
func (a *Agent) Stop() {
	a.stop()
	// A standby's modules may write as they close, like those of any version that has served.
	a.writes.Store(a.versionState.Load().cut.Load())
	a.setAssignments(control.VersionOrders{}, control.Slot{})
	a.assignmentWorkers.Wait()
	a.host.Stop()
	a.session.Close()
	if tracer := a.config.Program.Tracer; tracer != nil {
		tracer.Flush()
	}
	a.Lease(0)
}

// Status returns what the agent knows of its process's status.
func (a *Agent) Status() control.ProcessStatus {
	status := a.host.Status()
	status.Notices = a.notices.List()
	if why := a.unadoptable.Load(); why != nil {
		status.Unadoptable = *why
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for d, state := range a.assignments {
		switch {
		case d.sweep == "":
			status.Checked = state.done
			if status.Problem == "" {
				status.Problem = state.problem
			}
		case state.done:
			status.Swept = append(status.Swept, d.sweep)
		}
	}
	slices.Sort(status.Swept)
	return status
}

// TakeProfile returns the traffic since it was last called.
func (a *Agent) TakeProfile() control.Profile {
	profile := a.graph.Take(a.versionState.Load().version)
	profile.Times = a.takeTimes()
	return profile
}

// gate decides whether shared data may be used now.
func (a *Agent) gate(_ context.Context, write bool) error {
	if !a.lease.valid() {
		return errNoLease
	}
	if !write || a.writes.Load() {
		return nil
	}
	e := a.versionState.Load()
	if e.draining.Err() != nil && e.cut.Load() {
		return outcome.Refused("version %d is a standby, and may not write shared data", e.version)
	}
	return outcome.Refused("version %d may not write shared data before its cut", e.version)
}

// beginOperation charges a table's operation to the run that makes it.
func beginOperation(ctx context.Context) (waits *atomic.Int32, timed *timing.Span) {
	f := frameOf(ctx)
	if f == nil {
		return nil, nil
	}
	if f.meter != nil {
		f.meter.CountOperation()
	}
	return &f.node.Waits, f.scope.timed.Child(control.InStore)
}

// bound returns nil unless a module of the program binds m.
func (a *Agent) bound(m *decl.Method) *method {
	if m != nil && uint(m.ID) < uint(len(a.methods)) {
		if to := &a.methods[m.ID]; to.binding != nil {
			return to
		}
	}
	return nil
}

func (a *Agent) moduleName(module int) string { return a.config.Program.Modules[module].Name }

func (a *Agent) logger(e *versionState, module int) *slog.Logger {
	return slog.With("version", e.version, "module", a.moduleName(module))
}
