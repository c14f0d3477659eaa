package node

import (
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A client's round trip is forgotten after roundTripLife, since its path may have changed.
const roundTripLife = time.Minute

// Port is a node's public listener. It times the handshakes of new connections,
// and can turn them away in the kernel, where that costs least.
type Port struct {
	net.Listener
	// noteHandshake is told how much longer each handshake took than its client's quickest. It is set before the first Accept.
	noteHandshake func(late time.Duration)

	mu      sync.Mutex
	ignored float64
	dropped uint32
	leaving bool
	// quickest holds recent clients by the hash of their address. One that loses its place starts afresh, and so is not late.
	quickest [256]roundTrip
	seed     maphash.Seed
}

type roundTrip struct {
	client netip.Addr
	took   time.Duration
	at     time.Time
}

// ListenForClients opens a node's public port.
func ListenForClients(ctx context.Context, address string) (*Port, error) {
	// An idle connection ends at the server's IdleTimeout, and a busy one at its route's, so none needs probing.
	// Go's default would probe each every 15 s, and all at once those that a burst had opened.
	config := net.ListenConfig{KeepAlive: -1}
	// Go would choose Multipath TCP where the kernel has it, and such a socket takes no filter.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	delayAcknowledgements(listener)
	growDescriptors(listener)
	return &Port{Listener: listener, noteHandshake: func(time.Duration) {}, seed: maphash.MakeSeed()}, nil
}

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if took, known := handshakeTime(conn); known {
		client := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
		p.noteHandshake(p.lateness(roundTrip{client, took, time.Now()}))
	}
	return conn, nil
}

// lateness judges a client by its own handshakes, so that a distant one is not late.
func (p *Port) lateness(handshake roundTrip) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	quickest := &p.quickest[maphash.Comparable(p.seed, handshake.client)%uint64(len(p.quickest))]
	if quickest.client != handshake.client || handshake.took <= quickest.took || handshake.at.Sub(quickest.at) > roundTripLife {
		*quickest = handshake
	}
	return handshake.took - quickest.took
}

// throttle sets the share of new connections that are ignored.
func (p *Port) throttle(ignored float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ignored != p.ignored && !p.leaving {
		p.ignored = ignored
		p.answer(1 - ignored)
	}
}

// takeIgnored returns how many new connections have been ignored since its last call.
func (p *Port) takeIgnored() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.dropped
	if p.dropped = droppedHandshakes(p.Listener); p.ignored == 0 { // The kernel also counts drops of its own.
		return 0
	}
	return max(int(int32(p.dropped-before)), 0)
}

// leave ignores new connections for good. Closing the listener would reset the handshakes that are under way.
func (p *Port) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = true
	p.answer(0)
}

func (p *Port) answer(share float64) {
	if err := answerHandshakes(p.Listener, share); err != nil && !errors.Is(err, net.ErrClosed) {
		slog.Error("the public port could not change how it takes connections", "cause", err)
	}
}
