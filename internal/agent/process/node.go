package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/growth"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/garbage"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/cluster/scrape"
	"github.com/placewell/placewell/internal/cluster/testimony"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/batchpoll"
	"github.com/placewell/placewell/internal/transport/datagram"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/profiling"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// orphanGrace is how long a process whose node has gone may take to close.
	orphanGrace = 2 * time.Second
	// drainOver is how long a stopping process may take to tell all its callers, and so may get new calls.
	drainOver = 6 * time.Second
	// statusGap spaces out statuses, so that a burst of changes sends few.
	statusGap = 5 * time.Millisecond
	forever   = 100 * 365 * 24 * time.Hour
)

// member is a process of a node. One goroutine follows the node's orders, one
// tells it the status, one sends it profiles, and one the records of failures.
type member struct {
	node       *rpc.Conn
	agent      *agent.Agent
	watchdog   *agent.Watchdog
	router     *route.Router
	store      *kv.Client
	credential *pki.Credential
	server     *rpc.Server
	failures   *failure.Book
	growth     growth.Meter

	changed     chan struct{}
	reportEvery atomic.Int64
	// longestRequest is the program's longest timeout, and unrequested is set while no gateway has a request in flight to the version.
	longestRequest time.Duration
	unrequested    atomic.Bool
	// applying is held to apply orders, and for good once the process stops.
	applying chan struct{}
}

func serveNode(ctx context.Context, program *decl.Program) error {
	// The node reads the log. If it is killed, a line must not end this process before its modules have closed.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	syscall.CloseOnExec(control.LockFD) // The next node should wait for this process, and not for its children.
	syscall.CloseOnExec(control.CopiesFD)
	conn, connErr := inherit(control.ControlFD, net.FileConn)
	peers, peersErr := inherit(control.PeerFD, net.FileListener)
	locals, localsErr := inherit(control.LocalFD, net.FileListener)
	if err := errors.Join(connErr, peersErr, localsErr); err != nil {
		return fmt.Errorf("only a node may set %s=%s: %w", control.RoleEnv, control.RoleAgent, err)
	}
	// A node that is only paused will come back, and the lease covers the wait.
	target := rpc.Target{Service: control.NodeService, Patience: rpc.Patience{Suspect: forever, GiveUp: forever}}
	node, err := new(rpc.Dialer).Connect(ctx, conn, target)
	if err != nil {
		return fmt.Errorf("connecting to the node: %w", err)
	}
	defer endGroupIfOrphaned(node)
	// An earlier node drops what it does not know of the program's description, such as that a route is atomic.
	if node.Release() < program.Description.Release {
		return fmt.Errorf("the program is built with %s, and its node runs %s; upgrade the node", program.Description.Release, node.Release())
	}
	m, orders, err := join(ctx, node, program, datagram.ListenBeside(peers))
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if heap, err := strconv.ParseInt(os.Getenv(control.HeapEnv), 10, 64); err == nil {
		garbage.Expect(heap)
	}
	garbage.Limit()
	go testimony.Give(context.WithoutCancel(ctx), node, func(context.Context) (kv.Testimonies, error) { return m.store.Testimonies(), nil })
	m.apply(control.ProcessOrders{}, orders)

	failed := make(chan error, 3)
	go func() { failed <- m.server.Serve(peers) }()
	go func() { failed <- m.server.Serve(locals) }()
	go func() { failed <- m.follow(orders) }()
	go m.tell()
	go m.report()
	go m.watchGrowth()
	go m.tellFailures()
	go batchpoll.Run(ctx)
	go m.watchdog.Run(context.WithoutCancel(ctx)) // a process that is stopping needs it too

	select {
	case <-ctx.Done():
	case err = <-failed:
	}
	var stopErr error
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		stopErr = m.stop()
	}()
	select {
	case <-stopped:
		return errors.Join(err, stopErr)
	case <-node.Done():
		m.agent.Lease(0)
		select {
		case <-stopped:
		case <-time.After(orphanGrace):
		}
		return err
	}
}

// endGroupIfOrphaned kills this process with the programs that it has started, if no node is left to do that.
func endGroupIfOrphaned(node *rpc.Conn) {
	if err := node.Err(); err != nil && syscall.Getpgrp() == os.Getpid() {
		slog.Error("ending this process and its helpers, since the node has gone", "cause", err)
		_ = syscall.Kill(-os.Getpid(), syscall.SIGKILL) // a process may signal its own group
	}
}

