package datagram

import (
	"crypto/fips140"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"github.com/placewell/placewell/internal/transport/rawsock"
)

// Port is the UDP socket that all of a process's links share. One goroutine reads it.
type Port struct {
	socket *rawsock.Datagrams
	number uint16
	done   chan struct{}

	mu        sync.Mutex
	receivers map[uint32]func(datagram []byte)
	peers     map[netip.AddrPort]*Peer
	peerOf    map[uint32]*Peer
}

// ListenBeside opens the UDP port that has the address and number of a TCP listener. If it
// cannot, it logs why and returns nil, since connections work without datagrams, only more slowly.
func ListenBeside(listener net.Listener) *Port {
	address, ok := listener.Addr().(*net.TCPAddr)
	if !ok {
		return nil
	}
	if fips140.Enforced() {
		slog.Info("every message will go over TCP, since FIPS 140-only mode forbids the datagrams' cipher")
		return nil
	}
	socket, err := rawsock.ListenDatagrams(net.UDPAddrFromAddrPort(address.AddrPort()))
	if err != nil {
		slog.Warn("every message will go over TCP, which takes more CPU", "error", err)
		return nil
	}
	p := &Port{socket: socket, number: socket.Port(), done: make(chan struct{}), receivers: map[uint32]func([]byte){}}
	p.peers, p.peerOf = map[netip.AddrPort]*Peer{}, map[uint32]*Peer{}
	go func() {
		defer close(p.done)
		socket.Receive(MaxSize, p.receive)
	}()
	return p
}

// Number returns the port's number.
func (p *Port) Number() uint16 { return p.number }

// Close closes the socket, after which its links fall back on their streams. The port may be nil.
func (p *Port) Close() {
	if p != nil {
		p.socket.Close()
		<-p.done
	}
}

// Attach returns a new ID, whose datagrams go to receive. That must not wait for anything, or keep the bytes.
func (p *Port) Attach(receive func(datagram []byte)) uint32 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		if id := rand.Uint32(); id != bundleID && p.receivers[id] == nil {
			p.receivers[id] = receive
			return id
		}
	}
}

// Redirect gives an ID's datagrams to another function, as a test of their loss does.
func (p *Port) Redirect(id uint32, receive func(datagram []byte)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.receivers[id] = receive
}

// Detach gives an ID up. One more of its datagrams may yet be passed on.
func (p *Port) Detach(id uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.receivers, id)
	if peer := p.peerOf[id]; peer != nil {
		delete(p.peerOf, id)
		peer.links--
		if peer.links == 0 {
			delete(p.peers, peer.address)
		}
	}
}

// Connect returns the peer at an address, for the link with an ID, until Detach.
func (p *Port) Connect(id uint32, address netip.AddrPort) *Peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := p.peers[address]
	if peer == nil {
		peer = &Peer{address: address, write: p.socket.Writer(address)}
		p.peers[address] = peer
	}
	peer.links++
	p.peerOf[id] = peer
	return peer
}

func (p *Port) receive(packet []byte) {
	if len(packet) >= idSize && le.Uint32(packet) == bundleID {
		unbundle(packet[idSize:], p.dispatch)
	} else {
		p.dispatch(packet)
	}
}

func (p *Port) dispatch(datagram []byte) {
	if len(datagram) < idSize {
		return
	}
	p.mu.Lock()
	receive := p.receivers[le.Uint32(datagram)]
	p.mu.Unlock()
	if receive != nil {
		receive(datagram)
	}
}
