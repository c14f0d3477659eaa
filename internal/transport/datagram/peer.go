package datagram

import (
	"net/netip"
	"slices"
	"sync"
)

// Two processes that call each other have two links between the same two ports. Whenever one link sends,
// it takes along what the other has waiting, in a bundle. A bundle is bundleID, and then whole
// datagrams, each after its length in two bytes. Each is sealed by its own link, so the bundle needs no seal.
const bundleID, lengthSize = 0, 2

// A Waiter has messages that wait for a packet to share.
type Waiter interface{ Flush() }

// A Peer is another port, to which all links send through one writer.
type Peer struct {
	address netip.AddrPort
	links   int // Port.mu guards it

	mu      sync.Mutex
	write   func(datagrams []byte, size int)
	waiting []Waiter
	// While sharing is above 0, datagrams gather in a bundle of up to limit bytes.
	sharing, limit int
	bundle         []byte
	bundled        int
}

// Write is a Config.Write.
func (p *Peer) Write(datagrams []byte, size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sharing == 0 {
		p.write(datagrams, size)
		return
	}
	last := (len(datagrams) - 1) / size * size // Only the last datagram leaves room for company.
	if last > 0 {
		p.writeBundle()
		p.write(datagrams[:last], size)
	}
	datagram := datagrams[last:]
	if len(p.bundle)+lengthSize+len(datagram) > p.limit {
		p.writeBundle()
	}
	if p.bundled == 0 {
		p.bundle = le.AppendUint32(p.bundle, bundleID)
	}
	p.bundle = append(le.AppendUint16(p.bundle, uint16(len(datagram))), datagram...)
	p.bundled++
}

// writeBundle is called with mu held. A datagram that found no company goes as it is.
func (p *Peer) writeBundle() {
	switch {
	case p.bundled == 1:
		p.write(p.bundle[idSize+lengthSize:], MaxSize)
	case p.bundled > 1:
		p.write(p.bundle, MaxSize)
	}
	p.bundle, p.bundled = p.bundle[:0], 0
}

// Wait has w flushed when another link next shares a packet. The peer must be of a release that reads bundles.
func (p *Peer) Wait(w Waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.waiting, w) {
		p.waiting = append(p.waiting, w)
	}
}

// Share calls send for self, and bundles what that writes with what another has waiting, in packets of up to size.
func (p *Peer) Share(self Waiter, size int, send func()) {
	other := p.takeWaiter(self, size)
	send()
	if other == nil {
		return
	}
	other.Flush()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sharing--
	p.writeBundle()
}

// takeWaiter begins the sharing if it returns a waiter.
func (p *Peer) takeWaiter(self Waiter, size int) (other Waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.waiting {
		if w != self {
			other = w
		}
	}
	p.waiting = slices.Delete(p.waiting, 0, len(p.waiting))
	if other != nil {
		p.sharing++
		p.limit = size
	}
	return other
}

// unbundle gives take the datagrams that follow bundleID.
func unbundle(rest []byte, take func(datagram []byte)) {
	for len(rest) >= lengthSize {
		end := lengthSize + int(le.Uint16(rest))
		if end > len(rest) {
			return
		}
		take(rest[lengthSize:end])
		rest = rest[end:]
	}
}
