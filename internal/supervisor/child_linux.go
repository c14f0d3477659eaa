package supervisor

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cpuOf returns the CPU time of a process, or of this one for 0, or 0 once it has gone.
// The throttle asks often, and an ordinary system call would each time set Go's monitor
// thread polling: see package quiet.
func cpuOf(pid int) time.Duration {
	const scheduledTime = 2 // see clock_getcpuclockid(3)
	var used unix.Timespec
	unix.RawSyscallNoError(unix.SYS_CLOCK_GETTIME, uintptr(^pid<<3|scheduledTime), uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano())
}

// awaitExit waits in Go's poller until a child that has not been reaped has exited. A
// wait in the kernel would keep a one-core gateway's only processor for up to 20 ms.
// Before Linux 5.10 it returns at once.
func awaitExit(pid int) {
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return
	}
	child := os.NewFile(uintptr(fd), "child")
	defer child.Close()
	if raw, err := child.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) bool { // if it fails, the caller waits in the kernel
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return ready > 0 || err != nil
		})
	}
}
