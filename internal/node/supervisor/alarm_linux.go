package supervisor

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setAlarm has the kernel send alarmSignal to the node whenever a process has used some more CPU, as
// of a tick of the scheduler. It returns a function that ends that, or nil if the kernel refuses.
func setAlarm(pid int, every time.Duration) (stop func()) {
	// This is struct sigevent, whose zero notification is SIGEV_SIGNAL.
	event := struct {
		_      uintptr
		signal int32
		_      [14]int32
	}{signal: int32(alarmSignal)}
	var timer int32
	if _, _, errno := unix.RawSyscall(unix.SYS_TIMER_CREATE, cpuClock(pid), uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer))); errno != 0 {
		return nil
	}
	period := unix.NsecToTimespec(int64(every))
	setting := unix.ItimerSpec{Interval: period, Value: period}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // It fails only if the process has gone.
	return func() { unix.RawSyscallNoError(unix.SYS_TIMER_DELETE, uintptr(timer), 0, 0) }
}
