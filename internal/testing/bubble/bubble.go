// Package bubble runs a test in the simulated time of testing/synctest.
//
// In Go 1.26 the timers of a bubble share one context of the race detector, which crashes if two threads use
// it at once (golang/go#78156). So under the detector, a process has one thread for as long as it has a bubble.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

var (
	mu      sync.Mutex
	open    int // the bubbles that exist
	threads int // what the process had before the first of them
)

// Test is synctest.Test. A test that calls it should not be parallel to tests in real time, which would share its thread.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if detectsRaces {
		enter()
		defer leave()
	}
	synctest.Test(t, test)
}

func enter() {
	mu.Lock()
	defer mu.Unlock()
	if open++; open == 1 {
		threads = runtime.GOMAXPROCS(1)
	}
}

func leave() {
	mu.Lock()
	defer mu.Unlock()
	if open--; open == 0 {
		runtime.GOMAXPROCS(threads)
	}
}
