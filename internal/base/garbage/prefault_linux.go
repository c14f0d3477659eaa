package garbage

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/processor"
)

// unused is the heap's range that Expect has advised. Go fills it from the lowest address.
var unused struct {
	mu sync.Mutex
	// steps holds the address of each growthStep, in order. It is empty if the heap is too small to advise.
	steps []uintptr
	// faulted counts the steps that Prefault has done, or must leave out.
	faulted int
}

// Prefault gives pages to the next heap bytes that Go will use, counted from the call of Expect, and to
// the least room for their garbage. It asks pace before each step, and stops early if ctx ends.
//
// A module that fills its own memory takes 10 GiB a second. The node would have to keep free whatever
// it might take between two looks, and a hypervisor that is told of so much stalls the machine's network.
func Prefault(ctx context.Context, heap int64, pace Pacer) {
	unused.mu.Lock()
	defer unused.mu.Unlock()
	room := heap / 100 * int64(withMargin(percent(uint64(heap), 0, processor.Allowed())))
	steps := min(int((heap+room)/growthStep), len(unused.steps))
	for ; unused.faulted < steps && ctx.Err() == nil; unused.faulted++ {
		pace(ctx, growthStep)
		// This changes no contents, so it does not matter if Go has used the range meanwhile.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, unused.steps[unused.faulted], growthStep, unix.MADV_POPULATE_WRITE); errno != 0 {
			return // before Linux 5.14, the modules fault their own pages
		}
	}
}
