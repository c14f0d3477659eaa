package gateway

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stateOf makes a raw system call. An ordinary one wakes Go's monitor thread (see package rawsock),
// which on a busy machine of one core would cost 2% of it.
func stateOf(socket *net.TCPConn) (state socketState, open bool) {
	if socket == nil {
		return state, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return state, false
	}
	_ = raw.Control(func(fd uintptr) { // it fails only if the socket is closed
		var info unix.TCPInfo
		size := uint32(unsafe.Sizeof(info))
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		state, open = socketState{info.Bytes_acked, time.Duration(info.Min_rtt) * time.Microsecond}, errno == 0
	})
	return state, open
}
