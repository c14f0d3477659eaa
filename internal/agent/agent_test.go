package agent_test

import (
	"context"
	"errors"
	"math"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/state"
)

var (
	outer  = placewell.Method[[]byte, int]("outer.Run")
	inner  = placewell.Method[[]byte, int]("inner.Run")
	counts = state.NewTable[int]("counts")
)

type empty struct{}

func module(c placewell.Contract[[]byte, int], run func(context.Context) error, options ...placewell.Option) placewell.Module {
	name, _, _ := strings.Cut(c.Name(), ".")
	bound := placewell.Bind(c, func(_ *empty, ctx context.Context, _ []byte) (int, error) { return 1, run(ctx) })
	return placewell.Define(name, placewell.New[empty], append(options, bound)...)
}

// process is an agent whose calls go to one peer, which owns every key.
type process struct {
	*agent.Agent
	t    testing.TB
	ctx  context.Context
	peer *rpc.Conn
}

func (p *process) Owns(int, string) bool { return false }

func (p *process) Do(_ context.Context, _ route.Target, send func(rpc.Coalescing, bool) error) error {
	if p.peer == nil {
		return outcome.Refused("no peer")
	}
	return send(rpc.Coalescing{Conn: p.peer}, true)
}

func start(t testing.TB, store kv.Store, modules ...placewell.Module) *process {
	t.Helper()
	program, err := decl.Compile(modules)
	if err != nil {
		t.Fatal(err)
	}
	values, _ := settings.Parse(nil, modules)
	p := &process{t: t}
	p.Agent = agent.New(agent.Config{Program: program, Settings: values, Version: 7, Store: store, Router: p, Changed: func() {}})
	p.Lease(math.MaxInt64)
	p.ctx = p.Context(t.Context())
	t.Cleanup(p.Stop)
	return p
}

// run gives orders, and waits until exactly the modules run.
func (p *process) run(orders control.VersionOrders, modules ...int) {
	p.t.Helper()
	orders.Slots = []control.Slot{{Modules: modules, Sizes: slices.Repeat([]int64{1}, len(modules))}}
	p.Apply(orders)
	must.Eventually(p.t, "the modules run", func() bool { s := p.Status(); return len(s.Running) == len(modules) && len(s.Busy) == 0 })
}