// inherit takes over a descriptor, so that a child process will not get it.
func inherit[T any](fd uintptr, open func(*os.File) (T, error)) (T, error) {
	f := os.NewFile(fd, fmt.Sprint("descriptor ", fd))
	defer f.Close()
	return open(f)
}

// join makes the member from the node's first orders, which it returns.
func join(ctx context.Context, node *rpc.Conn, program *decl.Program, datagrams *datagram.Port) (*member, control.ProcessOrders, error) {
	var orders control.ProcessOrders
	setup, err := control.StartProcess.Call(ctx, node, control.None{})
	if err == nil {
		orders, err = control.WatchProcess.Call(ctx, node, 0)
	}
	if err != nil {
		return nil, orders, fmt.Errorf("asking the node for orders: %w", err)
	}
	if len(orders.Versions) != 1 || orders.Versions[0].Release == nil {
		return nil, orders, errors.New("the node's first orders name no release")
	}
	release := orders.Versions[0].Release
	values, err := settings.Parse(release.Config, program.Modules)
	if err != nil {
		return nil, orders, err
	}
	if err := program.Description.CheckAgainst(&release.Program); err != nil {
		return nil, orders, err
	}
	m := &member{node: node, changed: make(chan struct{}, 1), applying: make(chan struct{}, 1)}
	m.longestRequest = program.Description.LongestTimeout()
	m.growth.Code, m.growth.InCalls = program.Description.Code, rpc.HeldBytes
	if m.credential, err = pki.Decode(orders.Credential); err != nil {
		return nil, orders, err
	}
	var copies *copied.View
	if slices.ContainsFunc(program.Description.Tables, func(t schema.Table) bool { return t.MaxAge > 0 }) {
		if copies, err = inherit(control.CopiesFD, copied.OpenView); err != nil {
			return nil, orders, err
		}
	}
	dialer := &rpc.Dialer{Credential: m.credential, From: setup.DialFrom, Datagrams: datagrams}
	m.credential.Revoke(orders.Revoked)
	m.store = kv.NewClient(dialer, setup.Incarnation)
	m.router = route.New(route.Config{
		Dialer: dialer, Version: release.Version, Program: &program.Description,
		Machine: setup.Machine, Self: setup.Incarnation, Changed: m.touch,
	})
	m.failures = failure.NewBook(failureCapacity)
	m.agent = agent.New(agent.Config{
		Program: program, Settings: values, Version: release.Version, Machine: setup.Machine,
		Store: m.store, Copies: copies, Router: m.router, Failures: m.failures, Yield: true, PaceHeap: m.paceHeap, Changed: m.touch,
		Admit: func(ctx context.Context) (control.Version, error) {
			return control.Admit.Call(ctx, node, control.None{})
		},
	})
	m.watchdog = m.agent.NewWatchdog(m.router)
	m.growth.Calls = m.watchdog.LiveCalls
	m.server = &rpc.Server{Credential: m.credential, Datagrams: datagrams, Version: release.Version, Incarnation: setup.Incarnation, DrainOver: drainOver}
	m.server.Pressure, m.server.Witness = new(cores.Gauge).Pressure, m.witness
	m.server.Handle(route.Service, []pki.Role{pki.Node, pki.Process}, func(context.Context, rpc.Peer) rpc.Handler { return m.watchdog.Serve })
	profiling.Serve(ctx, m.server)
	scrape.Serve(m.server)
	m.serveImports(values)
	return m, orders, nil
}

func (m *member) follow(have control.ProcessOrders) error {
	for {
		next, err := control.WatchProcess.Call(context.Background(), m.node, have.Sequence)
		if err != nil {
			return fmt.Errorf("the node has gone: %w", err)
		}
		if len(next.Versions) != 1 {
			return fmt.Errorf("the node sent orders for %d versions", len(next.Versions))
		}
		next.Orders = next.Over(have.Orders)
		m.apply(have, next)
		have = next
	}
}

