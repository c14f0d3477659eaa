// Package store is a shard server. It gathers the fleet's small operations into
// batches, has package shard decide them, and has an engine make them durable.
//
// One goroutine runs the batches of writes, a few run those of reads, one sends
// receipts, two resolve transactions, and one moves slots to other shards. A server holds no state that
// matters: after any failure, clients send their writes again, to whichever server then serves.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/engine/postgres"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/profiling"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Config describes one shard server. With neither Replicas nor Postgres, it is a spare.
type Config struct {
	Listener   net.Listener
	Credential *pki.Credential
	Dialer     *rpc.Dialer  // its port for datagrams is the server's too
	Logger     *slog.Logger // default slog.Default()
	Metrics    *metrics.Registry
	// Register, if set, adds other services to the server.
	Register func(*rpc.Server)
	// Announce, if set, is called before the server accepts connections. Status is nil on PostgreSQL.
	// A server that announces itself has managers, and waits for their word before it serves the rows that it starts with.
	Announce func(ctx context.Context, server *rpc.Server, status func() replica.Status)
	// Vacate must have the server stopped, and started again with an empty Dir. A restore calls it, and it must not wait.
	Vacate func()

	// Replicas are the addresses of an embedded shard's servers, and Address is
	// this one's. Dir holds its data, or a PostgreSQL server's note of its last commit.
	Replicas     []string
	Address, Dir string
	// CacheBytes sizes the embedded engine's block cache. The default is 256 MiB.
	CacheBytes int64
	// KeepMark is as in replica.Config. The server then keeps its last commit there too, on either engine.
	KeepMark bool

	// Postgres is the connection string of the shard's database.
	Postgres string
	// PostgresNoFailover lets it run without a synchronous standby, so that no commit waits
	// for one. It is off because a standby that is promoted could then lack acknowledged writes.
	// Turn it on only where none is ever promoted (journal/postgres-durability.md).
	PostgresNoFailover bool
}

type server struct {
	engine        engine.Engine
	peers         *manage.Client // reaches other shards
	log           *slog.Logger
	writes        queue
	reads, ranges readLane
	read, written batches
	writeLimit    batchLimit
	guessed       atomic.Int64
	arrivals      arrivals
	keyTurns      keyTurns
	lockWaits     lockWaits
	resolver      resolver
	listTurn      restingTurn
	choreTurn     restingTurn
	followTurn    restingTurn
	intakeTurn    restingTurn
	relay         *relay
	forwarder     forwarder
	giving        chan struct{} // wakes the mover
	history       history
	required      requirements
	counting      atomic.Pointer[slotCount]
	backups       backups
	wallClock     wallClock
	seen          kv.InstantClock // of every state of its own shard that it has read or made
	failing       atomic.Bool
	stopped       atomic.Bool     // as the shard was last found
	hasShard      atomic.Bool     // once its database has been seen to
	snapshots     atomic.Int32    // that are open
	working       context.Context // ends before the engine is closed
}

// Run serves until ctx ends, which gives nil, or the engine fails. It closes the
// listener.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	listener := &rpc.Server{Credential: config.Credential, Datagrams: config.Dialer.Datagrams}
	dir, last, err := readClockFile(config)
	if err != nil {
		return err
	}
	told := openLastTold(config)
	defer told.close()
	relay := newRelay(told)
	storage, err := open(config, listener, relay)
	if err != nil {
		return err
	}
	s := &server{
		engine: storage, peers: manage.NewClient(config.Dialer, rand.Uint64()), log: config.Logger, relay: relay,
		writes: make(queue, maxQueued), giving: make(chan struct{}, 1),
	}
	s.reads.queue, s.ranges.queue = make(queue, maxQueued), make(queue, maxQueued)
	s.keyTurns = keyTurns{submit: s.writes.add, lines: map[kv.Key]*turnQueue{}}
	s.lockWaits = lockWaits{submit: s.writes.add, unblock: s.unblock, queues: map[kv.Key]*lockQueue{}, reserved: map[kv.Key]reservation{}}
	s.resolver.due = make(chan struct{}, 1)
	s.backups.cluster, s.backups.vacate = config.Credential.Cluster(), config.Vacate
	s.history.dir, s.history.told = dir, told
	s.history.hearing.take(told.testimony())
	s.history.reminders.expected.Store(config.Announce != nil)
	s.history.reminders.staleBefore = kv.Stopwatch()
	s.history.waiting.Store(&errHearing)
	s.history.last.Store(&last)
	s.history.shard.Store(uint64(last.Shard))
	s.listTurn, s.intakeTurn, s.choreTurn = newRestingTurn(), newRestingTurn(), newRestingTurn()
	s.followTurn = newRestingTurn()
	s.forwarder.group, _ = storage.(replicated)
	s.forwarder.pool = kv.NewPool(config.Dialer)
	s.register(listener)
	if config.Register != nil {
		config.Register(listener)
	}
	config.Metrics.Add(s.measure)
	if group, ok := storage.(replicated); ok {
		config.Metrics.SetHealth(func() bool { return group.Status().Healthy() })
	}
	profiling.Serve(ctx, listener)
	if config.Announce != nil {
		var status func() replica.Status
		if s.forwarder.group != nil {
			status = s.forwarder.group.Status
		}
		config.Announce(ctx, listener, status)
	}
	return s.serve(ctx, listener, config.Listener)
}

