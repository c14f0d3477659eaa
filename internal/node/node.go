// Package node wires together what runs once on each machine and outlives every
// version: the gateway, the supervisor, and the link to the leading manager that
// brings their orders and the lease.
package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/agent/mirror"
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/gateway/express"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/auditlog"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/node/copier"
	"github.com/placewell/placewell/internal/node/leasing"
	"github.com/placewell/placewell/internal/node/logbook"
	"github.com/placewell/placewell/internal/node/reach"
	"github.com/placewell/placewell/internal/node/supervisor"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/datagram"
	"github.com/placewell/placewell/internal/transport/profiling"
	"github.com/placewell/placewell/internal/transport/rawsock"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Config describes a node.
type Config struct {
	// Machine is complete but for its incarnation, release, boot and KeepKeys.
	Machine control.Machine
	Member  enrol.Member
	// Members accepts other members' connections, and Clients HTTP requests.
	Members net.Listener
	Clients *Port
	// TLS, if set, is for clients.
	TLS       *tls.Config
	Retention ledger.Retention
	Proxies   gateway.Proxies
	Logs      *logbook.Book
	Metrics   *metrics.Registry
	// Notice is how long a stopping node fails its health check before it closes its port.
	Notice time.Duration
	// NoReserve leaves the memory that a rollout needs free between rollouts.
	NoReserve bool
}

type node struct {
	config     Config
	dialer     *rpc.Dialer
	blocklist  *enrol.Blocklist
	store      *kv.Client
	copier     *copier.Copier
	gateway    *gateway.Gateway
	supervisor *supervisor.Supervisor
	locks      *supervisor.Locks
	lease      *leasing.Keeper
	standing   standing
	reach      reach.Checker
	notices    notice.Board
	mirror     mirror.Mirror
	// mirrorOrdered rings when orders ask for copies of requests.
	mirrorOrdered sleep.Bell
	// changed holds a token while the status may differ from the last one sent.
	changed            chan struct{}
	leaving, connected atomic.Bool
	// link is that of the latest session with a leading manager, or nil.
	link atomic.Pointer[finder.Link]
	// saidFarewell is set while the last status sent says that the node is leaving and has no process.
	saidFarewell atomic.Bool
	// turnedAway is the gateway's count as of the last report. It outlasts a connection,
	// so that the next leader hears of the requests that were refused while none led.
	turnedAway atomic.Uint64

	mu      sync.Mutex
	orders  control.Orders
	via     string
	routers map[control.Version]*route.Router
	// opened is set once the modules that it took over when it started are open.
	opened bool
}

