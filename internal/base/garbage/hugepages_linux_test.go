package garbage

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
)

// mayBeHuge reports whether the kernel has been asked for huge pages at the end of memory.
func mayBeHuge(memory []byte) bool {
	address, ours := uintptr(unsafe.Pointer(&memory[len(memory)-1])), false
	for line := range strings.Lines(string(must.Get(os.ReadFile("/proc/self/smaps")))) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &from, &to); err == nil {
			ours = from <= address && address < to
		} else if ours && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

func resident() (bytes int) {
	must.Get(fmt.Sscan(string(must.Get(os.ReadFile("/proc/self/statm"))), &bytes, &bytes))
	return bytes * os.Getpagesize()
}

// hasFreshHeap reports whether the test has a heap that no other has used. If not, it runs the test in a process that has.
func hasFreshHeap(t *testing.T) bool {
	const ownProcess = "GARBAGE_TEST_OWN_PROCESS"
	if !hugePagesNeedAdvice() {
		t.Skip("this kernel takes no advice on huge pages")
	}
	if os.Getenv(ownProcess) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), ownProcess+"=1")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return false
	}
	return true
}

func TestNoPageIsPrefaultedThatALargeObjectWouldSkip(t *testing.T) {
	if !hasFreshHeap(t) {
		return
	}
	debug.SetMemoryLimit(512 << 20)
	hole, island := make([]byte, leastHuge*3/4), make([]byte, 2*growthStep)
	start := uintptr(unsafe.Pointer(&hole[0]))
	runtime.KeepAlive(hole)
	debug.FreeOSMemory()
	Expect(leastHuge)
	Prefault(t.Context(), leastHuge, func(context.Context, int64) {})
	pages := make([]byte, leastHuge*3/4/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, leastHuge*3/4, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if present := bytes.Count(pages, []byte{1}); present > len(pages)/2 {
		t.Errorf("%d of the %d pages of a hole that is too small for the heap are resident", present, len(pages))
	}
	runtime.KeepAlive(island)
}

func TestOnlyALargeHeapGetsHugePages(t *testing.T) {
	if !hasFreshHeap(t) {
		return
	}
	debug.SetMemoryLimit(512 << 20)
	Expect(leastHuge - 1)
	small := make([]byte, 16<<20)
	if mayBeHuge(small) {
		t.Error("a small heap has huge pages")
	}
	before := resident()
	if Expect(leastHuge); resident() > before+64<<20 {
		t.Errorf("the advice made %d bytes resident", resident()-before)
	}
	before = resident()
	asked := 0
	Prefault(t.Context(), leastHuge, func(_ context.Context, bytes int64) {
		if taken := resident() - before; taken > asked+2*growthStep {
			t.Errorf("it took %d bytes, and had asked for %d", taken, asked)
		}
		asked += int(bytes)
	})
	if asked < leastHuge+roomPerCore || resident() < before+asked*3/4 {
		t.Errorf("only %d bytes were prefaulted", resident()-before)
	}
	// The heap grows in pieces. One large object would skip the prefaulted pages
	// below any span that the Go runtime has put among them for itself.
	const piece = 1 << 20
	var large [leastHuge / piece][]byte
	present, pages := 0, make([]byte, piece/os.Getpagesize())
	for i := range large {
		large[i] = make([]byte, piece)
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&large[i][0])), piece, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
			t.Fatal(errno)
		}
		present += bytes.Count(pages, []byte{1})
	}
	if !mayBeHuge(large[len(large)-1]) {
		t.Error("a large heap has no huge pages")
	}
	if all := len(large) * len(pages); present < all*3/4 {
		t.Errorf("only %d of the next %d pages of the heap were prefaulted", present, all)
	}
	runtime.KeepAlive(small)
}
