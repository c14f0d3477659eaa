// Package node wires together what runs once on each machine and outlives every
// version: the gateway, the supervisor, and the link to the leading manager that
// brings their orders and the lease.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/blob"
	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/enrol"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/lease"
	"github.com/placewell/placewell/internal/ledger"
	"github.com/placewell/placewell/internal/logbook"
	"github.com/placewell/placewell/internal/metrics"
	"github.com/placewell/placewell/internal/profiling"
	"github.com/placewell/placewell/internal/quiet"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/rpc"
	"github.com/placewell/placewell/internal/supervisor"
)

// leaveTimeout bounds each step of a shutdown: waiting for the modules to be
// moved away, and for the requests in flight.
const leaveTimeout = time.Minute

// Config describes a node.
type Config struct {
	// Machine is complete but for its incarnation.
	Machine control.Machine
	Member  enrol.Member
	// Members accepts other members' connections, and Clients HTTP requests.
	Members, Clients net.Listener
	// TLS, if set, is for clients.
	TLS       *tls.Config
	Retention ledger.Retention
	Logs      *logbook.Book
	Metrics   *metrics.Registry
}

type node struct {
	config     Config
	dialer     *rpc.Dialer
	store      *kv.Client
	gateway    *gateway.Gateway
	supervisor *supervisor.Supervisor
	lease      *leaseKeeper
	cpu        func() time.Duration
	// changed holds a token while the status may differ from the last one sent.
	changed            chan struct{}
	leaving, connected atomic.Bool

	mu      sync.Mutex
	orders  control.Orders
	routers map[control.Version]*route.Router
}

// Run runs a node until ctx ends. It then hands its work to other machines, so
// that stopping it fails no request.
func Run(ctx context.Context, config Config) error {
	config.Machine.Incarnation = rand.Uint64() | 1
	credential, err := config.Member.Join(ctx)
	if err != nil {
		return err
	}
	forProcesses, err := config.Member.JoinProcesses(ctx, credential)
	if err != nil {
		return err
	}
	blobs, err := blob.Open(filepath.Join(config.Member.Dir, "binaries"))
	if err != nil {
		return err
	}
	n := &node{
		config: config, dialer: &rpc.Dialer{Credential: credential, From: config.Member.From},
		changed: make(chan struct{}, 1), routers: map[control.Version]*route.Router{},
	}
	n.store = kv.NewClient(n.dialer, config.Machine.Incarnation)
	defer n.store.Close()
	n.gateway = gateway.New(gateway.Config{Store: n.store, Retention: config.Retention, Changed: n.notify})
	defer n.gateway.Close()
	n.supervisor = supervisor.New(supervisor.Config{
		Machine: config.Machine, Listen: config.Members.Addr().String(), Dialer: n.dialer,
		Blobs: blobs, Logs: config.Logs, Credential: forProcesses, Changed: n.notify,
	})
	n.cpu = cpuMeter(config.Machine.Cores, n.supervisor.CPU)
	n.lease = newLeaseKeeper(config.Machine.Incarnation, func(rights lease.Rights) {
		// Processes hear first, so that they are leased by the time a request arrives.
		n.supervisor.SetRights(rights)
		n.gateway.SetRights(rights)
	})
	config.Metrics.Add(n.measure)
	members := &rpc.Server{Credential: credential}
	blobs.ServeDownloads(members)
	config.Logs.Serve(members)
	profiling.Serve(ctx, members)
	return n.serve(ctx, members)
}

func (n *node) serve(ctx context.Context, members *rpc.Server) error {
	clients := n.gateway.Server()
	clients.TLSConfig = n.config.TLS
	// The link outlives ctx, since draining needs both orders and the lease.
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return members.Serve(n.config.Members) })
	group.Go(func() error { return n.serveClients(clients) })
	group.Go(func() error { n.followManager(linked); return nil })
	group.Go(func() error {
		<-ctx.Done()
		defer unlink()
		n.leave()
		limited, cancel := context.WithTimeout(linked, leaveTimeout)
		defer cancel()
		err := clients.Shutdown(limited)
		n.supervisor.Close()
		return errors.Join(err, members.Close())
	})
	slog.Info("node is up", "name", n.config.Machine.Name, "gateway", n.config.Machine.Gateway)
	return group.Wait()
}

func (n *node) serveClients(server *http.Server) (err error) {
	listener := quiet.Listener{Listener: n.config.Clients}
	if server.TLSConfig != nil {
		err = server.ServeTLS(listener, "", "")
	} else {
		err = server.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// leave fails the health check, and waits until the manager has moved every
// module elsewhere, or cannot.
func (n *node) leave() {
	slog.Info("moving work to other machines before stopping")
	n.leaving.Store(true)
	n.gateway.SetLeaving()
	n.notify()
	busy := func(v control.VersionStatus) bool {
		return slices.ContainsFunc(v.Processes, func(p control.ProcessStatus) bool { return len(p.Running)+len(p.Busy) > 0 })
	}
	for giveUp := time.Now().Add(leaveTimeout); n.connected.Load() && time.Now().Before(giveUp); time.Sleep(100 * time.Millisecond) {
		if !slices.ContainsFunc(n.supervisor.Status(), busy) {
			return
		}
	}
}

func (n *node) notify() {
	select {
	case n.changed <- struct{}{}:
	default:
	}
}