func (p *process) connect(to *process) {
	p.t.Helper()
	server := new(rpc.Server)
	server.Handle(route.Service, nil, func(context.Context, rpc.Peer) rpc.Handler { return to.Serve })
	listener, err := net.Listen("unix", p.t.TempDir()+"/s")
	if err != nil {
		p.t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	p.t.Cleanup(func() { server.Close() })
	conn, err := net.Dial("unix", listener.Addr().String())
	if err == nil {
		p.peer, err = new(rpc.Dialer).Connect(p.t.Context(), conn, rpc.Target{Service: route.Service})
	}
	if err != nil {
		p.t.Fatal(err)
	}
}

func stage(s control.Stage) control.VersionOrders { return control.VersionOrders{Stage: s} }

func write(ctx context.Context) error { return counts.Put(ctx, "k", 1) }

func TestNothingIsWrittenUntilTheCutIsProven(t *testing.T) {
	modules := []placewell.Module{module(inner, write)}
	green, caller := start(t, memory.New(), modules...), start(t, memory.New(), modules...)
	caller.connect(green)
	green.run(stage(control.Starting), 0)
	if _, _, err := counts.Get(green.ctx, "k"); err != nil {
		t.Errorf("a read before the cut: %v", err)
	}
	if _, err := inner.Call(caller.ctx, nil); !placewell.Retryable(err) || !strings.Contains(err.Error(), "before its cut") {
		t.Errorf("a write before the cut: %v", err)
	}
	caller.run(stage(control.Serving))
	if _, err := inner.Call(caller.ctx, nil); err != nil {
		t.Errorf("a write for a caller that knows of the cut: %v", err)
	}
	if placewell.Version(green.ctx) != 7 || placewell.OlderVersionsGone(green.ctx) {
		t.Error("wrong version, or alone too early")
	}
	if green.run(stage(control.Alone), 0); !placewell.OlderVersionsGone(green.ctx) {
		t.Error("not alone")
	}
}

func TestAKeyedCallLeavesForTheKeysOwner(t *testing.T) {
	var replicas int
	open := func(context.Context) (int, error) { replicas++; return replicas, nil }
	who := func(replica int, _ context.Context, _ []byte) (int, error) { return replica, nil }
	m := placewell.Define("both", open, placewell.Bind(outer, who),
		placewell.BindKeyed(inner, who, func(key []byte) string { return string(key) }))
	here, owner := start(t, memory.New(), m), start(t, memory.New(), m)
	here.connect(owner)
	here.run(stage(control.Alone), 0)
	owner.run(stage(control.Alone), 0)
	plain, _ := outer.Call(here.ctx, nil)
	if keyed, err := inner.Call(here.ctx, []byte("k")); plain != 1 || keyed != 2 {
		t.Errorf("a plain call ran in replica %d, and a keyed one in %d: %v", plain, keyed, err)
	}
}

// closer is a module that knows whether it has been closed.
type closer struct{ closed atomic.Bool }

func (c *closer) Close() { c.closed.Store(true) }

func TestNoLocalCallRunsInAClosedReplica(t *testing.T) {
	var runs atomic.Int64
	p := start(t, memory.New(),
		placewell.Define("inner", placewell.New[closer], placewell.Bind(inner, func(c *closer, _ context.Context, _ []byte) (int, error) {
			if runs.Add(1)%10 == 0 {
				time.Sleep(time.Millisecond)
			}
			if c.closed.Load() {
				t.Error("a method ran after Close")
			}
			return 0, nil
		})))
	ctx, stop := context.WithCancel(p.ctx)
	var callers sync.WaitGroup
	for _, from := range []context.Context{p.ctx, p.ctx, ctx} {
		callers.Go(func() {
			for ; ctx.Err() == nil; runtime.Gosched() {
				_, _ = inner.Call(from, nil) // refused while the module is away
			}
		})
	}
	for range 20 {
		before := runs.Load()
		p.run(stage(control.Alone), 0)
		must.Eventually(t, "a run", func() bool { return runs.Load() > before })
		p.run(stage(control.Alone))
	}
	stop()
	callers.Wait()
}

func TestWorkStopsWithTheLease(t *testing.T) {
	var server *process
	var afterwards []error
	waits := module(outer, func(ctx context.Context) error {
		server.Lease(clock.Now().Add(20 * time.Millisecond))
		<-ctx.Done()
		_, err := inner.Call(context.WithoutCancel(ctx), nil)
		afterwards = append(afterwards, err, write(context.WithoutCancel(ctx)))
		server.Lease(math.MaxInt64) // too late to save this call
		return nil
	})
	modules := []placewell.Module{waits, module(inner, func(context.Context) error { return nil })}
	server = start(t, memory.New(), modules...)
	caller := start(t, memory.New(), modules...)
	caller.connect(server)
	server.run(stage(control.Alone), 0, 1)

	if _, err := outer.Call(caller.ctx, nil); !errors.Is(err, placewell.ErrUnknown) {
		t.Errorf("a call that outlived the lease: %v", err)
	}
	server.Lease(clock.Now())
	_, err := inner.Call(caller.ctx, nil)
	for i, err := range append(afterwards, err) {
		if !errors.Is(err, placewell.ErrRefused) || !strings.Contains(err.Error(), "no lease") {
			t.Errorf("operation %d without a lease: %v", i, err)
		}
	}
	server.Lease(math.MaxInt64)
	if _, err := inner.Call(caller.ctx, nil); err != nil {
		t.Errorf("after the lease came back: %v", err)
	}
}

func TestBackgroundWorkRunsBetweenTheCuts(t *testing.T) {
	events := make(chan string, 10)
	p := start(t, memory.New(), module(inner, write, placewell.Background(func(_ *empty, ctx context.Context) error {
		events <- "started"
		<-ctx.Done()
		events <- "stopped"
		return nil
	})))
	expect := func(want string) {
		t.Helper()
		if got := <-events; got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	p.run(stage(control.Starting), 0)
	if time.Sleep(20 * time.Millisecond); len(events) > 0 {
		t.Fatal("it started before the cut")
	}
	p.run(stage(control.Serving), 0)
	expect("started")
	p.Lease(0)
	expect("stopped")
	p.Lease(math.MaxInt64)
	expect("started")
	p.run(stage(control.Draining), 0)
	expect("stopped")
	if _, err := inner.Call(p.ctx, nil); err != nil {
		t.Errorf("a draining version must still take calls: %v", err)
	}
}

func TestAJobMovesWithItsReplica(t *testing.T) {
	var running sync.Mutex
	started := make(chan struct{}, 10)
	m := module(inner, write, placewell.Job("billing", func(_ *empty, ctx context.Context) error {
		if !running.TryLock() {
			t.Error("the job runs twice")
			return nil
		}
		defer running.Unlock()
		started <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	}))
	store := memory.New()
	blue, green := start(t, store, m), start(t, store, m)
	blue.run(stage(control.Alone), 0)
	<-started
	green.run(stage(control.Serving), 0)
	time.Sleep(50 * time.Millisecond)
	blue.run(stage(control.Draining), 0)
	<-started
}

func TestChecks(t *testing.T) {
	check := func(run func(context.Context) error) placewell.Option {
		return placewell.Check(func(_ *empty, ctx context.Context) error { return run(ctx) })
	}
	refusals := 1
	p := start(t, memory.New(),
		module(outer, write, check(func(context.Context) error {
			if refusals--; refusals >= 0 {
				return outcome.Refused("its peer is still starting")
			}
			return nil
		})),
		module(inner, write, check(func(context.Context) error { return errors.New("prices are negative") })))
	orders := control.VersionOrders{Stage: control.Starting, Check: true}
	p.run(orders, 0)
	must.Eventually(t, "the checks pass", func() bool { return p.Status().Checked })
	p.run(orders, 0, 1)
	must.Eventually(t, "a check fails", func() bool {
		return p.Status().Problem == "a check of module inner failed: prices are negative"
	})
	if p.Status().Checked {
		t.Error("checked, though a check failed")
	}
}

func spin(steps int) {
	for x := uint64(1); steps > 0 && x != 0; steps-- {
		x ^= x << 13
		x ^= x >> 7
	}
}

func TestProfile(t *testing.T) {
	var together sync.WaitGroup
	fanOut := module(outer, func(ctx context.Context) error {
		time.Sleep(100 * time.Millisecond)
		var group sync.WaitGroup
		together.Add(2)
		for range 2 {
			group.Go(func() { _, _ = inner.Call(ctx, make([]byte, 1000)) })
		}
		group.Wait()
		together.Add(1)
		_, err := inner.Call(ctx, make([]byte, 1000))
		return err
	})
	busy := module(inner, func(context.Context) error {
		together.Done()
		together.Wait()
		spin(20_000_000)
		return nil
	})
	for _, remote := range []uint64{0, 3} {
		here, there := start(t, memory.New(), fanOut, busy), start(t, memory.New(), fanOut, busy)
		here.SampleFirstRuns()
		there.SampleFirstRuns()
		here.connect(there)
		there.run(stage(control.Alone), 1)
		here.run(stage(control.Alone), []int{0, 1}[:2-remote/3]...)
		if _, err := outer.Call(here.ctx, nil); err != nil {
			t.Fatal(err)
		}
		profile := here.TakeProfile()
		edge := profile.Edges[len(profile.Edges)-1]
		bytes := edge.Bytes
		edge.Bytes = 0
		if want := (control.Edge{Route: control.NoRoute, From: 0, To: 1, Calls: 3, Remote: remote, Overlapped: 1}); edge != want ||
			bytes < 3000 || bytes > 3100 {
			t.Errorf("got %+v and %d bytes, want %+v", edge, bytes, want)
		}
		cpu := map[int]time.Duration{}
		for _, cost := range append(profile.Costs, there.TakeProfile().Costs...) {
			cpu[cost.Method] = cost.CPU / time.Duration(cost.Samples)
		}
		if cpu[0] == 0 || cpu[0] > cpu[1]/2 {
			t.Errorf("a method that sleeps and calls used %v, and one that spins %v", cpu[0], cpu[1])
		}
		if again := here.TakeProfile(); len(again.Edges)+len(again.Costs) > 0 {
			t.Errorf("reported twice: %+v", again)
		}
	}
}

func BenchmarkRemoteCall(b *testing.B) {
	m := module(inner, func(context.Context) error { return nil })
	here, there := start(b, memory.New(), m), start(b, memory.New(), m)
	here.connect(there)
	there.run(stage(control.Alone), 0)
	arg := make([]byte, 128)
	b.ReportAllocs()
	b.SetParallelism(16)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := inner.Call(here.ctx, arg); err != nil {
				b.Error(err)
			}
		}
	})
}
