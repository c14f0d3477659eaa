//go:build !linux

package clock

import "golang.org/x/sys/unix"

// On macOS this clock, unlike the one that Go reads, runs through sleep.
const sinceBoot = unix.CLOCK_MONOTONIC

func system(id int32) int64 {
	var ts unix.Timespec
	if err := unix.ClockGettime(id, &ts); err != nil {
		panic("clock: " + err.Error())
	}
	return ts.Nano()
}
