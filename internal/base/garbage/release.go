package garbage

import (
	"context"
	"runtime"
	"runtime/debug"
)

// Release frees leastReleased bytes in each step, or more if it would otherwise need over mostReleases steps.
const leastReleased, mostReleases = 8 << 20, 200

// Release gives the heap's garbage back to the kernel in steps, for a process that has closed
// its modules. Its node takes each step's pages for its reserve, which costs far more than
// freeing them, and must be done before the hypervisor hears that they are free. If ctx ends,
// the rest is kept for the modules that are about to open.
func Release(ctx context.Context, pace Pacer) {
	// A second collection would set Go's scavenger freeing it, in far larger steps.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	free := func() int64 { return int64(read("/memory/classes/heap/free:bytes")) }
	step := max(free()/mostReleases, leastReleased)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for range mostReleases {
		if free() < 2*step {
			break
		}
		// Go has no call that frees only a part. But when it allocates a span while
		// over its memory limit, it first frees the excess.
		debug.SetMemoryLimit(int64(read("/memory/classes/total:bytes")-read("/memory/classes/heap/released:bytes")) - step)
		runtime.KeepAlive(make([]byte, touchStep))
		pace(ctx, -step)
		if ctx.Err() != nil {
			return
		}
	}
	debug.FreeOSMemory()
}
