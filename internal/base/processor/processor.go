// Package processor changes how many processors Go has, so that a loan and a confinement
// do not undo each other. Each change stops the world, so they are rare.
package processor

import (
	"runtime"
	"sync"
)

// change is how the process's processors differ from those that it was given.
var change struct {
	sync.Mutex
	lent, withheld int
}

// allowed and set are called with the lock held.

func allowed() int { return max(runtime.GOMAXPROCS(0)-change.lent+change.withheld, 1) }

func set(lent, withheld int) {
	if lent != change.lent || withheld != change.withheld {
		runtime.GOMAXPROCS(allowed() + lent - withheld)
		change.lent, change.withheld = lent, withheld
	}
}

// Allowed returns GOMAXPROCS as it would be without this package.
func Allowed() int {
	change.Lock()
	defer change.Unlock()
	return allowed()
}

// Lend gives the process all its processors and one more while work runs, so that work
// does not hold up requests.
//
// On a one-core machine Go has one processor. A goroutine that computes keeps it for
// 10 ms or more. So does one that waits in the kernel, for a disk or for a child: only
// Go's monitor thread takes the processor back, on the second look, and it may look
// just once in 10 ms.
func Lend(work func() error) error {
	lend(1)
	defer lend(-1)
	return work()
}

func lend(n int) {
	change.Lock()
	defer change.Unlock()
	set(change.lent+n, 0)
}

// Confine leaves the process n of its processors, or all if n is 0. It reports whether
// it then has just n, which it does not during a loan.
func Confine(n int) bool {
	change.Lock()
	defer change.Unlock()
	if n == 0 || n > allowed() || change.lent > 0 {
		set(change.lent, 0)
		return false
	}
	set(0, allowed()-n)
	return true
}
