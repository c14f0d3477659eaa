//go:build !linux

package clock

import "golang.org/x/sys/unix"

// On macOS this clock, unlike the one that Go reads, runs through sleep.
const sinceBoot = unix.CLOCK_MONOTONIC
