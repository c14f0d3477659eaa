package traffic

import (
	"runtime"
	"sync"
	"unsafe"
)

// The linker defines this at the end of the binary's Go code.
//
//go:linkname endOfText runtime.etext
var endOfText byte

// mayLock reports whether the program's code may run locked to a thread. Go ends the process if an
// iterator from iter.Pull is used under another lock than it was made under. Nothing else minds,
// and the linker keeps the runtime's coroutines only in a binary that can make such an iterator.
var mayLock = sync.OnceValue(func() bool {
	sawRuntime := false
	for pc := uintptr(unsafe.Pointer(&endOfText)) - 1; ; pc-- {
		f := runtime.FuncForPC(pc)
		if f == nil && sawRuntime {
			return true
		}
		if f == nil {
			continue // The code ends in padding.
		}
		pc = f.Entry()
		switch runtime.FuncForPC(pc).Name() {
		case "runtime.newcoro", "iter.newcoro":
			return false
		case "runtime.main":
			sawRuntime = true
		}
	}
})
