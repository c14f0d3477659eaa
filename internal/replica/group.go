package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/diskwatch"
	"github.com/placewell/placewell/internal/replica/hostmem"
	"github.com/placewell/placewell/internal/replica/nospace"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/replica/wal"
)

const (
	defaultPipeline = 16
	// A follower holds up to this many times LogBytes of entries that it has yet to apply.
	catchUpLogFactor = 8
)

// Group is the local member of a group. It is safe for concurrent use.
type Group struct {
	config      Config
	machine     Machine
	bufferState bufferState
	health      health
	fs          *nospace.FS
	db          *statedb.DB
	log         *wal.Log
	mark        *hostmem.Cell[consensus.Mark] // nil if none is kept

	ctx   context.Context // ends when the replica stops, with the reason
	stop  context.CancelCauseFunc
	users sync.WaitGroup // of db and log; joined only under mu, while ctx is live
	close func() error

	// The core has at most one of each under way, so sending never blocks.
	writes   chan *consensus.Write
	applies  chan *consensus.Apply
	partings chan *consensus.Parting

	copying     chan struct{} // holds a value while a copy of the state arrives
	hasIncoming atomic.Bool   // part of a copy may be on disk
	fetched     atomic.Uint64 // bytes of copies
	shortage    atomic.Pointer[shortage]
	toCompact   atomic.Pointer[[2][]byte]
	exports     exports
	tail        tail

	mu       sync.Mutex
	core     *consensus.Core
	pace     pacer
	deferral alarm
	outline  consensus.Outline
	changed  sleep.Bell
	links    map[string]*link
	sending  map[string]bool           // addresses to which a snapshot is under way
	releases map[string]release.Number // by the address of each member that has been heard
	offered  *offer
	closing  bool
	founding bool // the core is about to be replaced, so it must hear nothing
}

// Open starts a replica. An empty one waits for Bootstrap or for a leader.
func Open(config Config, machine Machine) (*Group, error) {
	if err := checkSeat(config.Address, config.Members); err != nil && len(config.Members) > 0 {
		return nil, err
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, 8<<20)
	config.MemtableBytes = cmp.Or(config.MemtableBytes, 1<<20)
	config.LogBytes = cmp.Or(config.LogBytes, 16<<20)
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("replica", config.Address)
	g := &Group{
		config: config, machine: machine, bufferState: bufferState{storing: make(chan struct{}, 1)},
		writes: make(chan *consensus.Write, 1), applies: make(chan *consensus.Apply, 1), partings: make(chan *consensus.Parting, 1),
		copying: make(chan struct{}, 1), exports: exports{byMember: map[string]*export{}},
		links: map[string]*link{}, sending: map[string]bool{},
		releases: map[string]release.Number{config.Address: release.Current},
	}
	g.bufferState.buffer, _ = machine.(Buffer)
	g.ctx, g.stop = context.WithCancelCause(context.Background())
	g.fs = nospace.Wrap(g.ctx, diskwatch.FS{FS: cmp.Or(config.FS, vfs.Default), Reads: &g.health.reads, Failed: g.health.noteFailedRead})
	g.close = sync.OnceValue(g.shutDown)
	stored, err := g.load()
	if err != nil {
		g.stop(err)
		return nil, fmt.Errorf("replica in %s: %w", config.Dir, errors.Join(err, g.closeFiles()))
	}
	g.core = g.newCore(stored)
	g.pace = pacer{pace.Bucket{Every: cmp.Or(config.roundEvery, defaultRoundEvery), Burst: roundBurst}, newAlarm(g.resume)}
	g.deferral = newAlarm(g.sendDeferred)
	_ = g.with(func(*consensus.Core) {
		for _, run := range []func() error{
			g.runLog, g.runApplier, g.runTicker, g.runHousekeeping, g.runTrimmer, g.runPreparer, g.runProbe, g.runReclaimer, g.runParting,
		} {
			g.users.Go(func() { g.stop(run()) })
		}
	})
	g.serve()
	return g, nil
}

func (g *Group) load() (stored consensus.Stored, err error) {
	c, path := g.config, func(name string) string { return g.fs.PathJoin(g.config.Dir, name) }
	if err := g.fs.MkdirAll(path("log"), 0o700); err != nil {
		return stored, err
	}
	// Opening the state takes room, which a part of a copy may be holding.
	if g.nearlyFull() {
		if err := statedb.DiscardIncomingIn(g.fs, c.Dir); err != nil {
			return stored, err
		}
	}
	// Pebble locks its directory, and syncs those above it.
	g.db, stored.Checkpoint, err = statedb.Open(statedb.Options{
		FS: g.fs, Dir: c.Dir,
		CacheBytes: c.CacheBytes, MemtableBytes: c.MemtableBytes, Logger: c.Logger,
		Failed: func(err error) { g.stop(fmt.Errorf("the disk has failed: %w", err)) }, Damaged: g.health.noteFailedRead,
	})
	if err != nil {
		return stored, err
	}
	g.hasIncoming.Store(g.db.Incoming().ID != "")
	stored.Parting, stored.Mark = g.loadParting(), g.openMark()
	var all wal.Record
	if g.log, all, err = wal.Open(g.fs, path("log"), int64(c.LogBytes), stored.Checkpoint.Index); err != nil {
		return stored, err
	}
	if stored.Hard, stored.Entries = all.Hard, all.Entries; !stored.Continues() {
		c.Logger.Warn("discarding a log that does not continue the state")
		stored.Entries, stored.Hard.Commit = nil, 0
		err = g.log.Append(wal.Record{Reset: true, Hard: stored.Hard})
	}
	if stored.Checkpoint.Index == 0 {
		stored.Hard = consensus.Hard{} // Its term may be another group's, and would pass for a recovery in the next.
	}
	return stored, errors.Join(err, wal.SyncDir(g.fs, c.Dir), wal.SyncDir(g.fs, g.fs.PathDir(c.Dir)), g.machine.Restore(g.db.DB))
}

