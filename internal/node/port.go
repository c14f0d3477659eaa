package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A port that has been throttled for longestIgnoring refuses connections for refuseTime.
	// That begins before an ignored client sends its packet again, which it does after a second.
	longestIgnoring, refuseTime = 800 * time.Millisecond, 1500 * time.Millisecond
	// The port then listens for trialTime. If no handshake has got through after handshakeTime more,
	// while rushCount others have tried to begin, it refuses again, up to maxRefusals times in a row.
	trialTime, handshakeTime = 150 * time.Millisecond, 300 * time.Millisecond
	rushCount, maxRefusals   = 20, 8
)

// portState is what a port does with the first packet of a handshake.
type portState uint8

const (
	accepting portState = iota
	ignoring
	refusing
)

// Port is a node's public listener. It can turn new connections away in the kernel, where that costs least.
//
// A connection costs more packets than a request, and HTTP/1 clients open one for each request that is late. So while the
// machine is behind with its packets, new connections are ignored, and their clients use those that they have. That bounds
// the packets which leases and calls wait behind. But an ignored client repeats its packet many times, and its requests
// queue until they time out. So if the machine stays behind, the port refuses connections for a moment, which ends both.
type Port struct {
	net.Listener
	// fixed says that its number was chosen. The kernel would give another to a port that stopped listening.
	fixed    bool
	accepted atomic.Int64

	mu              sync.Mutex
	state           portState
	behind, leaving bool
	staying         bool          // in a state, for a set time
	lasting         *time.Timer   // runs once it has been throttled for longestIgnoring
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
		conn, err := p.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			p.accepted.Add(1)
			return conn, err
		}
		p.mu.Lock()
		reopened := p.reopened
		p.mu.Unlock()
		if reopened == nil {
			return nil, err
		}
		<-reopened
	}
}

// throttle is told whether the machine is behind with its packets.
func (p *Port) throttle(behind bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !p.fixed || behind == p.behind:
	case behind:
		p.lasting = time.AfterFunc(longestIgnoring, p.refuse)
	default:
		p.lasting.Stop()
	}
	p.behind = behind
	p.settle()
}

// leave ignores new connections for good. Closing the listener would reset the handshakes that are under way.
func (p *Port) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = true
	p.settle()
}

// refuse runs once the port has been throttled for longestIgnoring, so no handshake is under way that it would reset.
func (p *Port) refuse() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.behind || p.leaving || p.staying {
		return
	}
	slog.Warn("refusing new connections for a moment, since the machine cannot keep up with its packets")
	p.refuseUntilClear()
	p.settle()
	if p.behind {
		p.lasting.Reset(longestIgnoring)
	}
}

// The methods below are called with mu held.

// refuseUntilClear does not go by the gateway's word alone, since that hears nothing once its clients have all hung up.
func (p *Port) refuseUntilClear() {
	for range maxRefusals {
		p.reopened = make(chan struct{})
		p.stay(refusing, refuseTime)
		for p.behind && !p.leaving {
			p.stay(refusing, trialTime)
		}
		accepted, ignored := p.accepted.Load(), ignoredConnections(p.Listener)
		p.become(accepting)
		close(p.reopened)
		p.reopened = nil
		p.stay(accepting, trialTime)
		if p.accepted.Load() > accepted || p.leaving {
			return
		}
		p.stay(ignoring, handshakeTime)
		if p.accepted.Load() > accepted || ignoredConnections(p.Listener)-ignored < rushCount {
			return
		}
	}
}

// stay releases mu for d.
func (p *Port) stay(state portState, d time.Duration) {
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
		p.become(ignoring)
	default:
		p.become(accepting)
	}
}

func (p *Port) become(state portState) {
	if state == p.state {
		return
	}
	switch err := setPortState(p.Listener, state); {
	case err == nil:
		p.state = state
	case !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, net.ErrClosed):
		slog.Error("the public port could not change how it takes connections", "cause", err)
	}
}
