package rawsock

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux delays an acknowledgement, in the hope that it can travel with data, unless
// one of two things happens first. A read empties the socket after two small segments,
// or the bytes that are owed one exceed the usual size of the peer's segments. On a
// link with calls side by side, that makes one packet in five a bare acknowledgement.
//
// This file sees to the first, by leaving the last byte in the socket. The second is
// the sender's to prevent, by the sizes that it writes.

const (
	// mostUnanswered is how many reads with no write between them may go unacknowledged.
	// It is below the ten segments that a sender may always have in flight.
	mostUnanswered = 6
	// A held byte keeps its whole buffer charged to the socket, and the kernel adds later
	// segments to that buffer. So the socket is emptied long before its window could close: after
	// mostBytes, or at the first cheap chance after half of that. A read counts readBytes more.
	mostBytes, readBytes = 32 << 10, 1 << 10
)

// readSparingly is readStep for a connection that spares acknowledgements. While held
// is set, the socket's first byte has been returned already.
func (c *Conn) readSparingly(fd uintptr) bool {
	t := &c.in
	n, errno := raw(unix.SYS_RECVFROM, fd, t.bytes, unix.MSG_PEEK)
	if errno == syscall.EAGAIN || n == 1 && c.held && len(t.bytes) > 1 && !hungUp(fd) {
		return false
	}
	if errno != 0 && errno != syscall.EINTR {
		t.errno = errno // which the socket reports only once
		return true
	}
	unanswered, emptied := c.unanswered.Add(1), n < len(t.bytes)
	c.charged += n + readBytes
	if n > 1 && emptied && unanswered%mostUnanswered != 0 && c.charged < mostBytes && (unanswered > 1 || c.charged < mostBytes/2) {
		// The same bytes are read again, but for the last.
		if _, t.errno = read(fd, t.bytes[:n-1]); t.errno == 0 {
			if t.done = n; c.held {
				t.done = copy(t.bytes, t.bytes[1:n])
			}
			c.held = true
		}
		return true
	}
	if c.held {
		c.held = false
		_, _ = read(fd, t.bytes[:1]) // the next read meets any error
	}
	if emptied {
		c.charged = 0
	}
	return t.readStep(fd)
}

// hungUp reports whether the connection has ended, which a held byte hides from a read.
func hungUp(fd uintptr) bool {
	ask, now := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}, unix.Timespec{}
	ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&ask)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	return ready > 0 || errno != 0
}

// SpareAcknowledgements makes a TCP connection send fewer bare acknowledgements from
// now on. It is called between reads, by the goroutine that makes them.
func (c *Conn) SpareAcknowledgements() {
	_ = c.raw.Control(func(fd uintptr) { // it fails only once closed
		if room, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF); room >= 3*mostBytes {
			c.in.step, c.charged = c.readSparingly, mostBytes
		}
	})
}

// delayAcknowledgements tells the kernel that the next segment will be answered. Having
// once waited in vain for an answer, it would otherwise acknowledge that segment at once.
func delayAcknowledgements(fd uintptr) {
	var off int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

// LeastRoundTrip returns the shortest round trip that a TCP connection has lately had, or 0.
func (c *Conn) LeastRoundTrip() (least time.Duration) {
	_ = c.raw.Control(func(fd uintptr) { // it fails only once closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			least = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return least
}

// raw makes a system call on a socket that skips the file layer, and Go's scheduler.
func raw(call, fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
