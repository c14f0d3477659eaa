// Package simnet is a network in memory, for tests that run servers in a bubble of
// testing/synctest. A goroutine that waits on a real socket keeps a bubble's time still.
package simnet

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

// A Network joins hosts by connections in memory. Like TCP, it keeps the order of
// each direction, and holds back what a cut-off host sends or is sent.
type Network struct {
	healed sleep.Bell

	mu        sync.Mutex
	random    *rand.Rand
	listeners map[string]*Host
	cut       map[string]bool
	severed   func(from, to string) bool // nil, or true of each direction that is cut besides
	starved   map[string]*starvation
	lags      map[string]time.Duration
}

// A Host is one run of a process. It is also that process's listener.
type Host struct {
	network *Network
	Address string
	// A packet takes from latency to twice that to leave or reach the host.
	latency time.Duration
	// Alive ends with the process, and takes its connections with it.
	Alive    context.Context
	Kill     context.CancelFunc
	incoming chan net.Conn
	Sent     atomic.Int64 // packets
}

// New returns a network whose delays follow from the seed.
func New(seed uint64) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*Host{}, cut: map[string]bool{},
		starved: map[string]*starvation{}, lags: map[string]time.Duration{},
	}
}

// Join adds a host that lives until ctx ends. It takes the address from any earlier host.
func (n *Network) Join(ctx context.Context, address string, latency time.Duration) *Host {
	h := &Host{network: n, Address: address, latency: latency, incoming: make(chan net.Conn)}
	h.Alive, h.Kill = context.WithCancel(ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[address] = h
	return h
}

// Isolate cuts an address off from all others, or heals it.
func (n *Network) Isolate(address string, cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[address] = cut
	n.healed.Ring()
}

// Sever cuts each direction of which the rule is true. It replaces the last rule, and may be nil.
func (n *Network) Sever(rule func(from, to string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.severed = rule
	n.healed.Ring()
}

// reach waits until a packet can pass between two hosts, and reports whether ctx is still live.
func (n *Network) reach(ctx context.Context, a, b string) bool {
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

func (n *Network) delay(from, to *Host) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	least := from.latency + to.latency
	return n.whileStarved(from.Address, to.Address, least+time.Duration(n.random.Int64N(int64(least)))+max(n.lags[from.Address], n.lags[to.Address]))
}

// Dial connects to another host. It suits rpc.Dialer.Network.
func (h *Host) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	n := h.network
	n.mu.Lock()
	to := n.listeners[address]
	n.mu.Unlock()
	if to == nil || !sleep.For(ctx, n.delay(h, to)) || to.Alive.Err() != nil || h.Alive.Err() != nil {
		return nil, fmt.Errorf("dial %s: connection refused", address)
	}
	near, nearWire := net.Pipe()
	far, farWire := net.Pipe()
	open, end := context.WithCancel(h.Alive)
	stop := context.AfterFunc(to.Alive, end)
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
func (n *Network) carry(open context.Context, from, to *Host, in, out net.Conn) {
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
			from.Sent.Add(1)
			packets <- packet{bytes.Clone(buf[:size]), time.Now().Add(n.delay(from, to))}
		}
	}()
	for p := range packets {
		if sleep.For(open, time.Until(p.due)) && n.reach(open, from.Address, to.Address) {
			_, _ = out.Write(p.data) // an end that has closed drops the rest
		}
	}
}

// Accept implements net.Listener.
func (h *Host) Accept() (net.Conn, error) {
	select {
	case c := <-h.incoming:
		return c, nil
	case <-h.Alive.Done():
		return nil, net.ErrClosed
	}
}

// Close kills the host.
func (h *Host) Close() error {
	h.Kill()
	return nil
}

// Addr implements net.Listener.
func (h *Host) Addr() net.Addr { return h }

// Network implements net.Addr.
func (h *Host) Network() string { return "tcp" }

func (h *Host) String() string { return h.Address }

// A conn passes for TCP, so that both ends prove their roles by TLS.
type conn struct {
	net.Conn
	local, remote *Host
}

func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }
