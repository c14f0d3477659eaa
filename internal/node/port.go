package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/gateway/overload"
)

const (
	// A port refuses connections for refuseTime at least.
	refuseTime = 1500 * time.Millisecond
	// The port then listens for trialTime. If no handshake has got through after handshakeTime more,
	// while rushCount others have tried to begin, it refuses again, up to maxRefusals times in a row.
	trialTime, handshakeTime = 150 * time.Millisecond, 300 * time.Millisecond
	rushCount, maxRefusals   = 20, 8
)

// Port is a node's public listener. It can turn new connections away in the kernel, where that costs least.
type Port struct {
	net.Listener
	// fixed says that its number was chosen. The kernel would give another to a port that stopped listening.
	fixed    bool
	accepted atomic.Int64
	// refusals counts those that have ended.
	refusals atomic.Int64

	mu              sync.Mutex
	state           overload.Connections
	behind, leaving bool
	staying         bool          // in a state, for a set time
	since           time.Time     // when it took its state
	reopened        chan struct{} // not nil while it refuses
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
	_, number, _ := net.SplitHostPort(address) // Listen has checked it
	return &Port{Listener: listener, fixed: number != "" && number != "0"}, nil
}

// Accept implements net.Listener. It waits while the port refuses connections.
func (p *Port) Accept() (net.Conn, error) {
	for {
		refusals := p.refusals.Load()
		conn, err := p.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			p.accepted.Add(1)
			return conn, err
		}
		p.mu.Lock()
		reopened := p.reopened
		p.mu.Unlock()
		// In a node that is paused or starved, the refusal that caused the error may be over by now.
		if reopened != nil {
			<-reopened
		} else if p.refusals.Load() == refusals {
			return nil, err
		}
	}
}

// throttle is told what the gateway wants. Connections are ignored before they are refused, so that no handshake is reset.
func (p *Port) throttle(wanted overload.Connections) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.behind = wanted != overload.Accept
	if wanted == overload.Refuse && p.fixed && !p.leaving && !p.staying && time.Since(p.since) >= handshakeTime {
		p.staying = true
		go p.refuse()
	}
	p.settle()
}

// leave ignores new connections for good. Closing the listener would reset the handshakes that are under way.
func (p *Port) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = true
	p.settle()
}

func (p *Port) refuse() {
	p.mu.Lock()
	defer p.mu.Unlock()
	slog.Warn("refusing new connections for a moment, since the machine cannot keep up with its packets")
	p.refuseUntilClear()
	p.settle()
}

// The methods below are called with mu held.

// refuseUntilClear does not go by the gateway's word alone, since that hears nothing once its clients have all hung up.
func (p *Port) refuseUntilClear() {
	for range maxRefusals {
		p.reopened = make(chan struct{})
		p.stay(overload.Refuse, refuseTime)
		accepted, ignored := p.accepted.Load(), ignoredConnections(p.Listener)
		p.become(overload.Accept)
		close(p.reopened)
		p.reopened = nil
		p.refusals.Add(1)
		p.stay(overload.Accept, trialTime)
		if p.accepted.Load() > accepted || p.leaving {
			return
		}
		p.stay(overload.Ignore, handshakeTime)
		if p.accepted.Load() > accepted || ignoredConnections(p.Listener)-ignored < rushCount {
			return
		}
	}
}

// stay releases mu for d.
func (p *Port) stay(state overload.Connections, d time.Duration) {
	p.become(state)
	p.staying = true
	p.mu.Unlock()
	time.Sleep(d)
	p.mu.Lock()
	p.staying = false
}

func (p *Port) settle() {
	switch {
	case p.staying:
	case p.behind || p.leaving:
		p.become(overload.Ignore)
	default:
		p.become(overload.Accept)
	}
}

func (p *Port) become(state overload.Connections) {
	if state == p.state {
		return
	}
	switch err := setPortState(p.Listener, state); {
	case err == nil:
		p.state, p.since = state, time.Now()
	case !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, net.ErrClosed):
		slog.Error("the public port could not change how it takes connections", "cause", err)
	}
}