// Run runs a node until ctx ends. It then hands its work to other machines, so
// that stopping it fails no request.
func Run(ctx context.Context, config Config) error {
	config.Machine.Incarnation, config.Machine.Release = rand.Uint64()|1, release.Current
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, the address alone tells a restart from a twin.
	config.Machine.KeepKeys = max(config.Retention.Keys, config.Retention.Answers)
	config.Machine.Boot = strings.TrimSpace(string(boot))
	credential, err := config.Member.Join(ctx)
	if err != nil {
		return err
	}
	forProcesses, err := config.Member.JoinProcesses(ctx, credential)
	if err != nil {
		return err
	}
	blocklist, err := enrol.OpenBlocklist(config.Member.Dir, credential)
	if err != nil {
		return err
	}
	blobs, err := blob.Open(filepath.Join(config.Member.Dir, "binaries"))
	if err != nil {
		return err
	}
	locks, err := supervisor.OpenLocks(config.Member.Dir, config.Machine.Address)
	if err != nil {
		return err
	}
	defer locks.Close()
	if config.Machine.Home, err = readHome(config.Member.Dir); err != nil {
		return err
	}
	copies, err := copied.NewFile()
	if err != nil {
		return err
	}
	defer copies.Close()
	datagrams := datagram.ListenBeside(config.Members)
	defer datagrams.Close()
	n := &node{
		config: config, blocklist: blocklist, dialer: &rpc.Dialer{Credential: credential, From: config.Member.From, Datagrams: datagrams},
		changed: make(chan struct{}, 1), routers: map[control.Version]*route.Router{}, locks: locks,
	}
	n.notices.Changed = n.notify
	n.store = kv.NewClient(n.dialer, config.Machine.Incarnation)
	defer n.store.Close()
	n.copier = copier.New(copier.Config{
		File: copies, Store: n.store, Dialer: n.dialer, Limit: min(config.Machine.ModuleMemory/2, copied.MaxBytes), Notices: &n.notices,
	})
	n.gateway = gateway.New(gateway.Config{
		Store: n.store, Failures: config.Logs.Failures, Retention: config.Retention, Notices: &n.notices, Changed: n.notify,
		Throttle: config.Clients.throttle, Ignored: config.Clients.takeIgnored,
		Proxies: config.Proxies, SpoolDir: config.Member.Dir, Cores: int(config.Machine.Cores),
	})
	defer n.gateway.Close()
	n.mirror.Gateway, n.mirror.Source = n.gateway, scratch.ReadOnly(n.store)
	defer n.mirror.Follow(0, nil)
	witness, err := auditlog.NewWitness(ctx, slog.Default(), config.Member.Dir, auditlog.ToLeader(n.dialer, config.Member.Managers))
	if err != nil {
		return err
	}
	n.supervisor = supervisor.New(supervisor.Config{
		Machine: config.Machine, Listen: config.Members.Addr().String(), Dialer: n.dialer, Queueing: n.gateway.TakeQueueing,
		Blobs: blobs, Locks: locks, Logs: config.Logs, Credential: forProcesses, NoReserve: config.NoReserve, Notices: &n.notices, Changed: n.notify,
		Copies: copies, Witness: witness.See,
	})
	n.standing.doubt = n.supervisor.Doubt
	n.standing.publish = func(rights lease.Rights) {
		// Processes hear first, so that they are leased by the time a request arrives.
		n.supervisor.SetRights(rights)
		n.gateway.SetRights(rights)
	}
	n.lease = leasing.New(config.Machine.Incarnation, func(rights lease.Rights) { n.standing.takeRights(clock.Now(), rights) })
	config.Metrics.Add(n.measure)
	config.Metrics.Add(n.copier.Measure)
	n.addProgramMetrics(config.Metrics)
	members := &rpc.Server{Credential: credential, Incarnation: config.Machine.Incarnation, Witness: witness.See}
	reach.Serve(members, n.dialer)
	n.reach = reach.Checker{Dialer: n.dialer, Server: members, Listen: n.supervisor.ListenForPeers, Changed: n.noteReach}
	blobs.ServeDownloads(members)
	n.copier.Serve(members)
	config.Logs.Serve(members)
	profiling.Serve(ctx, members)
	return n.serve(ctx, members)
}

func (n *node) serve(ctx context.Context, members *rpc.Server) error {
	clients := express.New(n.gateway.Server(), n.gateway)
	// The link outlives ctx, since draining needs both orders and the lease.
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return members.Serve(n.config.Members) })
	group.Go(func() error { return clients.Serve(n.clientListener()) })
	group.Go(func() error { n.followManager(linked); return nil })
	group.Go(func() error { n.copier.Run(linked); return nil })
	group.Go(func() error { n.watchIsolation(linked); return nil })
	group.Go(func() error {
		<-ctx.Done()
		defer unlink()
		n.leave(clients)
		n.supervisor.Close()
		n.awaitFarewell()
		return members.Close()
	})
	slog.Info("node is up", "name", n.config.Machine.Name, "gateway", n.config.Machine.Gateway)
	return group.Wait()
}

func (n *node) clientListener() net.Listener {
	listener := rawsock.Listener{Listener: n.config.Clients}
	if n.config.TLS == nil {
		n.config.Clients.noteHandshake = n.gateway.NoteHandshake
		return listener
	}
	turns := newTLSTurns(max(int(n.config.Machine.Cores), 1), n.gateway.Tight)
	n.config.Clients.noteHandshake = func(late time.Duration) {
		if turns.crowded() {
			late = max(late, tightWait)
		}
		n.gateway.NoteHandshake(late)
	}
	return turns.listen(listener, n.config.TLS)
}

func (n *node) notify() {
	sleep.Wake(n.changed)
}
