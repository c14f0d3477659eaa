package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const sinceBoot = unix.CLOCK_BOOTTIME

// system reads a clock. The call cannot block, so the scheduler is not told of
// it: that would wake the runtime's monitor thread in an idle process.
func system(id int32) int64 {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("clock: " + errno.Error())
	}
	return ts.Nano()
}
