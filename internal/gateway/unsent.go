package gateway

import (
	"net/http"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes is how much of a narrow stream may wait in the kernel, beyond what is on its way to the client.
const maxUnsentBytes = 32 << 10

// limitUnsent keeps a slow client from holding megabytes in its socket. The kernel has one
// budget for all TCP buffers, and once that is spent every connection of the machine suffers.
func limitUnsent(r *http.Request) {
	if socket := socketOf(r); socket != nil {
		if raw, err := socket.SyscallConn(); err == nil {
			// These fail only if the socket is closed.
			_ = raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}
