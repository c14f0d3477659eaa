// Package onebox runs a whole program inside one operating-system process: real
// agents and a real gateway, joined by rpc over pipes, with shared data in memory
// and no manager. It is behind "go run ." and package placewelltest.
package onebox

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/store/walk"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Version is that of every box.
const Version = 1

const forever = math.MaxInt64

// Layout lists the modules of each of a box's processes, which are agents.
type Layout [][]int

// Together returns the layout with all of a program's modules in one process.
func Together(modules int) Layout {
	all := make([]int, modules)
	for i := range all {
		all[i] = i
	}
	return Layout{all}
}

// Config describes a box.
type Config struct {
	Program  *decl.Program
	Settings *settings.Values
	// Intercept, if set, stands between a process and each call that leaves it.
	// Divert can make a call leave that would have stayed.
	Intercept func(method int, send func() error) error
	Divert    *agent.Diversion
	// Undeclared is as in agent.Config.
	Undeclared func(problem error)
	// Store, if set, takes the place of an empty one in memory.
	Store kv.Store
	// TaskDriver is as in agent.Config.
	TaskDriver *task.Driver
	// Uncut leaves the box as a version is before its cut, with its modules open. It is only for copies of requests.
	Uncut bool
}

// Box is a running program.
type Box struct {
	Gateway *gateway.Gateway
	// Agents has one agent for each process of the layout.
	Agents []*agent.Agent

	config  Config
	servers []*rpc.Server
	conns   []*rpc.Conn
	// holders lists, for each module, the processes that are sent its calls.
	holders    atomic.Pointer[[][]int]
	changed    chan struct{}
	stopExpiry func()

	moving sync.Mutex
	layout Layout
}

// Start starts the modules, runs their checks as a deploy would, and makes the cut.
func Start(ctx context.Context, config Config, layout Layout) (*Box, error) {
	b := &Box{config: config, layout: layout, changed: make(chan struct{}, 1)}
	b.route(layout)
	store := cmp.Or[kv.Store](config.Store, memory.New())
	b.stopExpiry = walk.StartExpiries(store, expiriesOf(&config.Program.Description))
	b.Gateway = gateway.New(gateway.Config{Store: store})
	var err error
	for i := range layout {
		err = errors.Join(err, b.addProcess(ctx, i, store))
	}
	if err == nil {
		err = b.Gateway.AddVersion(&control.Release{Version: Version, Program: config.Program.Description}, router{b, -1})
	}
	if err == nil {
		err = b.settle(ctx, control.VersionOrders{Stage: control.Starting}, layout)
	}
	if err == nil && !config.Uncut {
		err = b.settle(ctx, control.VersionOrders{Stage: control.Starting, Check: true}, layout)
	}
	if err == nil && !config.Uncut {
		err = b.settle(ctx, control.VersionOrders{Stage: control.Alone}, layout)
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	b.Gateway.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: Version, Until: forever}})
	return b, nil
}

func expiriesOf(program *control.Program) map[string]time.Duration {
	keepFor := map[string]time.Duration{}
	for _, t := range program.Tables {
		if t.KeepFor > 0 {
			keepFor[t.Name] = t.KeepFor
		}
	}
	return keepFor
}

func (b *Box) addProcess(ctx context.Context, index int, store kv.Store) error {
	a := agent.New(agent.Config{
		Program: b.config.Program, Settings: b.config.Settings, Version: Version, Store: store,
		Router: router{b, index}, Divert: b.config.Divert, Undeclared: b.config.Undeclared, TaskDriver: b.config.TaskDriver,
		Changed: func() {
			sleep.Wake(b.changed)
		},
	})
	a.Lease(forever)
	server := new(rpc.Server)
	server.Handle(route.Service, nil, func(context.Context, rpc.Peer) rpc.Handler { return a.Serve })
	b.Agents, b.servers = append(b.Agents, a), append(b.servers, server)

	near, far := net.Pipe()
	go server.ServeConn(far)
	// A process that a debugger has stopped must not find its calls failed.
	patience := rpc.Patience{Suspect: forever / 4, GiveUp: forever / 4}
	conn, err := new(rpc.Dialer).Connect(ctx, near, rpc.Target{Service: route.Service, Patience: patience})
	if err == nil {
		b.conns = append(b.conns, conn)
	}
	return err
}

// Move changes to another layout with as many processes, as the planner would: it
// starts the new replicas, sends them the calls, and then stops the old.
func (b *Box) Move(ctx context.Context, to Layout) error {
	b.moving.Lock()
	defer b.moving.Unlock()
	both := make(Layout, len(to))
	for i := range to {
		both[i] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.layout[i], to[i]))))
	}
	orders := control.VersionOrders{Stage: control.Alone}
	if err := b.settle(ctx, orders, both); err != nil {
		return err
	}
	b.route(to)
	b.layout = to
	return b.settle(ctx, orders, to)
}

// settle gives each process its orders, and waits until all have carried them out.
func (b *Box) settle(ctx context.Context, orders control.VersionOrders, layout Layout) error {
	for i, a := range b.Agents {
		// Nobody needs the sizes, and with one given the modules start together.
		orders.Slots = []control.Slot{{Modules: layout[i], Sizes: slices.Repeat([]int64{1}, len(layout[i]))}}
		a.Apply(orders)
	}
	for {
		settled := true
		for i, a := range b.Agents {
			status := a.Status()
			if status.Problem != "" {
				return errors.New(status.Problem)
			}
			settled = settled && len(status.Running) == len(layout[i]) && len(status.Busy) == 0 && status.Checked == orders.Check
		}
		if settled {
			return nil
		}
		select {
		case <-b.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Drain ends background work and open-ended streams, as a cut would.
func (b *Box) Drain() {
	for _, a := range b.Agents {
		a.Drain()
	}
}

// Close cancels the calls between processes, and closes every module.
func (b *Box) Close() {
	b.moving.Lock()
	defer b.moving.Unlock()
	b.Drain()
	b.stopExpiry()
	b.Gateway.Close()
	for _, server := range b.servers {
		server.Close()
	}
	for _, a := range b.Agents {
		a.Stop()
	}
	for _, conn := range b.conns {
		conn.Close()
	}
}
