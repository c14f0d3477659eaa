package host

import "golang.org/x/sys/unix"

// yieldCPU makes the calling thread run only when a core is otherwise idle.
func yieldCPU() {
	// A sandbox may forbid it, and then the module starts at full speed.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
}
