//go:build !linux

package rawsock

import (
	"net/netip"
	"slices"
)

// forbidFragments does nothing, since only Linux runs the members that exchange datagrams.
func forbidFragments(uintptr) {}

func canSegment(uintptr) bool { return false }

// Receive gives take each datagram, cut to size, until the socket is closed.
func (d *Datagrams) Receive(size int, take func(datagram []byte)) {
	room := make([]byte, size)
	for n, err := d.conn.Read(room); err == nil; n, err = d.conn.Read(room) {
		take(room[:n])
	}
}

// Writer returns a function that sends datagrams of a size to an address, or drops them.
func (d *Datagrams) Writer(to netip.AddrPort) func(datagrams []byte, size int) {
	return func(datagrams []byte, size int) {
		for datagram := range slices.Chunk(datagrams, size) {
			_, _ = d.conn.WriteToUDPAddrPort(datagram, to)
		}
	}
}
