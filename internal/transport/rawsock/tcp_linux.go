package rawsock

import (
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// delayAcknowledgements tells the kernel that the next segment will be answered. Having
// once waited in vain for an answer, it would otherwise acknowledge that segment at once.
func delayAcknowledgements(fd uintptr) {
	var off int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

// Path returns what TCP has measured of a connection's path: its shortest round trip,
// and the most bytes that fit one packet. Both are 0 for any other connection.
func (c *Conn) Path() (roundTrip time.Duration, segmentSize int) {
	_ = c.raw.Control(func(fd uintptr) { // it fails only once closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip, segmentSize = time.Duration(info.Min_rtt)*time.Microsecond, int(info.Snd_mss)
		}
	})
	return roundTrip, segmentSize
}

// HeedLoss has a TCP connection slow down when it loses packets. BBR does not, and overruns a slow link's
// short queue with each burst. It is replaced by Reno, which Linux lets every user choose. Other choices stand.
func (c *Conn) HeedLoss() {
	_ = c.raw.Control(func(fd uintptr) { // it fails only once closed
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // BBR only loses more
		}
	})
}

// raw makes a system call on a socket that skips the file layer, and Go's scheduler.
func raw(call, fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
