package host

import "golang.org/x/sys/unix"

// yieldCPU makes the calling thread run only when a core is otherwise idle, and
// returns a function that undoes it. A sandbox may forbid the first, and the
// second needs CAP_SYS_NICE or an RLIMIT_NICE of 20; either then does nothing.
func yieldCPU() (restore func()) {
	thread := unix.Gettid()
	usual, err := unix.SchedGetAttr(thread, 0)
	if err != nil {
		return func() {}
	}
	_ = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: usual.Nice}, 0)
	return func() { _ = unix.SchedSetAttr(thread, usual, 0) }
}

// lowerPriority leaves the calling thread about a tenth of a core that others want.
// A sandbox may forbid it.
func lowerPriority() {
	const niceness = 10
	if usual, err := unix.SchedGetAttr(0, 0); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), int(usual.Nice)+niceness)
	}
}
