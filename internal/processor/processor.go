// Package processor keeps one goroutine from holding up the requests of its process.
//
// On a one-core machine Go has one processor. A goroutine that computes keeps it for
// 10 ms or more. So does one that waits in the kernel, for a disk or for a child: only
// Go's monitor thread takes the processor back, on the second look, and it may look
// just once in 10 ms.
package processor

import (
	"runtime"
	"sync"
)

var changing sync.Mutex

func add(n int) {
	changing.Lock()
	defer changing.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
}

// Lend gives the process one more processor while work runs. That stops the world
// twice, so it is for rare work.
func Lend(work func() error) error {
	add(1)
	defer add(-1)
	return work()
}
