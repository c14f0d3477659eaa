// Package background lowers the priority of the test binary that imports it.
//
// It is for simulations that only compute, and keep every core busy. `go test ./...` runs
// them beside packages whose tests have real clocks, and those must not wait for a core.
// Tests that read a real clock must not import it.
package background

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const niceness = 10

// On Linux each thread has a priority of its own, which the threads that it starts inherit.
// Elsewhere there is no such directory. A failure only leaves the priority as it was.
func init() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, niceness)
		}
	}
}