func (m *member) apply(old, now control.ProcessOrders) {
	orders := now.Versions[0]
	// A version that was replaced while its lease had lapsed must not work again for even a moment.
	m.unlessStopping(m.agent.StepDown, orders)
	m.agent.ServeUntil(now.ServesUntil)
	m.agent.Lease(now.LeasedUntil)
	m.unrequested.Store(orders.Settle || orders.Stage == control.Standby)
	m.reportEvery.Store(int64(now.ReportEvery))
	if len(old.Credential) > 0 && string(now.Credential) != string(old.Credential) {
		if err := m.credential.Replace(now.Credential); err != nil {
			slog.Error("the node sent a credential that cannot be used", "error", err)
		}
	}
	if now.Revoked != old.Revoked {
		m.credential.Revoke(now.Revoked)
	}
	m.store.SetGenerations(now.Generations)
	if now.Stores != old.Stores {
		m.store.SetMap(now.Stores)
	}
	before := old.Find(orders.Version)
	if len(old.Versions) > 0 && before.Version == 0 { // a rollback has adopted the process
		m.server.AddVersion(orders.Version)
		m.router.SetVersion(orders.Version)
	}
	if orders.Routes != before.Routes || orders.Peers != before.Peers {
		m.router.Update(orders.Routes, orders.Peers)
	}
	m.router.Steer(orders.Steering)
	if !m.unlessStopping(m.agent.Apply, orders) {
		m.agent.Bequeath(orders)
	}
	if len(old.Yield) == 0 {
		for _, module := range now.Yield {
			go m.agent.Yield(module)
		}
	}
}

// unlessStopping passes orders on. A stopping process still needs its lease and routes, but starts nothing.
func (m *member) unlessStopping(follow func(control.VersionOrders), orders control.VersionOrders) (followed bool) {
	select {
	case m.applying <- struct{}{}:
		follow(orders)
		<-m.applying
		return true
	default:
		return false
	}
}

func (m *member) paceHeap(ctx context.Context, bytes int64) {
	_, _ = control.ResizeHeap.Call(ctx, m.node, bytes) // After a failure, the node paces the process with signals alone.
}

func (m *member) touch() {
	sleep.Wake(m.changed)
}

func (m *member) tell() {
	var told *control.ProcessStatus
	for range m.changed {
		status := m.agent.Status()
		status.Clip()
		status.HasMetrics = scrape.Handler.Load() != nil
		m.growth.Annotate(&status)
		status.Connected, status.Silent = m.router.Connected(), m.router.Silent()
		status.Sick, status.Withdrawn = m.watchdog.Sick(), m.watchdog.Withdrawn()
		if reflect.DeepEqual(&status, told) {
			continue
		}
		if _, err := control.TellProcess.Call(context.Background(), m.node, status); err != nil {
			return // follow reports it
		}
		told = &status
		time.Sleep(statusGap)
	}
}

func (m *member) report() {
	for m.node.Err() == nil {
		every := time.Duration(m.reportEvery.Load())
		if every <= 0 {
			every = time.Second
		}
		time.Sleep(every)
		m.sendProfile()
	}
}

// watchGrowth has its own period, since that of reports grows with the fleet.
func (m *member) watchGrowth() {
	for m.node.Err() == nil {
		time.Sleep(growth.CheckEvery)
		if m.growth.Check(m.agent.Status()) {
			m.touch()
		}
	}
}

func (m *member) sendProfile() {
	profile := m.agent.TakeProfile()
	profile.NoStore = m.store.Unreachable()
	if profile.NoStore || len(profile.Edges)+len(profile.Costs)+len(profile.Times)+len(profile.Signals) > 0 {
		_, _ = control.SendProfile.Call(context.Background(), m.node, profile) // losing one is harmless
	}
}

// stop lets the calls under way finish, and the work that they leave behind, with every module still there for them to
// call, and then closes the modules. The node bounds the whole by the longest route
// timeout, which may be a day, so the closing has a limit of its own.
func (m *member) stop() error {
	m.applying <- struct{}{}
	m.agent.Drain()
	go testimony.Leave(m.node, m.store.Testimonies()) // It may be killed before it has closed.
	lastCall := time.Now().Add(drainOver)
	outOfTime := func() bool {
		since := time.Since(lastCall)
		return since > m.longestRequest || since > 0 && m.unrequested.Load()
	}
	return stopInOrder(m.agent, m.watchdog, outOfTime, func() {
		_ = m.server.Shutdown(context.Background()) // it fails only if its ctx ends
	}, func() {
		m.sendProfile()
		m.sendFailures()
		m.agent.Stop()
		m.router.Close()
		m.store.Close()
		testimony.Leave(m.node, m.store.Testimonies())
	})
}