// newID returns a random number that is not zero.
func newID() uint64 { return rand.Uint64() | 1 }

func (g *Group) newCore(stored consensus.Stored) *consensus.Core {
	return consensus.New(consensus.Config{
		Address: g.config.Address, Incarnation: newID(),
		KeepLog: g.config.LogBytes, MaxLog: catchUpLogFactor * g.config.LogBytes,
		Pipeline: cmp.Or(g.config.pipeline, defaultPipeline), PacedProposals: g.config.PacedProposals,
		DeferAppends: g.config.DeferAppends, QuickFailover: g.config.QuickFailover, Clocks: readClocks,
	}, stored)
}

// leaveSeat makes a replica that holds nothing start again, in no group. The caller holds mu.
func (g *Group) leaveSeat() {
	g.core = g.newCore(consensus.Stored{})
	g.releases = map[string]release.Number{g.config.Address: release.Current}
}

// with gives input to the core, and starts the work that follows from it. It
// returns a refusal, and does nothing, once the replica has stopped.
func (g *Group) with(input func(*consensus.Core)) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ctx.Err() != nil {
		return outcome.Refused("%w", context.Cause(g.ctx))
	}
	now := time.Now()
	g.core.Hold(g.pace.Wait(now) > 0)
	input(g.core)
	if g.mark != nil {
		mark := g.core.Mark()
		g.mark.Store(&mark)
	}
	work := g.core.Take()
	if work.Round {
		g.pace.SpendUnlessLone(now, work.Lone)
	}
	if g.core.Holding() {
		g.pace.alarm.arm(g.pace.Wait(now))
	}
	if g.core.Deferring() {
		g.deferral.arm(deferFor)
	}
	if work.Write != nil {
		g.writes <- work.Write
	}
	if work.Apply != nil {
		g.applies <- work.Apply
	}
	if work.Parting != nil {
		g.partings <- work.Parting
	}
	for _, message := range work.Relay {
		if g.config.Relay != nil {
			g.config.Relay(message)
		}
	}
	g.sendAll(work.Send)
	if outline := g.core.Outline(); outline != g.outline {
		g.outline = outline
		g.changed.Ring()
	}
	for _, a := range work.Answers {
		a.Tag.(*Pending).finish(a.Term, a.Err)
	}
	if work.Recall != 0 {
		g.users.Go(func() { g.recall(work.Recall) })
	}
	if work.CatchUp {
		g.users.Go(g.catchUp)
	}
	clear(work.Send)
	clear(work.Answers)
	clear(work.Relay)
	return nil
}

// use runs f, which may use the database, unless the replica has stopped.
func (g *Group) use(f func() error) error {
	if err := g.with(func(*consensus.Core) { g.users.Add(1) }); err != nil {
		return err
	}
	defer g.users.Done()
	return f()
}

func (g *Group) runTicker() error {
	for last := time.Now(); sleep.For(g.ctx, consensus.TickEvery); {
		trouble, stalled := g.health.tick(), time.Since(last) >= consensus.LongStall
		last = time.Now()
		_ = g.with(func(c *consensus.Core) {
			if stalled {
				c.NoteStall()
			}
			c.SetTrouble(trouble)
			if len(g.copying) > 0 {
				c.Copying()
			}
			if c.Forsaken() {
				g.leaveSeat()
			} else {
				c.Tick()
			}
		})
	}
	return nil
}

func (g *Group) catchUp() {
	for g.config.CatchUp != nil {
		status, _ := g.Status()
		var others []string
		for _, m := range status.Members {
			if m.Address != status.Address {
				others = append(others, m.Address)
			}
		}
		err := g.config.CatchUp(g.ctx, others)
		if err == nil {
			break
		}
		if !sleep.For(g.ctx, time.Second) {
			return
		}
		g.config.Logger.Warn("catching up again", "error", err)
	}
	_ = g.with((*consensus.Core).CaughtUp)
}

// Status returns the present status, and a channel that is closed when
// Leading, Leader, Term, Trusted or the membership next changes.
func (g *Group) Status() (Status, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	status := g.status()
	if g.ctx.Err() != nil {
		status.Leading, status.Waiting = false, context.Cause(g.ctx).Error()
	}
	return status, g.changed.Next()
}

// Resign makes a leader hand over, and reports whether there is anyone to take over.
func (g *Group) Resign() (yielding bool) {
	_ = g.with(func(c *consensus.Core) { yielding = c.Status().Leading && c.Resign() })
	return yielding
}

// Avoid has a leader commit through other followers than these for a few seconds, if it can.
func (g *Group) Avoid(addresses []string) error {
	return g.with(func(c *consensus.Core) { c.Avoid(addresses) })
}

// HandOver makes a leader hand over to the member at address, or refuses. It does not wait.
func (g *Group) HandOver(address string) (refusal error) {
	stopped := g.with(func(c *consensus.Core) { refusal = c.HandOver(address) })
	return cmp.Or(stopped, refusal)
}
