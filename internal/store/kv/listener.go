package kv

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// A link is busy while its writes are on average under busyGap apart. On a quieter one,
	// each receipt would cost about a packet more (journal/store-links.md).
	busyGap = 12 * time.Millisecond
	// listenFor is how long the streams outlast the last write of a busy link.
	listenFor = 10 * time.Second
	// relayPause is how long a client does without receipts after one has not come,
	// and how long it waits to open a stream again.
	relayPause = time.Second
	// A stream is checked seldom, since a dead one loses nothing and most are idle.
	streamTimeout = 8 * time.Second
)

// A listener takes the receipts that a shard's followers relay, which come half a
// round trip before the leader's replies could. Nothing depends on them, since the
// leader replies too.
type listener struct {
	client      *Client
	incarnation uint64
	offered     atomic.Bool // by the server that was last found serving

	mu          sync.Mutex
	servers     []string
	streams     *streams               // nil unless the link was lately busy
	waiting     map[uint64]*rpc.Detour // by sequence
	lastWrite   time.Time
	gap         time.Duration // the mean between writes
	pausedUntil time.Time
}

// streams are those to one list of servers.
type streams struct {
	stop context.CancelFunc
	idle *time.Timer
	// listener.mu guards these.
	open    map[*rpc.Conn]bool
	probing int
}

func (l *listener) setServers(servers []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(servers, l.servers) {
		l.servers = servers
		l.stop()
	}
}

// stop is called with mu held.
func (l *listener) stop() {
	if l.streams != nil {
		l.streams.idle.Stop()
		l.streams.stop()
		l.streams = nil
	}
}

// ready counts a write, and reports whether it should ask for a receipt. That takes
// a stream to every server, which also shows that each knows of receipts.
func (l *listener) ready() bool {
	if !l.offered.Load() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.lastWrite.IsZero() {
		l.gap, l.waiting = 2*busyGap, map[uint64]*rpc.Detour{}
	}
	l.gap, l.lastWrite = l.gap+(min(now.Sub(l.lastWrite), 4*busyGap)-l.gap)/16, now
	if l.gap >= busyGap {
		return false
	}
	if l.streams == nil {
		l.start()
	}
	l.streams.idle.Reset(listenFor)
	return len(l.streams.open) == len(l.servers) && l.streams.probing == 0 && now.After(l.pausedUntil)
}

// start is called with mu held.
func (l *listener) start() {
	ctx, stop := context.WithCancel(l.client.ctx)
	s := &streams{stop: stop, open: map[*rpc.Conn]bool{}}
	l.streams, s.idle = s, time.AfterFunc(listenFor, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.streams == s {
			l.stop()
		}
	})
	for _, address := range l.servers {
		go func() {
			for live := true; live; live = sleep.For(ctx, relayPause) {
				l.listen(ctx, address, s)
			}
		}()
	}
}

// listen takes receipts from one server until its stream ends. It has a connection
// of its own, because one with a call under way is pinged at its own patience.
func (l *listener) listen(ctx context.Context, address string, s *streams) {
	conn, err := l.client.dialer.Dial(ctx, address, rpc.Target{Role: pki.Store, Service: Service, Patience: rpc.Patience{Suspect: streamTimeout}})
	if err != nil {
		return
	}
	defer conn.Close()
	stream, err := OpListen.Open(ctx, conn, l.incarnation)
	if err != nil {
		return
	}
	defer stream.Close()
	if stream.AwaitData() {
		l.locked(func() { s.open[conn] = true })
		defer l.locked(func() { delete(s.open, conn) })
		_ = stream.Consume(func(b []byte) error { return ReadReceipts(b, l.receive) }) // Any end is the same.
	}
}

func (l *listener) receive(r Receipt) {
	if r.Client != l.incarnation {
		return
	}
	l.mu.Lock()
	call := l.waiting[r.Sequence]
	delete(l.waiting, r.Sequence)
	l.pausedUntil = time.Time{} // A receipt that seemed lost was only late.
	l.mu.Unlock()
	if call != nil {
		var buf [16]byte
		answer := Answer{Record: Record{Revision: r.Revision}}
		call.Answer(answer.Append(buf[:0]))
	}
}

// swap sends a write once, and returns the receipt or the reply, whichever comes first.
func (l *listener) swap(ctx context.Context, conn *rpc.Conn, r *Request) (Answer, error) {
	call, began := conn.NewDetour(), time.Now()
	l.mu.Lock()
	l.waiting[r.Sequence] = call
	l.mu.Unlock()
	answer, err := exchange(ctx, call, OpSwapRelayed, nil, len(r.Value), r.Append)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting[r.Sequence] != nil && answer.Status == OK && time.Since(began) >= RelayBackstop {
		l.noteMissed()
	}
	delete(l.waiting, r.Sequence)
	return answer, err
}

// noteMissed is told of a write whose receipt did not come, and is called with mu held.
// A stream that has been cut still looks open, so the client asks for no more receipts
// until each server has answered on its stream's connection.
func (l *listener) noteMissed() {
	l.pausedUntil = time.Now().Add(relayPause)
	s := l.streams
	if s == nil || s.probing > 0 {
		return
	}
	for conn := range s.open {
		s.probing++
		go func() {
			_, _ = OpListen.Call(l.client.ctx, conn, 0) // It is refused, since it is no stream.
			l.locked(func() { s.probing-- })
		}()
	}
}

func (l *listener) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}
