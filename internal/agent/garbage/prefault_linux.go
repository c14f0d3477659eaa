package garbage

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/sleep"
)

// Prefault takes a step in each prefaultEvery, or more often if it would otherwise need over prefaultWithin.
const prefaultEvery, prefaultWithin = 10 * time.Millisecond, 5 * time.Second

// unused is the heap's range that Expect has advised. Go fills it from the lowest address.
var unused struct {
	mu sync.Mutex
	// steps holds the address of each growthStep, in order. It is empty if the heap is too small to advise.
	steps []uintptr
	// faulted counts the steps that Prefault has done.
	faulted int
}

// Prefault gives pages to the next heap bytes that Go will use, counted from the call of Expect.
// It goes at an even pace, and stops early if ctx ends.
//
// A module that fills its own memory takes 10 GiB a second. The node would have to keep free whatever
// it might take between two looks, and a hypervisor that is told of so much stalls the machine's network.
func Prefault(ctx context.Context, heap int64) {
	unused.mu.Lock()
	defer unused.mu.Unlock()
	steps := min(int(heap/growthStep), len(unused.steps))
	for ; unused.faulted < steps && sleep.For(ctx, min(prefaultEvery, prefaultWithin/time.Duration(steps))); unused.faulted++ {
		// This changes no contents, so it does not matter if Go has used the range meanwhile.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, unused.steps[unused.faulted], growthStep, unix.MADV_POPULATE_WRITE); errno != 0 {
			return // before Linux 5.14, the modules fault their own pages
		}
	}
}
