package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/batchpoll"
)

var (
	errClosing = errors.New("the server is shutting down")
	errGoodbye = errors.New("the server has shut down")
	errHungUp  = errors.New("the server closed the connection")
	errSilent  = errors.New("the server has stopped answering")
)

// Conn is the calling end of a connection. It is safe for concurrent use, and
// once it has failed it stays so.
type Conn struct {
	out      *sender
	done     chan struct{}
	onNotice func([]byte)
	idle     sync.Pool // of *call
	detours  sync.Pool // of *Detour
	inFlight atomic.Int32
	heard    atomic.Bool // a frame has come since the watch last looked
	suspect  atomic.Bool // the server is silent
	closing  atomic.Bool // err is set
	// unanswered says that a ping has been out for a tick; see Patience.Probe.
	unanswered atomic.Bool
	pressure   atomic.Uint32

	mu       sync.Mutex
	calls    table[call]
	lastID   uint32
	err      error // why no new call is made
	retired  bool
	liveness livenessCheck
}

// call is a call under way. Whoever takes it out of Conn.calls settles it.
type call struct {
	id    uint32
	batch uint64        // of its last frame; only the caller uses it
	sent  time.Duration // since epoch
	ran   time.Duration // at the server, without its own calls' time in queues
	reply []byte
	size  int // of the reply so far
	err   error
	lost  bool          // the connection ended, for the reason in err
	done  chan struct{} // for Call
	pipe  *pipe         // for Open
	// detour marks a Detour's call, and fetched one for whose reply a ping was sent.
	detour, fetched bool

	// These are set by follow.
	conn *Conn
	ctx  context.Context
	link lifetime.Link
}

func newCall() any { return &call{done: make(chan struct{}, 1)} }

// follow has k abandoned when ctx ends, until its link is broken.
func (k *call) follow(ctx context.Context, c *Conn) {
	k.conn, k.ctx = c, ctx
	k.link.OnEnd(ctx, k)
}

// Run implements lifetime.Runner.
func (k *call) Run() { k.conn.abandon(k, k.ctx.Err()) }

func newConn(s *socket, frames *frameReader, patience Patience, onNotice func([]byte)) *Conn {
	c := &Conn{out: newSender(s), done: make(chan struct{}), onNotice: onNotice}
	c.idle.New = newCall
	c.liveness.Patience = patience
	s.lane.begin(c.out, c.receive, frames.consumed)
	go c.read(frames)
	return c
}

// InFlight returns how many calls are under way.
func (c *Conn) InFlight() int { return int(c.inFlight.Load()) }

// Responsive reports whether the connection is a good one for a new call: it is
// open, and the server has not left a ping unanswered.
func (c *Conn) Responsive() bool { return !c.suspect.Load() && !c.closing.Load() }

// Pressure returns the Server.Pressure that came with the last reply.
func (c *Conn) Pressure() cores.Pressure { return cores.Pressure(c.pressure.Load()) }

// ShutDown reports whether the server has said that it is shutting down.
func (c *Conn) ShutDown() bool { return errors.Is(c.Err(), errClosing) }

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err says why new calls are refused, or is nil. It may be set before Done is
// closed, while a server that is shutting down finishes the calls that it has.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Close ends the connection and the calls that are under way.
func (c *Conn) Close() error {
	c.refuseNew(net.ErrClosed)
	c.mu.Lock()
	unanswered := c.liveness.running
	c.mu.Unlock()
	if unanswered {
		c.out.socket.reset()
	}
	c.out.socket.Close()
	<-c.done
	return nil
}

// Retire refuses new calls, and closes the connection once those under way end.
func (c *Conn) Retire() {
	c.refuseNew(net.ErrClosed)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	c.closeIfRetired()
}

// closeIfRetired is called with mu held.
func (c *Conn) closeIfRetired() {
	if c.retired && c.calls.size == 0 {
		c.out.socket.reset()
	}
}

// Call runs op at the server, and appends its reply to reply, which may be nil.
// The handler's context has the deadline of ctx, and is cancelled with it.
func (c *Conn) Call(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	return c.call(ctx, header{kind: kindCall, op: op}, request, reply)
}