func open(config Config, listener *rpc.Server, relay *relay) (engine.Engine, error) {
	switch {
	case config.Postgres != "" && len(config.Replicas) > 0:
		return nil, errors.New("a store server cannot have both replicas and a PostgreSQL connection string")
	case config.Postgres == "" && len(config.Replicas) == 0 && usedPostgres(config.Dir):
		// As a spare it would report the shard as empty.
		return nil, fmt.Errorf("the server in %s has used PostgreSQL; give it its connection string, or an empty directory to be a spare", config.Dir)
	case config.Postgres != "":
		return postgres.Open(postgres.Config{
			Connection: config.Postgres, Cluster: config.Credential.Cluster(), NoFailover: config.PostgresNoFailover, Logger: config.Logger,
		})
	}
	return embedded.Open(embedded.Config{
		Dir: config.Dir, Address: config.Address, Replicas: config.Replicas, CacheBytes: config.CacheBytes,
		Dialer: config.Dialer, Server: listener, KeepMark: config.KeepMark, KeepLog: keptLog, Logger: config.Logger, Relay: relay.take,
	})
}

func usedPostgres(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, clockFile))
	return err == nil
}

func (s *server) serve(ctx context.Context, listener *rpc.Server, socket net.Listener) (err error) {
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.working = work
	s.history.hearing.until.Store(new(time.Now().Add(kv.TestifyWithin)))
	var loops, others sync.WaitGroup
	loops.Go(func() { s.runWrites(work) })
	for range readers {
		loops.Go(func() { s.runReads(work, &s.reads) })
		loops.Go(func() { s.runReads(work, &s.ranges) })
	}
	others.Go(func() { s.runMover(work) })
	others.Go(func() { s.runResolver(work) })
	others.Go(func() { s.runHunts(work) })
	others.Go(func() { s.relay.run(work) })
	others.Go(func() { s.runBackups(work) })
	others.Go(func() { s.runHandOvers(work) })
	others.Go(func() { s.shortenHearing(work) })
	broken := make(chan error, 1)
	others.Go(func() { broken <- listener.Serve(socket) })
	select {
	case <-ctx.Done():
	case <-s.engine.Done():
	case err = <-broken:
	}

	// The engine closes before the listener, to hand over leadership. Whatever is
	// queued meanwhile is refused, until the last handler has returned.
	stop()
	loops.Wait()
	s.lockWaits.watchers.Wait()
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		err = errors.Join(err, s.engine.Close())
		s.peers.Close()
		s.forwarder.pool.Close()
		listener.Close()
		_ = listener.Shutdown(context.WithoutCancel(ctx)) // It fails only if its context ends.
		others.Wait()
	}()
	for {
		select {
		case j := <-s.reads.queue:
			j.end(errClosing)
		case j := <-s.ranges.queue:
			j.end(errClosing)
		case j := <-s.writes:
			j.end(errClosing)
		case <-closed:
			return err
		}
	}
}

// report logs the first of a run of failed batches, and its end.
func (s *server) report(err error) {
	switch was := s.failing.Swap(err != nil); {
	case errors.Is(err, context.Canceled): // The server is closing.
	case err != nil && !was:
		s.log.Warn("a batch of writes failed", "error", err)
	case err == nil && was:
		s.log.Info("writes succeed again")
	}
}
