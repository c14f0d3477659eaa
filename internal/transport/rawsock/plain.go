//go:build !linux || race

package rawsock

import (
	"errors"
	"syscall"
)

// Only Linux lets a program make its own system calls, and only the ordinary ones
// tell the race detector that a read follows the write that it receives.

const raceDetector = true

func read(fd uintptr, p []byte) (int, syscall.Errno) { return plain(syscall.Read(int(fd), p)) }

func write(fd uintptr, p []byte) (int, syscall.Errno) { return plain(syscall.Write(int(fd), p)) }

func plain(n int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(n, 0), errno
}
