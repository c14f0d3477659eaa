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
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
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
	// Copies is nil unless the program has a copied table, and runs on a node.
	Copies *copied.View
	// Failures, if set, is given this process's part of each request that fails.
	Failures *failure.Book
	// Divert and TaskDriver are for tests, and may be nil.
	Divert     *Diversion
	TaskDriver *task.Driver
	// Undeclared, if set, is told of each missing declaration of an error.
	Undeclared func(problem error)
	// Yield makes modules that start before the cut take their memory at an even pace, and later
	// ones give way to requests. It is for an agent that has its process to itself.
	Yield bool
	// PaceHeap is for host.Config.
	PaceHeap func(ctx context.Context, bytes int64)
	// Admit is control.Admit. It is nil where there is only one version.
	Admit func(context.Context) (control.Version, error)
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
	// methods is in the order of the program, and byID is indexed by decl.Method.ID.
	methods []method
	byID    []*method
	// onlyModules lists those with MaxReplicas(1).
	onlyModules []int
	host        *host.Host
	graph       *traffic.Graph
	session     *table.Session
	tableUsers  tableUsers
	// data is the store as the program's own operations use it.
	data kv.Store
	// instants travel with each remote call and its reply, so that a restore keeps writes in their order.
	instants kv.Clock
	// transactions is indexed by module.
	transactions []moduleTransactions
	// samplers is indexed by route.
	samplers []timing.Sampler
	// serving is a second lease, which only background work needs.
	lease, serving processLease
	notices        notice.Board
	signals        signals
	runners        taskRunners

	recursions recursions
	// jobs maps the *heartbeat of each job that runs to the notice.Subject that names it.
	jobs sync.Map

	// versionState is the latest. Next is that of a rollback for which a standby has woken, and former
	// the last that had been cut when a rollback adopted the process. All change under changing.
	versionState, next, former atomic.Pointer[versionState]
	changing                   sync.Mutex
	// heir is the rollback that adopted the process while it was stopping, or 0.
	heir atomic.Uint64
	// hurried is set while a rollback or a restart waits for the modules to open.
	hurried atomic.Bool
	started time.Time
	// stopping drains every version.
	stopping context.Context
	stop     context.CancelFunc
	overdue  overdueWork
	// leftByCopy is nil unless a goroutine that a copy left behind has been refused.
	leftByCopy atomic.Pointer[control.Sickness]

	mu                sync.Mutex
	assignments       map[assignment]*assignmentState
	assignmentWorkers sync.WaitGroup

	// Many calls write to workload, so it lies far from what they read.
	workload workload
}

type method struct {
	binding        decl.Binding
	name           string
	index, module  int
	request, reply bufferSizeHint
	habit          txn.Habit
}

// New returns an agent that has no lease and runs no module.
func New(config Config) *Agent {
	if config.Program.Tracer != nil {
		traced := *config.Program
		traced.Tracer = spans.Hiding(traced.Tracer, config.Settings.Hide)
		config.Program = &traced
	}
	program := config.Program
	a := &Agent{
		config: config, methods: make([]method, len(program.Bindings)), byID: make([]*method, len(decl.Declared())),
		graph: traffic.New(&program.Description), assignments: map[assignment]*assignmentState{},
		samplers: make([]timing.Sampler, len(program.Routes)), transactions: make([]moduleTransactions, len(program.Modules)),
	}
	for i, b := range program.Bindings {
		a.methods[i] = method{binding: b, name: b.Contract().Name, index: i, module: program.Description.Methods[i].Module}
		a.byID[b.Contract().ID] = &a.methods[i]
	}
	for module := range program.Modules {
		if a.bitOf(module) != 0 {
			a.onlyModules = append(a.onlyModules, module)
		}
	}
	a.started = time.Now()
	a.lease.init()
	a.serving.init()
	a.ServeUntil(0)
	a.workload.detached.doors = map[int]moduleDoor{}
	a.overdue.closed = make(chan struct{})
	a.notices.Changed, a.notices.Hide = config.Changed, config.Settings.HideText
	a.stopping, a.stop = context.WithCancel(context.Background())
	a.versionState.Store(newVersionState(a.stopping, config.Version))
	a.instants = kv.ClockOf(config.Store)
	a.data = txn.WatchQueues(&leasedStore{config.Store, a.instants, a}, &a.notices)
	a.session = table.NewSession(table.Config{
		Store: a.data, Version: config.Version, Gate: a.gate, Begun: beginOperation, Author: a.authorOf, TaskClock: config.TaskDriver.Clock(),
		Copies: config.Copies, Used: a.noteTableUse, Serves: a.serving.valid,
	})
	a.tableUsers = newTableUsers(a.session.WithOwnCode(), len(program.Modules))
	a.host = host.New(host.Config{
		Modules: program.Description.Modules, Resumable: program.Description.Resumable, Draining: a.stopping,
		Open: a.open, Started: a.startBackground, Drain: a.drainReplica, Close: a.close,
		OwnsProcess: config.Yield, PaceHeap: config.PaceHeap, Changed: config.Changed,
	})
	return a
}

