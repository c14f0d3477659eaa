//go:build !race

package rawsock

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const raceDetector = false

func read(fd uintptr, p []byte) (int, syscall.Errno) { return raw(unix.SYS_RECVFROM, fd, p, 0) }

func write(fd uintptr, p []byte) (int, syscall.Errno) { return raw(unix.SYS_SENDTO, fd, p, 0) }
