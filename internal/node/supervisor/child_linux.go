package supervisor

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cpuOf returns the CPU time of a process, or of this one for 0, or 0 once it has gone.
// The throttle asks often, and an ordinary system call would each time set Go's monitor
// thread polling: see package rawsock.
func cpuOf(pid int) time.Duration {
	var used unix.Timespec
	unix.RawSyscallNoError(unix.SYS_CLOCK_GETTIME, cpuClock(pid), uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano())
}

// cpuClock is clock_getcpuclockid(3).
func cpuClock(pid int) uintptr {
	const scheduledTime = 2
	return uintptr(^pid<<3 | scheduledTime)
}

// privateMemory returns the resident bytes of a process that no file backs, or 0 once
// it has gone. It makes a raw call, as cpuOf does.
func privateMemory(statm *os.File) int64 {
	raw, err := statm.SyscallConn()
	if err != nil {
		return 0
	}
	var resident, shared int64
	_ = raw.Control(func(fd uintptr) {
		var line [128]byte
		_, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(&line)), uintptr(len(line)), 0, 0, 0)
		if pages := strings.SplitN(string(line[:]), " ", 4); errno == 0 && len(pages) == 4 {
			resident, _ = strconv.ParseInt(pages[1], 10, 64)
			shared, _ = strconv.ParseInt(pages[2], 10, 64)
		}
	})
	return (resident - shared) * int64(os.Getpagesize())
}

// awaitExit waits until a child has exited, and leaves it to be reaped.
func awaitExit(pid int) {
	pollExit(pid)
	for errors.Is(unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
}

// pollExit waits in Go's poller until a child that has not been reaped has exited. A
// wait in the kernel would keep a one-core gateway's only processor for up to 20 ms.
// Before Linux 5.10 it returns at once.
func pollExit(pid int) {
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
