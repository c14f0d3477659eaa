package agent

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A copy of a request never meets the process's own agent. Each part of it that enters the process gets a
// twin, which is another Agent that lasts for that one call. The twin shares the open modules and the router, and nothing else:
//
//   - Its only store is a scratch.Client. So it cannot write, send a task, take a lock or reach the ledger.
//   - It binds only the methods of modules that are Contained, and that the other version does not bar.
//   - Its call graph, signals, notices and times are never reported. It has no tracer, and keeps no failures.
//   - The state of its version is its own, so it proves no cut.
//   - Its lease ends with the call, and so does the work of any goroutine that it leaves behind.
//
// Whatever is added to Agent is thus absent from a twin, until newTwin supplies it.

// opCopyCall is opCall for a part of a copy.
const opCopyCall = 18

// scratch returns the store of a twin, and nil for any other agent.
func (a *Agent) scratch() *scratch.Client {
	store, _ := a.data.(*scratch.Client)
	return store
}

// newTwin returns an agent for a part of a copy, and a function that ends it.
func (a *Agent) newTwin(store *scratch.Client) (_ *Agent, end func()) {
	program, version := new(*a.config.Program), a.versionState.Load().version
	program.Tracer = nil
	methods, byID := make([]method, len(a.methods)), make([]*method, len(a.byID))
	for i := range methods {
		m := &a.methods[i]
		methods[i] = method{binding: m.binding, name: m.name, index: i, module: m.module}
		if a.whyBarred(store, m.module) == "" {
			byID[m.binding.Contract().ID] = &methods[i]
		}
	}
	t := &Agent{
		config: Config{
			Program: program, Settings: a.config.Settings, Version: version, Machine: a.config.Machine,
			Store: store, Router: twinRouter{a.config.Router, store},
		},
		methods: methods, byID: byID, onlyModules: a.onlyModules, host: a.host, graph: a.graph.Copies(),
		data: store, instants: new(kv.InstantClock),
		samplers: make([]timing.Sampler, len(program.Routes)), transactions: make([]moduleTransactions, len(program.Modules)),
	}
	e := newVersionState(context.Background(), version)
	e.cut.Store(true)
	t.versionState.Store(e)
	t.session = a.session.Over(table.Config{
		Store: store, Version: version, Gate: t.gate, Begun: beginOperation, TaskClock: a.config.TaskDriver.Clock(),
	})
	t.lease.init()
	t.Lease(math.MaxInt64)
	unhook := a.lease.term.Load().ctx.AfterFunc(func() { t.Lease(0) })
	return t, func() {
		unhook()
		t.Lease(0)
		t.session.Close()
		e.drain()
	}
}

// serveCopy is Serve for relay.CopyOp and opCopyCall.
func (a *Agent) serveCopy(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	stream := rpc.StreamOf(ctx)
	switch {
	case stream == nil:
		return nil, outcome.Refused("%w", errBadHeader)
	case !a.lease.valid():
		return nil, errNoLease
	}
	store, request, err := scratch.NewClient(stream, request)
	if err != nil {
		return nil, outcome.Refused("%w", err)
	}
	if a.leftByCopy.Load() != nil { // Another copy would leave one more goroutine.
		store.Stop(ctx, KeptContext)
		return nil, scratch.ErrStopped
	}
	twin, end := a.newTwin(store)
	defer end()
	defer goroutine.CurrentLabels().Restore()
	mark := &copyMark{process: a, handler: goroutine.Current()}
	mark.store.Store(store)
	worksForCopy.Set(context.Background(), mark)
	defer mark.store.Store(nil)
	defer func() {
		if !a.lease.valid() {
			store.Stop(ctx, scratch.Fault)
		}
	}()

	if op == opCopyCall {
		h, _, err := parseHeader(request, &twin.config.Program.Description)
		if err == nil {
			err = twin.admitCopy(ctx, h.version, twin.methods[h.method].module)
		}
		if err != nil {
			return nil, outcome.Refused("%w", err)
		}
		return twin.serveCall(ctx, request, reply, nil)
	}
	rpc.KeepDeadline(ctx, 0)
	return relay.ServeCopy(ctx, request, reply, func(ctx context.Context, x *relay.Exchange) (relay.Result, error) {
		routes := twin.config.Program.Routes
		if x.Route >= len(routes) {
			return relay.Result{}, outcome.Refused("%w", errBadHeader)
		}
		if err := twin.admitCopy(ctx, x.Version(), routes[x.Route].Module); errors.Is(err, scratch.ErrStopped) {
			return relay.Result{Outcome: relay.Failed}, nil
		} else if err != nil {
			return relay.Result{}, err
		}
		return twin.serveHTTP(ctx, x, nil)
	})
}

// admitCopy is asked by a twin before any work enters it.
func (a *Agent) admitCopy(ctx context.Context, version uint64, module int) error {
	switch {
	case version != a.config.Version:
		return outcome.Refused("this process does not run copies for version %d", version)
	case a.whyBarred(a.scratch(), module) != "":
		return a.stopAt(ctx, module)
	}
	return nil
}

// whyBarred returns "" for a module in which a copy may run.
func (a *Agent) whyBarred(store *scratch.Client, module int) scratch.Cause {
	switch name := a.moduleName(module); {
	case !a.config.Program.Modules[module].Contained:
		return scratch.Cause("module " + name + " is not Contained")
	case slices.Contains(store.Barred(), name):
		return scratch.Cause("module " + name + " is not Contained in both versions")
	}
	return ""
}

func (a *Agent) stopAt(ctx context.Context, module int) error {
	a.scratch().Stop(ctx, a.whyBarred(a.scratch(), module))
	return scratch.ErrStopped
}

// notBound is the error of a call to a method that the agent does not bind.
func (a *Agent) notBound(ctx context.Context, m *decl.Method) error {
	for i := range a.methods {
		if a.scratch() != nil && a.methods[i].binding.Contract() == m {
			return a.stopAt(ctx, a.methods[i].module)
		}
	}
	return decl.NotBound(m)
}

// A twinRouter stops a copy whose call does not get through, since the program may hide that in any answer.
type twinRouter struct {
	Router
	store *scratch.Client
}

func (r twinRouter) Do(ctx context.Context, target route.Target, send func(rpc.Coalescing, bool) error) error {
	defer goroutine.CurrentLabels().Restore()
	worksForCopy.Clear() // The router may start goroutines, which then work for every request.
	err := r.Router.Do(ctx, target, send)
	switch {
	case errors.Is(err, outcome.ErrRefused):
		r.store.Stop(ctx, scratch.Fault)
	case err != nil && ctx.Err() == nil:
		r.store.Stop(ctx, scratch.Lost)
	}
	return err
}
