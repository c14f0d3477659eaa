package kv

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// resubscribeAfter is how long a client waits to subscribe again.
const resubscribeAfter = time.Second

// A listener takes the receipts that a shard's followers relay, which come half a round trip
// before the leader's replies could. Nothing depends on them, since a ping fetches the leader's reply.
type listener struct {
	client      *Client
	shard       ShardID
	incarnation uint64
	offered     atomic.Bool // by the server that was last found serving

	mu            sync.Mutex
	servers       []string
	subscriptions *subscriptions      // nil until a write needs them
	waiting       map[uint64]expected // by sequence
}

// expected is a write that has asked for a receipt.
type expected struct {
	call     *rpc.Detour
	received bool
	revision uint64
}

// subscriptions are those to one list of servers.
type subscriptions struct {
	stop context.CancelFunc
	// listener.mu guards these.
	open    map[*rpc.Conn]bool
	probing int
}

func (l *listener) setServers(servers []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Equal(servers, l.servers) {
		return
	}
	l.servers = servers
	if l.subscriptions != nil {
		l.subscriptions.stop()
		l.subscriptions = nil
	}
}

// expect returns the call for a write that should ask for a receipt, or else nil. That
// takes a subscription at every server, which also shows that each knows of receipts.
func (l *listener) expect(conn *rpc.Conn, sequence uint64) *rpc.Detour {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.subscribed() {
		return nil
	}
	call := conn.NewDetour()
	l.waiting[sequence] = expected{call: call}
	return call
}

// ready reports whether receipts would reach the client.
func (l *listener) ready() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.subscribed()
}

// subscribed is ready for a caller that holds mu. The first call starts the subscriptions.
func (l *listener) subscribed() bool {
	if l.subscriptions == nil {
		l.start()
	}
	return len(l.subscriptions.open) >= len(l.servers) && l.subscriptions.probing == 0
}

// start is called with mu held.
func (l *listener) start() {
	ctx, stop := context.WithCancel(l.client.ctx)
	s := &subscriptions{stop: stop, open: map[*rpc.Conn]bool{}}
	l.subscriptions = s
	for _, address := range l.servers {
		go func() {
			for live := true; live; live = sleep.For(ctx, resubscribeAfter) {
				l.subscribe(ctx, address, s)
			}
		}()
	}
}

// subscribe returns when the subscription ends, as it does with its connection.
func (l *listener) subscribe(ctx context.Context, address string, s *subscriptions) {
	conn, err := l.client.pool.GetFor(ctx, address, uint64(l.shard))
	if err == nil {
		_, err = OpSubscribe.Call(ctx, conn, l.incarnation)
	}
	if err != nil {
		return
	}
	l.locked(func() { s.open[conn] = true })
	defer l.locked(func() { delete(s.open, conn) })
	select {
	case <-conn.Done():
	case <-ctx.Done():
	}
}

// receiveReceipts takes a server's notice.
func (c *Client) receiveReceipts(notice []byte) {
	links := c.routes.Load().links
	_ = ReadReceipts(notice, func(r Receipt) { // The leader's reply stands in for one that is malformed.
		if shard := (r.Client ^ links[0].incarnation) >> shardShift; shard < uint64(len(links)) {
			if l := links[shard]; r.Client == l.incarnation {
				l.noteCommit(r.Mark)
				l.relays.receive(r)
			}
		}
	})
}

func (l *listener) receive(r Receipt) {
	l.client.Witness(r.Instant)
	if r.Sequence&postedBit != 0 {
		l.client.inbox.Deliver(r)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w, waits := l.waiting[r.Sequence]; waits {
		l.waiting[r.Sequence] = expected{call: w.call, received: true, revision: r.Revision}
		w.call.Answer(nil)
	}
}

// swap sends a write once to the leader, and returns the receipt or the reply, whichever comes first.
// The receipt has been missed if the reply is first, and so late that a ping may have fetched it.
func (l *listener) swap(a *attempts, p *path, r *Request, delay *delayMeter) (answer Answer, err error) {
	call := l.expect(p.conn, r.Sequence)
	if call == nil {
		return exchange(a.ctx, p, OpSwap, len(r.Value), r.Append)
	}
	defer call.Free()
	request := buffer.Get(requestOverhead + len(r.Value))
	request.B = r.Append(request.B)
	reply, err := call.Call(a.ctx, OpSwapRelayed, request.B, nil)
	request.Free()

	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.waiting[r.Sequence]
	delete(l.waiting, r.Sequence)
	if w.received {
		return Answer{Record: Record{Revision: w.revision}}, nil
	}
	if err == nil {
		err = answer.Parse(reply)
	}
	if took := time.Since(a.began); answer.Status == OK && took >= p.conn.Probe() && took >= delay.patience() {
		l.noteMissed()
	}
	return answer, err
}

// noteMissed is called with mu held. A connection that has been cut still looks
// open, so the client asks for no more receipts until each server has answered again.
func (l *listener) noteMissed() {
	s := l.subscriptions
	if s == nil || s.probing > 0 {
		return
	}
	for conn := range s.open {
		s.probing++
		go func() {
			_, _ = OpSubscribe.Call(l.client.ctx, conn, l.incarnation) // A silent server's connection is closed.
			l.locked(func() { s.probing-- })
		}()
	}
}

func (l *listener) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}
