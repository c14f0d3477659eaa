// Package clock reads the machine's time since boot, which keeps running
// through a suspend. Leases are counted on it, and every process of one machine
// reads the same value, so a deadline can be handed from a node to its
// processes. Times from different machines must never be compared.
package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Time is an instant, in nanoseconds since the machine booted.
type Time int64

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Now returns the present instant. It is a system call; to test a deadline on a
// hot path, use Before.
func Now() Time {
	if followsPackageTime {
		return Time(time.Now().UnixNano())
	}
	return Time(system(sinceBoot))
}

var followsPackageTime bool

// FollowPackageTime makes Now and Before read package time, which testing/synctest can
// fake. It is for TestMain alone, since that clock can step and leases are not safe on it.
func FollowPackageTime() { followsPackageTime = true }

// ThreadCPU returns the CPU time that the calling thread has used.
func ThreadCPU() time.Duration { return time.Duration(system(unix.CLOCK_THREAD_CPUTIME_ID)) }

// ProcessCPU returns the CPU time that all of the process's threads have used.
func ProcessCPU() time.Duration { return time.Duration(system(unix.CLOCK_PROCESS_CPUTIME_ID)) }
