//go:build !linux

package rawsock

import "net/netip"

// forbidFragments does nothing, since only Linux runs the members that exchange datagrams.
func forbidFragments(uintptr) {}

// Receive gives take each datagram, cut to size, until the socket is closed.
func (d *Datagrams) Receive(size int, take func(datagram []byte)) {
	room := make([]byte, size)
	for n, err := d.conn.Read(room); err == nil; n, err = d.conn.Read(room) {
		take(room[:n])
	}
}

// Writer returns a function that sends a datagram to an address, or drops it.
func (d *Datagrams) Writer(to netip.AddrPort) func(datagram []byte) {
	return func(datagram []byte) { _, _ = d.conn.WriteToUDPAddrPort(datagram, to) }
}