func (c *Conn) call(ctx context.Context, h header, request, reply []byte) ([]byte, error) {
	k := c.idle.Get().(*call)
	k.reply = reply
	if err := c.start(ctx, k, h, request); err != nil {
		return nil, err
	}
	if c.await(ctx, k) {
		defer func() {
			*k = call{done: k.done}
			c.idle.Put(k)
		}()
	}
	if h.delay() != 0 && k.err == nil {
		batchpoll.GiveWay()
	}
	if k.err == nil {
		NoteQueued(ctx, k.queued())
	}
	return c.result(k)
}

// await returns once k is settled, which the end of ctx brings about. It reports
// whether nothing else refers to k.
func (c *Conn) await(ctx context.Context, k *call) bool {
	if _, ok := ctx.(lifetime.Holder); ok { // which spares a select, and the channel of ctx
		k.follow(ctx, c)
		<-k.done
		return k.link.Break()
	}
	select {
	case <-k.done:
	case <-ctx.Done():
		c.abandon(k, ctx.Err())
		<-k.done
	}
	return true
}

// start registers k and sends its request. After an error nobody refers to k.
func (c *Conn) start(ctx context.Context, k *call, h header, request []byte) error {
	if len(request) > MaxMessage {
		return outcome.Refused("a request of %d bytes is over the limit of %d", len(request), MaxMessage)
	}
	if err := ctx.Err(); err != nil {
		return outcome.Refused("%w", err)
	}
	k.sent = time.Since(epoch)
	if deadline, ok := ctx.Deadline(); ok {
		if h.number = int64(time.Until(deadline)); h.number <= 0 {
			return outcome.Refused("%w", context.DeadlineExceeded)
		}
	}
	others, err := c.register(k)
	if err == nil {
		h.id = k.id
		if k.batch, err = c.out.message(ctx, h, request, others); err == nil {
			return nil
		}
		c.abandon(k, context.Canceled)
		if k.done != nil {
			<-k.done
		}
	}
	return outcome.Refused("call %s: %w", c.out.socket.RemoteAddr(), err)
}

func (c *Conn) register(k *call) (others bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return false, c.err
	}
	if c.calls.size >= MaxCalls {
		return false, fmt.Errorf("the limit of %d calls on one connection is reached", MaxCalls)
	}
	k.id = c.nextID()
	if k.pipe != nil {
		k.pipe.id = k.id
	}
	c.calls.add(k.id, k)
	c.startWatch(k.sent)
	return c.inFlight.Add(1) > 1, nil
}

// nextID returns an id that no call under way has. The caller holds mu.
func (c *Conn) nextID() uint32 {
	c.lastID++
	for c.lastID == 0 || c.calls.get(c.lastID) != nil {
		c.lastID++
	}
	return c.lastID
}

// settle ends a call. The caller holds mu.
func (c *Conn) settle(k *call, err error) {
	c.calls.remove(k.id)
	c.inFlight.Add(-1)
	k.err = err
	if k.pipe != nil {
		k.pipe.end(errCallEnded)
	} else {
		k.done <- struct{}{}
	}
	c.closeIfRetired()
}

// abandon gives up on k, unless it has ended.
func (c *Conn) abandon(k *call, cause error) {
	c.mu.Lock()
	id, waiting := k.id, c.calls.get(k.id) == k
	if waiting {
		c.settle(k, outcome.Unknown("call %s: %w", c.out.socket.RemoteAddr(), cause))
	}
	c.mu.Unlock()
	// A handler has the deadline, and should see it pass rather than be cancelled.
	switch {
	case !waiting:
	case !errors.Is(cause, context.DeadlineExceeded):
		c.out.control(header{kind: kindCancel, id: id}, nil)
	case c.out.socket.lane != nil:
		c.out.repair() // or a lost call would arrive when the link is next used, however much later
	}
}

// result returns how a settled call ended.
func (c *Conn) result(k *call) ([]byte, error) {
	switch {
	case k.err == nil:
		return k.reply, nil
	case !k.lost:
		return nil, k.err
	case errors.Is(k.err, errGoodbye) || c.out.neverLeft(k.batch):
		return nil, outcome.Refused("call %s: %w", c.out.socket.RemoteAddr(), k.err)
	}
	return nil, outcome.Unknown("call %s: connection lost: %w", c.out.socket.RemoteAddr(), k.err)
}

func (c *Conn) refuseNew(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.err = cause
		c.closing.Store(true)
	}
}
