package clock

import "golang.org/x/sys/unix"

// Now returns the present instant.
func Now() Time {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts); err != nil {
		panic("clock: " + err.Error())
	}
	return Time(ts.Nano())
}
