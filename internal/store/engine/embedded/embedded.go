// Package embedded keeps a shard's rows in a replica group of its own servers.
//
// The leader runs each transaction and the log carries only its changes, so
// followers read nothing. A command names the state from which it was computed,
// by a random stamp, and is ignored in any other. That one check covers changes
// of leader, and lets the leader build on commands that have not committed yet.
package embedded

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// depth is how many transactions may be running or committing. A batch never waits
	// for a commit that takes less than this many intervals between batches.
	depth = 32

	defaultCache = 256 << 20
	// generationBytes of commands are applied in memory, and then stored as one.
	generationBytes = 16 << 20
)

var errClosed = outcome.Refused("the engine is closed")

// Config describes one server's replica.
type Config struct {
	Dir, Address string
	Replicas     []string
	CacheBytes   int64
	Dialer       *rpc.Dialer
	Server       *rpc.Server
	Logger       *slog.Logger
	// KeepMark and KeepLog are as in replica.Config.
	KeepMark bool
	KeepLog  func(replica.Getter) uint64
	// Relay takes the messages of other servers' CommitAndRelay. It must not wait.
	Relay func([]byte)
}

// Engine implements engine.Engine.
type Engine struct {
	config  Config
	group   *replica.Group
	machine *machine

	places    chan struct{} // holds a value for each transaction under way
	opened    time.Time
	fullUntil atomic.Int64 // a clock.Time

	// confirmed is the status in the latest term of a view.
	confirmed  atomic.Pointer[replica.Status]
	missesLeft atomic.Int64 // until the next filter is built
	filtering  atomic.Bool  // one is being built
	wasted     recentWaste

	// These belong to the running transaction.
	chain         *chain
	clock         uint64 // is drawn afresh in each term, as a recovery starts a new one
	status        replica.Status
	statusChanged <-chan struct{}

	open   sync.RWMutex // held for reading while the state is being read
	closed bool
}

// Open starts the replica.
func Open(config Config) (*Engine, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	machine := newMachine(generationBytes)
	group, err := replica.Open(replica.Config{
		Dir: config.Dir, Address: config.Address, Members: config.Replicas, Role: pki.Store,
		Dialer: config.Dialer, Server: config.Server, Logger: config.Logger,
		CacheBytes: cmp.Or(config.CacheBytes, defaultCache), MemtableBytes: generationBytes,
		KeepMark: config.KeepMark, PacedProposals: true, DeferAppends: true, QuickFailover: true, Relay: config.Relay, KeepLog: config.KeepLog,
	}, machine)
	if err != nil {
		return nil, err
	}
	e := &Engine{config: config, group: group, machine: machine, places: make(chan struct{}, depth), opened: time.Now()}
	e.missesLeft.Store(leastMisses)
	e.status, e.statusChanged = group.Status()
	return e, nil
}

// Describe implements engine.Engine.
func (e *Engine) Describe(context.Context) (kv.Description, error) {
	status, _ := e.group.Status()
	return kv.Description{Replicas: e.config.Replicas, Used: status.Bootstrapped}, nil
}

// Measure adds the replica's state to a scrape.
func (e *Engine) Measure(p metrics.Page) { e.group.Measure(p) }

// Found implements engine.Engine.
func (e *Engine) Found(ctx context.Context, servers []string) error {
	if status, _ := e.group.Status(); status.Leader != "" {
		return nil
	}
	err := replica.Operator{Dialer: e.config.Dialer, Role: pki.Store, Members: servers}.Form(ctx)
	if errors.Is(err, replica.ErrBootstrapped) {
		return nil
	}
	return err
}

// Await implements engine.Engine. A leader that is cut off passes, but its next View fails.
func (e *Engine) Await(ctx context.Context) (kv.Description, error) {
	for {
		status, changed := e.group.Status()
		if status.Leading {
			return kv.Description{Receipts: len(status.Members) == 3}, nil
		}
		select {
		case <-changed:
		case <-e.group.Done():
			return kv.Description{}, errClosed
		case <-ctx.Done():
			return kv.Description{}, errors.New(cmp.Or(status.Waiting, "it does not lead"))
		}
	}
}

// View implements engine.Engine.
func (e *Engine) View(ctx context.Context, read func(engine.Reader) error) error {
	term, err := e.group.Confirm(ctx)
	if err != nil {
		return err
	}
	r, err := e.newReader(nil)
	if err != nil {
		return err
	}
	defer r.close()
	r.held.summary = summary{}
	status := e.confirmed.Load()
	if status == nil || status.Term < term {
		status = new(e.Status())
		e.confirmed.Store(status)
	}
	return read(view{r, term, EraOf(*status)})
}

// A view is a reader of the state that the leader of a term has confirmed.
type view struct {
	*reader
	term, era uint64
}

// Clock implements engine.ClockReader.
func (v view) Clock() engine.Reading { return engine.Reading{Lineage: lineageOf(v.term), Era: v.era} }

// EraOf returns a replica's engine.Reading.Era, which is never 0. A ballot takes the best of the disks, which may all be old.
func EraOf(status replica.Status) uint64 { return 1 + status.Ballot }

func lineageOf(term uint64) uint64 { return 1 + replica.RecoveryEpoch(term) }

// Done implements engine.Engine.
func (e *Engine) Done() <-chan struct{} { return e.group.Done() }

// Close implements engine.Engine.
func (e *Engine) Close() error {
	e.open.Lock()
	e.closed = true
	e.open.Unlock()
	return e.group.Close()
}
