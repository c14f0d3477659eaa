//go:build !race

package quiet

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls skip the file layer, through which read and write go to reach a socket.

func read(fd uintptr, p []byte) (int, syscall.Errno) { return raw(unix.SYS_RECVFROM, fd, p) }

func write(fd uintptr, p []byte) (int, syscall.Errno) { return raw(unix.SYS_SENDTO, fd, p) }

func raw(call, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
