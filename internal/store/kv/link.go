package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// maxUnderWay is how many operations a client sends to one shard at once. The
	// rest wait in the client, where they cost an overloaded shard nothing.
	maxUnderWay = 512
)

var (
	errClosed  = errors.New("the client is closed")
	errCrowded = errors.New("too many operations are waiting")
)

// A link is a client's way to one shard.
type link struct {
	client      *Client
	generation  uint64
	shard       int
	incarnation uint64
	path        atomic.Pointer[path] // nil until one is found
	direct      atomic.Bool          // it has no proxy, or has left it
	writes      writeWindow
	relays      listener
	places      chan struct{} // holds a value for each more operation that may be sent
	history     history

	// watching is set while timer runs, and repliesBefore counts the replies before it began.
	watching               atomic.Bool
	replies, repliesBefore atomic.Uint64
	timer                  *time.Timer

	mu       sync.Mutex
	servers  []string
	searched chan struct{} // closed when the running search ends; nil without one
	problem  error         // the latest that a search met
	// countProxied counts the replies since countedFrom, before which there were countedBefore.
	countedFrom   time.Time
	countedBefore uint64
}

func newLink(client *Client, generation uint64, shard int) *link {
	// Each link has a name of its own, so that no receipt can pass for another shard's.
	l := &link{
		client: client, generation: generation, shard: shard, incarnation: client.incarnation ^ uint64(shard)<<56,
		places: make(chan struct{}, maxUnderWay),
	}
	l.direct.Store(client.proxy == nil)
	l.relays.client, l.relays.incarnation = client, l.incarnation
	for range maxUnderWay {
		l.leave()
	}
	l.timer = time.AfterFunc(time.Hour, l.check)
	l.timer.Stop()
	return l
}

func (l *link) setServers(servers []string) {
	l.mu.Lock()
	l.servers = servers
	l.mu.Unlock()
	l.relays.setServers(servers)
	l.search()
}

// do calls try on the serving member until it succeeds. Its error matches no outcome.
func (l *link) do(a *attempts, try func(*path) error) error {
	for {
		var err error
		if p := l.path.Load(); p == nil {
			_, err = a.wait(l.search(), maxPause, l.lastProblem())
		} else {
			err = try(p)
			if l.noteOutcome(a.ctx, p, err); err == nil {
				return nil
			}
			err = a.pause(err)
		}
		if err != nil {
			return fmt.Errorf("store shard %d: %w", l.shard, err)
		}
	}
}

// noteOutcome counts a reply, or gives up a path on which a call failed.
func (l *link) noteOutcome(ctx context.Context, p *path, err error) {
	if err == nil {
		l.replies.Add(1)
	} else if ctx.Err() == nil {
		if p.proxied() && p.conn.Err() != nil {
			l.direct.Store(true) // The node is paused, or gone.
		}
		l.path.CompareAndSwap(p, nil)
	}
}

// enter waits for a place among the operations under way.
func (l *link) enter(a *attempts) error {
	defer l.watch()
	select {
	case <-l.places:
		return nil
	default:
	}
	taken, err := a.wait(l.places, RetryTimeout, errCrowded)
	if err != nil {
		if taken {
			l.leave()
		}
		return outcome.Refused("store shard %d: %w", l.shard, err)
	}
	return nil
}

func (l *link) leave() { l.places <- struct{}{} }

// requestOverhead is room for a prefix and for all of a request but its value.
const requestOverhead = MaxSpace + MaxName + 256

// A caller is a path, or a call on one that a follower may answer.
type caller interface {
	Call(ctx context.Context, op uint16, request, reply []byte) ([]byte, error)
}

// exchange makes one call of an operation on records.
func exchange(ctx context.Context, conn caller, op uint16, prefix []byte, valueBytes int, encode func([]byte) []byte) (answer Answer, err error) {
	request := buffer.Get(requestOverhead + valueBytes)
	defer request.Free()
	request.B = encode(append(request.B, prefix...))
	reply, err := conn.Call(ctx, op, request.B, nil)
	if err == nil {
		err = answer.Parse(reply)
	}
	return answer, err
}

// ask runs an operation that changes nothing.
func (l *link) ask(a *attempts, op uint16, encode func([]byte) []byte) (answer Answer, err error) {
	err = l.do(a, func(p *path) (err error) {
		answer, err = exchange(a.ctx, p, op, p.prefix, 0, encode)
		return err
	})
	if err != nil {
		return Answer{}, outcome.Refused("%w", err)
	}
	return answer, nil
}

// write gives r a ticket and sends it until the shard has given its verdict.
func (l *link) write(a *attempts, r *Request) (answer Answer, err error) {
	if r.Ticket, err = l.writes.open(l.incarnation); err != nil {
		return Answer{}, err
	}
	defer l.writes.settle(r.Sequence)
	breaks, forgotten := l.history.breaks.Load(), false
	err = l.do(a, func(p *path) (err error) {
		if forgotten = r.Try > 0 && l.history.breaks.Load() != breaks; forgotten {
			return nil
		}
		if first := a.deadline.IsZero(); first && p.direct() && l.relays.ready() {
			answer, err = l.relays.swap(a.ctx, p.conn, r)
		} else {
			answer, err = exchange(a.ctx, p, OpSwap, p.prefix, len(r.Value), r.Append)
		}
		if err != nil && !errors.Is(err, outcome.ErrRefused) {
			r.Try++
		}
		return err
	})
	switch {
	case forgotten:
		return Answer{}, outcome.Unknown("store shard %d was replaced while the write was in doubt", l.shard)
	case err == nil:
		return answer, nil
	case r.Try > 0:
		return Answer{}, outcome.Unknown("%w", err)
	}
	return Answer{}, outcome.Refused("%w", err)
}

// repeat runs an operation that is harmless to run twice.
func repeat[Req, Resp any](ctx context.Context, l *link, op rpc.Op[Req, Resp], request Req) (reply Resp, err error) {
	var permanent error
	err = l.do(&attempts{ctx: ctx, closed: l.client.ctx}, func(p *path) (err error) {
		reply, err = callOn(ctx, p, op, request)
		if errors.Is(err, outcome.ErrRefused) || errors.Is(err, outcome.ErrUnknown) {
			return err
		}
		permanent = err
		return nil
	})
	return reply, cmp.Or(err, permanent)
}
