package node

import (
	"errors"
	"math"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/gateway/overload"
)

// setPortState changes what a TCP listener does with new handshakes. Ignoring them
// still finishes those that have begun, and refusing them resets those.
func setPortState(listener net.Listener, state overload.Connections) error {
	const flagsOffset, syn, ack = 13, 0x02, 0x10 // in the TCP header
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: syn | ack},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	if state != overload.Ignore {
		filter = filter[len(filter)-1:]
	}
	defer delayAcknowledgements(listener) // listening again undoes it
	return withDescriptor(listener, func(fd int) error {
		if state == overload.Refuse {
			// Another socket could bind the port while this one does not listen, if both allowed its reuse.
			return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0), unix.Shutdown(fd, unix.SHUT_RD))
		}
		reusable := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) // or its own connections would keep it from listening
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		attached := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		return errors.Join(reusable, attached, unix.Listen(fd, math.MaxInt32)) // the kernel lowers that to its own limit, which Go asks for too
	})
}

// delayAcknowledgements has a listener's connections acknowledge their first request with its response, as they do later ones.
func delayAcknowledgements(listener net.Listener) {
	_ = withDescriptor(listener, func(fd int) error { // a failure only costs each connection a packet
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}

// ignoredConnections returns how many packets a listener has dropped, or 0 if that is not known.
func ignoredConnections(listener net.Listener) int {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_ = withDescriptor(listener, func(fd int) error {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		return nil
	})
	return int(info[unix.SK_MEMINFO_DROPS])
}

func withDescriptor(listener net.Listener, use func(fd int) error) error {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var used error
	err = raw.Control(func(fd uintptr) { used = use(int(fd)) })
	return errors.Join(err, used)
}
