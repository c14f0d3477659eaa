package rawsock

import (
	"strings"

	"golang.org/x/sys/unix"
)

// KeepWindow makes a TCP socket fit to send to a peer that spares acknowledgements.
// Such a peer counts on a window of more than mostUnanswered segments. BBR shrinks its
// own to four, for 200 ms of every 10 s, and would then wait for the peer's timer.
// It is replaced by Reno, which Linux lets every user choose.
func KeepWindow(fd uintptr) {
	if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // without it the link is only slower
	}
}
