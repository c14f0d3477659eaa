package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

// A network joins hosts by connections in memory. Like TCP, it keeps the order of
// each direction, and holds back what a cut-off host sends or is sent.
type network struct {
	healed sleep.Bell

	mu        sync.Mutex
	random    *rand.Rand
	listeners map[string]*host
	cut       map[string]bool
	severed   func(from, to string) bool // nil, or true of each direction that is cut besides
}

// A host is one run of a process. It is also that process's listener.
type host struct {
	network *network
	address string
	// A packet takes from latency to twice that to leave or reach the host.
	latency time.Duration
	// alive ends with the process, and takes its connections with it.
	alive    context.Context
	kill     context.CancelFunc
	incoming chan net.Conn
	sent     atomic.Int64 // packets
}

func newNetwork(seed uint64) *network {
	return &network{random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*host{}, cut: map[string]bool{}}
}

func (n *network) join(ctx context.Context, address string, latency time.Duration) *host {
	h := &host{network: n, address: address, latency: latency, incoming: make(chan net.Conn)}
	h.alive, h.kill = context.WithCancel(ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[address] = h
	return h
}

func (n *network) isolate(address string, cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[address] = cut
	n.healed.Ring()
}

func (n *network) sever(rule func(from, to string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.severed = rule
	n.healed.Ring()
}

// reach waits until a packet can pass between two hosts, and reports whether ctx is still live.
func (n *network) reach(ctx context.Context, a, b string) bool {
	for {
		healed := n.healed.Next()
		n.mu.Lock()
		cut := a != b && (n.cut[a] || n.cut[b] || n.severed != nil && n.severed(a, b))
		n.mu.Unlock()
		if !cut || !sleep.AtMost(ctx, time.Hour, healed) {
			return ctx.Err() == nil
		}
	}
}

func (n *network) delay(from, to *host) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	least := from.latency + to.latency
	return least + time.Duration(n.random.Int64N(int64(least)))
}

func (h *host) dial(ctx context.Context, _, address string) (net.Conn, error) {
	n := h.network
	n.mu.Lock()
	to := n.listeners[address]
	n.mu.Unlock()
	if to == nil || !sleep.For(ctx, n.delay(h, to)) || to.alive.Err() != nil || h.alive.Err() != nil {
		return nil, fmt.Errorf("dial %s: connection refused", address)
	}
	near, nearWire := net.Pipe()
	far, farWire := net.Pipe()
	open, end := context.WithCancel(h.alive)
	stop := context.AfterFunc(to.alive, end)
	context.AfterFunc(open, func() { stop(); nearWire.Close(); farWire.Close() })
	go func() { defer end(); n.carry(open, h, to, nearWire, farWire) }()
	go func() { defer end(); n.carry(open, to, h, farWire, nearWire) }()
	go func() {
		select {
		case to.incoming <- conn{far, to, h}:
		case <-open.Done():
		}
	}()
	return conn{near, h, to}, nil
}

// carry copies one direction of a connection, until all that was sent has arrived.
func (n *network) carry(open context.Context, from, to *host, in, out net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 64)
	go func() {
		defer close(packets)
		for buf := make([]byte, 8<<10); ; {
			size, err := in.Read(buf)
			if err != nil {
				return
			}
			from.sent.Add(1)
			packets <- packet{bytes.Clone(buf[:size]), time.Now().Add(n.delay(from, to))}
		}
	}()
	for p := range packets {
		if sleep.For(open, time.Until(p.due)) && n.reach(open, from.address, to.address) {
			_, _ = out.Write(p.data) // an end that has closed drops the rest
		}
	}
}

func (h *host) Accept() (net.Conn, error) {
	select {
	case c := <-h.incoming:
		return c, nil
	case <-h.alive.Done():
		return nil, net.ErrClosed
	}
}

func (h *host) Close() error    { h.kill(); return nil }
func (h *host) Addr() net.Addr  { return h }
func (h *host) Network() string { return "tcp" }
func (h *host) String() string  { return h.address }

// A conn passes for TCP, so that both ends prove their roles by TLS.
type conn struct {
	net.Conn
	local, remote *host
}

func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }
