package garbage

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A smaller heap than leastHuge starts quickly anyway, and would grow by being rounded up.
	leastHuge = 128 << 20
	// spareHuge is advised beyond twice the heap that is expected, for modules that come later.
	spareHuge = 2 << 30
	// Go clears all of an object if any of its pages has been used before, and none of
	// it otherwise. So the heap is grown by small objects, nearly all of which stay untouched.
	growthStep = 4 << 20
)

var advised sync.Once

// Expect says how many bytes the heap is likely to hold. The first time that is large, the
// heap is given transparent huge pages, which cost about a tenth as much to touch and to free.
func Expect(heap int64) {
	if heap < leastHuge {
		return
	}
	advised.Do(func() {
		if hugePagesNeedAdvice() {
			adviseHeap(min(2*heap+spareHuge, debug.SetMemoryLimit(-1)-int64(read("/memory/classes/heap/objects:bytes"))))
			debug.FreeOSMemory()
		}
	})
}

// hugePagesNeedAdvice reports whether the kernel gives huge pages only to those who ask,
// and the operator has not turned them off with Go's own setting. Where a page is over
// 4 KiB, a huge one is 32 MiB or more, which is too coarse.
func hugePagesNeedAdvice() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // a kernel without them has no such file
	return os.Getpagesize() == 4<<10 && strings.Contains(string(mode), "[madvise]") && !strings.Contains(os.Getenv("GODEBUG"), "disablethp=1")
}

// adviseHeap grows the heap's address range, and leaves it as garbage. Go maps each new
// part afresh, which would drop advice given ahead, but never maps a part again.
func adviseHeap(size int64) {
	unused.mu.Lock()
	defer unused.mu.Unlock()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The steps are live until it returns, so a collection would free nothing.
	// What else is allocated meanwhile would split the range. So a gap that is too small for a step is left below it.
	gap := make([]byte, growthStep/2)
	steps := [][]byte{make([]byte, growthStep/2)}
	runtime.KeepAlive(gap)
	runtime.GC()
	for range size / growthStep {
		step := make([]byte, growthStep)
		steps = append(steps, step)
		_ = unix.Madvise(step, unix.MADV_HUGEPAGE) // small pages will do
		unused.steps = append(unused.steps, uintptr(unsafe.Pointer(&step[0])))
	}
	slices.Sort(unused.steps)
	unused.faulted = lastRun(unused.steps)
	runtime.KeepAlive(steps)
}

// lastRun returns the index from which steps are adjacent. A large object would skip the pages
// before that, so if they were prefaulted, the process would hold them as well as its modules.
func lastRun(steps []uintptr) int {
	first := max(len(steps)-1, 0)
	for first > 0 && steps[first-1]+growthStep == steps[first] {
		first--
	}
	return first
}
