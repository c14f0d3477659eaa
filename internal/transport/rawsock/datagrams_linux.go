package rawsock

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/transport/batchpoll"
)

// datagramsPerRead is how many one system call may bring.
const datagramsPerRead = 16

// message is the kernel's struct mmsghdr.
type message struct {
	header unix.Msghdr
	size   uint32
}

// forbidFragments has the kernel drop a datagram that is over the path's MTU, as RFC 8085 section 3.2 asks.
// Each option fails on a socket that lacks its family.
func forbidFragments(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_DO)
}

// ordering tells the race detector that a datagram is read after it was written.
var ordering atomic.Uint32

// Receive gives take each datagram, cut to size, until the socket is closed. Take must not keep the bytes.
//
// It stays in one call on the poller, which then remembers any arrival after the last read.
// So a read that brings fewer than it could needs no second one to find the socket empty.
func (d *Datagrams) Receive(size int, take func(datagram []byte)) {
	room := make([]byte, datagramsPerRead*size)
	vectors, messages := make([]unix.Iovec, datagramsPerRead), make([]message, datagramsPerRead)
	for i := range messages {
		vectors[i].Base = &room[i*size]
		vectors[i].SetLen(size)
		messages[i].header.Iov = &vectors[i]
		messages[i].header.SetIovlen(1)
	}
	// A full read leaves the call, so that a flood cannot keep the socket from closing.
	read := func(fd uintptr) (more bool) {
		n, _, errno := syscall.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&messages[0])), datagramsPerRead, 0, 0, 0)
		if errno != 0 {
			return errno != syscall.EAGAIN
		}
		if raceDetector {
			ordering.Load()
		}
		stayPreemptible()
		batchpoll.NoteRead()
		for i := range int(n) {
			take(room[i*size:][:messages[i].size])
		}
		return n == datagramsPerRead
	}
	for err := d.raw.Read(read); err == nil; {
		err = d.raw.Read(read)
	}
}

// Writer returns a function that sends datagrams to an address. They lie end to end, and all but the last have the
// given size. It never waits, and drops what the kernel does not take. Calls of one such function must not overlap.
func (d *Datagrams) Writer(to netip.AddrPort) func(datagrams []byte, size int) {
	w := &datagramWriter{socket: d}
	w.address = append(w.room[:0], socketAddress(to, d.conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Is4())...)
	return w.write
}

type datagramWriter struct {
	socket  *Datagrams
	address []byte // lies in room
	room    [unix.SizeofSockaddrInet6]byte
}

func (w *datagramWriter) write(datagrams []byte, size int) {
	batchpoll.NoteWrite()
	d := w.socket
	d.mu.RLock()
	defer d.mu.RUnlock()
	if raceDetector {
		ordering.Add(1)
	}
	if d.closed || len(datagrams) > size && d.segments && w.writeSegments(datagrams, size) {
		return
	}
	for datagram := range slices.Chunk(datagrams, size) {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SENDTO, d.fd, uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)), 0,
			uintptr(unsafe.Pointer(&w.address[0])), uintptr(len(w.address)))
	}
}

// canSegment reports whether the kernel has UDP segmentation offload. One without it would ignore the request to use it.
func canSegment(fd uintptr) bool {
	_, err := unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// writeSegments passes the datagrams through the kernel as one, for the network card or its driver to cut up.
// It reports false if none was sent, as on a route that does not allow that.
func (w *datagramWriter) writeSegments(datagrams []byte, size int) bool {
	control := struct {
		unix.Cmsghdr
		size uint16
	}{unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, uint16(size)}
	control.SetLen(unix.CmsgLen(2))
	vector := unix.Iovec{Base: &datagrams[0]}
	vector.SetLen(len(datagrams))
	header := unix.Msghdr{Name: &w.address[0], Namelen: uint32(len(w.address)), Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(unix.CmsgSpace(2))
	_, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, w.socket.fd, uintptr(unsafe.Pointer(&header)), 0)
	return errno == 0
}

// socketAddress returns the kernel's sockaddr_in, or its sockaddr_in6 unless the socket and the address are both IPv4.
func socketAddress(to netip.AddrPort, socketIs4 bool) []byte {
	head := func(family uint16) []byte {
		return binary.BigEndian.AppendUint16(binary.NativeEndian.AppendUint16(nil, family), to.Port())
	}
	if ip := to.Addr().Unmap(); socketIs4 && ip.Is4() {
		return append(append(head(unix.AF_INET), ip.AsSlice()...), make([]byte, 8)...)
	}
	ip, flow, scope := to.Addr().As16(), make([]byte, 4), make([]byte, 4)
	return append(append(append(head(unix.AF_INET6), flow...), ip[:]...), scope...)
}
