// Package manager is the control plane's wiring: it connects the pure decisions
// of packages lease, rollout and planner to the replicated log and to the nodes.
//
// Every manager keeps the log and the binaries. The one that leads also has a
// leaderState, which holds all soft state and lasts for one term. Its jobs run
// side by side, so that none delays a lease:
//
//	nodes.go           answers nodes: leases, statuses, reports
//	roster.go          logs who holds a lease, before the first is granted
//	inventory.go       logs the machines, so that a dead one stays listed
//	tunnels.go         gives up the lead if most nodes have no direct path
//	rollout_runner.go  steps the active rollout
//	placer.go          runs one version's planner
//	orders.go          turns plans into each node's orders
//	storekeeper/       keeps the shard map, and looks after the shards
//	upgrade.go         raises the log's format once every manager is upgraded
//	revoke.go          logs revocations, and takes them to managers and stores
//	healing.go         polls the managers and stores, and gives dead members' seats to spares
//	commands.go        answers operators
package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/cluster/tunnel"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/profiling"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// logBytes sizes the log, in memory and on disk. Entries replace whole records,
// so a snapshot is as cheap as a long log for a manager that is behind.
const logBytes = 1 << 20

// LogDir is the subdirectory that holds a manager's replica.
const LogDir = "log"

// Config describes one manager.
type Config struct {
	Dir      string
	Listener net.Listener
	// Address is where others reach Listener, and is one of Managers unless that is empty, as for a spare.
	Address    string
	Managers   []string
	Credential *pki.Credential
	Dialer     *rpc.Dialer
	// Authority proves revocations and seals settings. Former, if set, opens those of a backup that it sealed.
	Authority, Former *pki.Authority
	// Lease replaces lease.DefaultLength. Only a cluster's first leader reads it.
	Lease time.Duration
	// RollbackWindow, if set, replaces schema.RollbackWindow while this manager leads.
	RollbackWindow time.Duration
	// Standby is how long an old version is kept warm while this manager leads. It may be 0.
	Standby time.Duration
	// Presence, if set, lets the leader poll this manager.
	Presence *presence.Agent
	// HealAfter, if set, replaces heal.DefaultDelay while this manager leads.
	HealAfter time.Duration
	// KeepMark is as in replica.Config.
	KeepMark bool
	// HoldLeads leaves each shard's lead where it is. Turn it on only in a simulation, where the leads would otherwise
	// move by the real host's load and time (journal/bugs/simulation-follows-the-real-hosts-load.md).
	HoldLeads bool
	// Logger defaults to slog.Default.
	Logger  *slog.Logger
	Metrics *metrics.Registry
}

type manager struct {
	Config
	group      *replica.Group
	blobs      *blob.Store
	blocklist  *enrol.Blocklist
	hearsay    enrol.Hearsay
	directory  *directory
	sightings  sightings
	tunnels    tunnel.Server
	countdowns countdownFollower
	// resigned is when watchPaths last gave up the lead.
	resigned time.Time
	// leaderState is nil unless this manager leads.
	leaderState atomic.Pointer[leaderState]
	// leadership rings when the answer to finder.OpLeader may have changed.
	leadership sleep.Bell
}

