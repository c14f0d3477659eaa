package kv

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// RetryTimeout is how long an operation waits for a shard to serve again, unless
// its context ends first.
const RetryTimeout = 10 * time.Second

// maxListings is how many pages a client asks for at once. A shard makes scans take turns,
// and one that waits there holds a place among the operations under way, which reads and writes need too.
const maxListings = maxUnderWay / 16

var (
	// ErrNoShards is the cause of every failure until the client has a map.
	ErrNoShards = errors.New("the cluster has no store shard yet")
	errMoving   = errors.New("the key is moving between shards, or its shard awaits the managers after a loss")
)

// Client is a Store whose records are on shard servers. It finds each shard's
// serving member and follows it through failures. It is safe for concurrent use.
type Client struct {
	// InstantClock rises with each answer. Each write commits at an instant above it.
	InstantClock

	dialer *rpc.Dialer
	pool   *rpc.Pool
	ctx    context.Context // ends with Close
	cancel context.CancelFunc
	// listings holds a value for each page that is being read.
	listings chan struct{}
	inbox    *Inbox

	mu          sync.Mutex // held to replace routes
	routes      atomic.Pointer[routes]
	generations atomic.Pointer[Generations]
	incarnation uint64 // of the next link
}

// routes is a map with the links to its shards.
type routes struct {
	Map
	// links has one for each shard, and present those of the shards that have not been removed.
	links, present []*link
	// owner is each slot's shard once the map has settled, and giver its shard
	// before the move.
	owner, giver *slotTable
	// given holds, for each shard, a slot below which it has given up all that it
	// will. Shards give up slots in order.
	given []atomic.Int32
}

// shardOf returns the shard to ask first about a slot.
func (r *routes) shardOf(slot int) uint8 {
	if giver := r.giver[slot]; slot >= int(r.given[giver].Load()) {
		return giver
	}
	return r.owner[slot]
}

// NewClient returns a client with no map. No other client of the cluster may
// ever have the same incarnation.
func NewClient(dialer *rpc.Dialer, incarnation uint64) *Client {
	c := &Client{incarnation: incarnation, dialer: dialer, listings: make(chan struct{}, maxListings)}
	c.inbox = NewInbox(incarnation)
	c.pool = rpc.NewPool(dialer, target(ServerOnly, c.receiveReceipts))
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.routes.Store(&routes{})
	return c
}

// NewPool returns a pool of connections to shard servers. The group that is given to its GetFor is a ShardID.
func NewPool(dialer *rpc.Dialer) *rpc.Pool { return rpc.NewPool(dialer, target(Unnamed, nil)) }

func target(shard ShardID, onNotice func([]byte)) rpc.Target {
	// The probe fetches a reply whose datagram or receipt was lost.
	// Giving up on a silent server is safe, since its writes are sent again.
	patience := rpc.Patience{Probe: 20 * time.Millisecond, GiveUp: 1500 * time.Millisecond}
	return rpc.Target{Role: pki.Store, Service: Service, ByName: true, Group: uint64(shard), Patience: patience, OnNotice: onNotice}
}

// Map returns the latest map that the client has adopted, or nil.
func (c *Client) Map() *Map {
	if r := c.routes.Load(); len(r.links) > 0 {
		return &r.Map
	}
	return nil
}

// SetMap adopts m if it is valid and newer than the client's map, and starts to
// connect to its shards.
func (c *Client) SetMap(m *Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.routes.Load()
	if !m.Newer(old.Epoch) || m.Validate() != nil {
		return
	}
	kept := old.links
	if len(kept) > 0 && m.Store() != old.Store() {
		// This is another store. New links number their writes afresh, so they need a new name.
		kept, c.incarnation = nil, rand.Uint64()
		for _, l := range old.links {
			l.retire(m.Epoch)
		}
	}
	if len(m.Shards) < len(kept) || len(kept) > 0 && m.Layout() < old.Layout() {
		return
	}
	n := len(m.Shards)
	r := &routes{Map: *m, links: make([]*link, n), given: make([]atomic.Int32, n)}
	r.owner, r.giver = m.tables()
	copy(r.links, kept)
	for i, servers := range m.Shards {
		if r.links[i] == nil {
			r.links[i] = newLink(c, m, i)
		}
		l := r.links[i]
		if !m.Removed(i) {
			l.setServers(servers, m.Epoch)
			l.search()
			r.present = append(r.present, l)
		} else if slices.Contains(old.present, l) {
			// A write that is on its way there must first be told Elsewhere, or its outcome would be unknown.
			c.retireLater(l, m.Epoch)
		}
	}
	c.routes.Store(r)
}

func (c *Client) retireLater(l *link, epoch uint64) {
	l.removed.Store(true)
	go func() {
		if sleep.For(c.ctx, RetryTimeout) {
			l.retire(epoch)
		}
	}()
}

// Close ends the client's connections, and the operations that wait on them.
func (c *Client) Close() {
	c.cancel()
	c.pool.Close()
}

// Get implements Store.
func (c *Client) Get(ctx context.Context, key Key) (Record, error) {
	if err := key.Validate(); err != nil {
		return Record{}, err
	}
	answer, err := c.run(ctx, &operation{Request: Request{Write: Write{Key: key}}, op: OpGet, slot: key.Slot()})
	return answer.Record, err
}

// Swap implements Store. It sends w again, unchanged, until the shard gives its
// verdict, so the outcome is unknown only if ctx or RetryTimeout runs out first, or
// the shard is replaced meanwhile.
func (c *Client) Swap(ctx context.Context, w Write) (Record, bool, error) {
	if err := w.Validate(); err != nil {
		return Record{}, false, err
	}
	return won(c.run(ctx, &operation{Request: Request{Write: w}, op: OpSwap, slot: w.Key.Slot(), ticketed: true}))
}

// Step implements Store.
func (c *Client) Step(ctx context.Context, w Write, s Step) (Answer, error) {
	if err := s.validate(&w); err != nil {
		return Answer{}, err
	}
	o := operation{Request: Request{Write: w, Step: &s}, op: OpSwap, slot: w.Key.Slot(), ticketed: s.NeedsTicket()}
	if !o.ticketed && s.Reads() {
		o.op = OpGet
	}
	return c.run(ctx, &o)
}

func (c *Client) newAttempts(ctx context.Context) attempts {
	return attempts{ctx: ctx, closed: c.ctx, began: time.Now()}
}

// Err returns the error that a verdict means to its caller, if any.
func (s Status) Err() error {
	switch s {
	case OK, Lost, Own:
		return nil
	case Aborted:
		return ErrAborted
	case OldFormat:
		return ErrOldFormat
	case Overflow:
		return ErrOverflow
	case Fenced:
		return ErrFenced
	case Dismissed:
		return ErrDismissed
	case Full:
		return ErrFull
	case InUse:
		return outcome.Refused("store: a backup can be restored only into a store that was never written to")
	case Elsewhere:
		return outcome.Refused("store: %w", errMoving)
	}
	return outcome.Unknown("store: another client has used this one's incarnation")
}