// Apply follows orders, which hold the process's own slot only. Calls to it must
// not overlap each other, or Stop.
func (a *Agent) Apply(orders control.VersionOrders) {
	// The policy comes first, since it says how a write may be made.
	a.session.SetPolicy(orders.Data)
	a.learnTableUsers(orders.Data)
	if orders.Version != 0 {
		a.session.SetVersion(orders.Version)
	}
	a.setStage(orders.Version, orders.Stage)
	a.host.Excuse(orders.OpenWithin)
	a.hurried.Store(orders.OpenWithin != 0)
	a.wake(orders.Wake)
	if orders.Stage < control.Draining && !orders.Settle {
		a.workload.detached.reopen()
	}
	a.workload.watchQuiet(a.stopping, orders.Settle || orders.Stage == control.Standby, orders.Round, a.config.Changed)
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

// Bequeath is Apply for a process that is stopping, and may overlap Stop. If a rollback has adopted
// the process, the manager no longer waits for it before it has the store refuse its old number.
func (a *Agent) Bequeath(orders control.VersionOrders) {
	a.session.SetPolicy(orders.Data)
	a.session.SetVersion(orders.Version)
	a.heir.Store(orders.Version)
}

// Drain ends background work and open-ended streams. Calls are still served.
func (a *Agent) Drain() { a.stop() }

// Stop drains and closes every module.
func (a *Agent) Stop() {
	a.stop()
	a.setAssignments(control.VersionOrders{}, control.Slot{})
	a.assignmentWorkers.Wait()
	if !a.config.Yield {
		a.workload.detached.abandon() // The process is not the agent's own, as in a test, so they do not end with it.
	}
	a.closeModules()
	a.session.Close()
	if tracer := a.config.Program.Tracer; tracer != nil {
		tracer.Flush()
	}
	a.Lease(0)
}

// Status returns what the agent knows of its process's status.
func (a *Agent) Status() control.ProcessStatus {
	status := a.moduleStatus()
	status.Attempting = a.runners.oldest()
	a.reportTableUsers(&status)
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
	status.Problem = a.config.Settings.HideText(status.Problem)
	for i := range status.Running {
		status.Running[i].Down = a.config.Settings.HideText(status.Running[i].Down)
	}
	return status
}

// TakeProfile returns the traffic since it was last called.
func (a *Agent) TakeProfile() control.Profile {
	profile := a.graph.Take(a.versionState.Load().version)
	profile.Times, profile.Signals = a.takeTimes(), a.signals.take()
	return profile
}

// beginOperation charges a table's operation to the run that makes it. A write is in doubt until it ends.
func beginOperation(ctx context.Context, write bool) (charge table.Charge) {
	f := frameOf(ctx)
	if f == nil {
		return charge
	}
	f.scope.request.heartbeat.noteActive()
	if write {
		f.scope.request.begin()
		charge.Writing, charge.Refusal = f.scope.request, f.scope.request.admitStep(ctx)
		if _, plain := ctx.(*frame); (!plain && ctx.Done() != f.Done() || f.scope.request.mayBeLeftBehind()) && ctx.Err() == nil {
			charge.Writing = f.scope.request.listStep(ctx)
		}
	}
	if f.meter != nil {
		f.meter.CountOperation()
	}
	charge.Waits, charge.Timed = &f.at.Node.Waits, f.scope.timed.Child(control.InStore)
	charge.Waits.Add(1)
	charge.Origin = f.scope.request.origin
	return charge
}

// bound returns nil unless a module of the program binds m.
func (a *Agent) bound(m *decl.Method) *method {
	if m == nil || m.ID >= len(a.byID) {
		return nil
	}
	return a.byID[m.ID]
}

func (a *Agent) moduleName(module int) string { return a.config.Program.Modules[module].Name }

// log returns the default logger, with the settings hidden in any error. The program's errors must go to no other.
func (a *Agent) log() *slog.Logger {
	return slog.New(a.config.Settings.Handler(slog.Default().Handler()))
}

func (a *Agent) logger(e *versionState, module int) *slog.Logger {
	return a.log().With("version", e.version, "module", a.moduleName(module))
}