// Run runs a manager until ctx ends or its disk fails. It closes the listener.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	m := &manager{Config: config, directory: newDirectory(config.Dialer)}
	defer m.directory.close()
	m.Lease, m.Logger = cmp.Or(m.Lease, lease.DefaultLength), cmp.Or(m.Logger, slog.Default())
	m.tunnels.Dialer, m.tunnels.Leader = m.Dialer, m.followed
	m.countdowns.leaders = rpc.NewPool(m.Dialer, rpc.Target{Role: pki.Manager, Service: countdownService, ByName: true})
	defer m.countdowns.leaders.Close()
	m.countdowns.leader = m.followed
	var err error
	if m.blobs, err = blob.Open(filepath.Join(m.Dir, "binaries")); err != nil {
		return err
	}
	if m.blocklist, err = enrol.OpenBlocklist(m.Dir, m.Credential); err != nil {
		return err
	}
	server := &rpc.Server{Credential: m.Credential}
	opened := make(chan struct{})
	m.group, err = replica.Open(replica.Config{
		Dir: filepath.Join(m.Dir, LogDir), Address: m.Address, Members: m.Managers, KeepMark: m.KeepMark,
		Role: pki.Manager, Dialer: m.Dialer, Server: server, Logger: m.Logger, LogBytes: logBytes, Found: m.checkFounder,
		CatchUp: func(ctx context.Context, others []string) error {
			<-opened
			return m.catchUp(ctx, others)
		},
	}, records.Machine{})
	if err != nil {
		return fmt.Errorf("opening the managers' log: %w", err)
	}
	close(opened)

	m.Metrics.Add(m.measure)
	m.Metrics.SetHealth(m.group.Healthy)
	m.blobs.Serve(server)
	m.blocklist.Serve(server)
	m.hearsay.Serve(server, m.Authority)
	profiling.Serve(ctx, server)
	server.Handle(control.FleetService, []pki.Role{pki.Node}, func(conn context.Context, peer rpc.Peer) rpc.Handler {
		m.learnGeneration(peer.Identity)
		return m.acceptNode(conn, peer)
	})
	server.Handle(admin.Service, pki.Operators(), m.acceptOperator())
	if err := m.serveAudit(ctx, server); err != nil {
		return errors.Join(err, m.group.Close())
	}
	server.Handle(binariesService, []pki.Role{pki.Manager}, m.binaryHolder().Accept)
	counts := rpc.NewMux()
	lease.Count.Handle(counts, m.ownCountdown)
	server.Handle(countdownService, []pki.Role{pki.Manager}, counts.Accept)
	server.Handle(presence.HelloService, []pki.Role{pki.Manager, pki.Store}, m.acceptHello)
	m.serveLatestRevocations(server)
	enrol.Serve(server, m.Authority, m.learnRevocations)
	m.Presence.Start(ctx, server, func() replica.Status {
		status, _ := m.group.Status()
		return status
	})
	m.Credential.SetMembership(m)

	jobs, ctx := errgroup.WithContext(ctx)
	served := make(chan error, 1)
	go func() { served <- server.Serve(m.Listener) }()
	jobs.Go(func() error { return m.followLeadership(ctx) })
	jobs.Go(func() error { return m.keepBinaries(ctx) })
	jobs.Go(func() error {
		select {
		case err := <-served:
			return err
		case <-m.group.Done():
			return errors.New("the managers' log has stopped")
		case <-ctx.Done():
			return nil
		}
	})
	// The log closes before the server, which it needs to hand over leadership.
	return errors.Join(jobs.Wait(), m.group.Close(), server.Close())
}

// followLeadership runs a leaderState for each term in which this manager leads.
func (m *manager) followLeadership(ctx context.Context) error {
	var last uint64
	for ctx.Err() == nil {
		status, changed := m.group.Status()
		m.leadership.Ring()
		if !status.Leading {
			sleep.AtMost(ctx, time.Hour, changed)
			continue
		}
		err := m.lead(ctx, status.Term, status.Term == last)
		if errors.Is(err, records.ErrFormat) {
			return err
		}
		m.Logger.Info("no longer leading", "term", status.Term, "cause", err)
		last = status.Term
		sleep.AtMost(ctx, 50*time.Millisecond, changed)
	}
	return nil
}

// lead runs the leader's jobs for one term, and returns why it ended.
func (m *manager) lead(ctx context.Context, term uint64, again bool) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		for ctx.Err() == nil {
			status, changed := m.group.Status()
			if !status.Leading || status.Term != term {
				end(errors.New("leadership was lost"))
			}
			sleep.AtMost(ctx, time.Hour, changed)
		}
	}()
	if again {
		// Whatever the last leader left undecided comes before this in the log.
		if err := records.Commit(ctx, m.group, term, records.Previous); err != nil {
			return err
		}
	}
	r := &leaderState{manager: m, term: term, began: time.Now(), ctx: ctx, end: end, deciding: sleep.NewMutex()}
	if err := r.load(); err != nil {
		return err
	}
	m.Logger.Info("leading", "term", term, "serving", r.state().Serving.Version)
	m.leaderState.Store(r)
	m.leadership.Ring()
	r.run()
	m.leaderState.Store(nil)
	return context.Cause(ctx)
}

// leading returns the present leaderState, or a refusal.
func (m *manager) leading() (*leaderState, error) {
	if r := m.leaderState.Load(); r != nil && r.ctx.Err() == nil {
		return r, nil
	}
	return nil, outcome.Refused("manager %s does not lead", m.Address)
}

// whoLeads answers finder.OpLeader.
func (m *manager) whoLeads(ctx context.Context, known finder.Leadership) (finder.Leadership, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for {
		changed := m.leadership.Next()
		status, _ := m.group.Status()
		_, err := m.leading()
		said := finder.Leadership{Leading: err == nil, Leader: status.Leader, Waiting: status.Waiting, Address: m.Address}
		if !status.Bootstrapped {
			said.Leader = m.Presence.Leader() // A spare shows the way to whoever knows only former managers.
		}
		if said.Differs(known) || said.Leading || !sleep.AtMost(ctx, time.Hour, changed) {
			said.Cluster = m.Cluster()
			return said, nil
		}
	}
}
