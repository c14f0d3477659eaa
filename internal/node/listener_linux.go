package node

import (
	"errors"
	"math"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// answerHandshakes has a TCP listener answer a random share of new handshakes, and ignore the rest. Those that have begun still finish.
func answerHandshakes(listener net.Listener, share float64) error {
	const flagsOffset, syn, ack = 13, 0x02, 0x10 // in the TCP header
	const randomOffset = 1<<32 - 0x1000 + 56     // SKF_AD_OFF + SKF_AD_RANDOM
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: syn | ack},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: syn, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * math.MaxUint32), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	if share == 1 {
		filter = filter[len(filter)-1:]
	}
	return withDescriptor(listener.(syscall.Conn), func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
}

// droppedHandshakes returns the kernel's count of the packets that a listener has ignored. It wraps around.
func droppedHandshakes(listener net.Listener) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	readOption(listener.(syscall.Conn), unix.SOL_SOCKET, unix.SO_MEMINFO, &info)
	return info[unix.SK_MEMINFO_DROPS]
}

// delayAcknowledgements has a listener's connections acknowledge their first request with its response, as they do later ones.
func delayAcknowledgements(listener net.Listener) {
	_ = withDescriptor(listener.(syscall.Conn), func(fd int) error { // a failure only costs each connection a packet
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}

// growDescriptors has the kernel enlarge the process's table of descriptors now. Each doubling stops accept for tens of milliseconds,
// and they would otherwise all come in the first burst of connections.
func growDescriptors(listener net.Listener) {
	const enough = 16 << 10
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // A failure only leaves the table as it is.
	_ = withDescriptor(listener.(syscall.Conn), func(fd int) error {
		high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, enough))-1)
		if err != nil {
			return err
		}
		return unix.Close(high)
	})
}

// handshakeTime returns the one round trip that the kernel has timed on a connection which has just been accepted.
func handshakeTime(conn net.Conn) (_ time.Duration, known bool) {
	micros := infoOf(conn).Rtt
	return time.Duration(micros) * time.Microsecond, micros > 0
}

// hungUp reports whether either end has closed a connection.
func hungUp(conn net.Conn) bool { return infoOf(conn).State != unix.BPF_TCP_ESTABLISHED }

func infoOf(conn net.Conn) (info unix.TCPInfo) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	readOption(conn.(syscall.Conn), unix.IPPROTO_TCP, unix.TCP_INFO, &info)
	return info
}

// readOption makes a raw system call, since an ordinary one wakes Go's monitor thread (see package rawsock).
func readOption[T any](socket syscall.Conn, level, name uintptr, into *T) {
	size := uint32(unsafe.Sizeof(*into))
	_ = withDescriptor(socket, func(fd int) error { // it fails only if the socket is closed
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), level, name, uintptr(unsafe.Pointer(into)), uintptr(unsafe.Pointer(&size)), 0)
		return nil
	})
}

func withDescriptor(socket syscall.Conn, use func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var used error
	err = raw.Control(func(fd uintptr) { used = use(int(fd)) })
	return errors.Join(err, used)
}
