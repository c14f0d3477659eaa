package garbage

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

func TestReleaseFreesTheHeapInSteps(t *testing.T) {
	const heap = 16 * leastReleased
	held := func() int64 {
		return int64(read("/memory/classes/heap/free:bytes") + read("/memory/classes/heap/objects:bytes"))
	}
	limit := debug.SetMemoryLimit(-1)
	table := make([]byte, heap)
	debug.FreeOSMemory() // It ends the collection that the table began, which is to find it live.
	runtime.KeepAlive(table)
	var steps []int64
	before := held()
	step := func(context.Context, int64) { steps, before = append(steps, (before-held())>>20), held() }
	Release(t.Context(), step)
	step(t.Context(), 0)
	if steps[0] < leastReleased>>20/2 || slices.Max(steps) > heap>>20/3 || held() > leastReleased {
		t.Errorf("it freed %v MiB, and left %d bytes", steps, held())
	}
	if got := debug.SetMemoryLimit(-1); got != limit {
		t.Errorf("the memory limit is left at %d", got)
	}
}
