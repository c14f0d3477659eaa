package growth

import (
	"math"
	"runtime"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
)

// The beginnings of the names of two kinds of the runtime's functions.
const (
	// opener runs open functions, whose memory is in their modules' sizes already.
	opener = "github.com/placewell/placewell/internal/agent.(*Agent).open"
	// copier makes arguments and results, which either side of a call may have kept.
	copier = "github.com/placewell/placewell/internal/agent/codec."
)

// allocatedBy estimates the live bytes that each module's code has allocated outside its open function.
func allocatedBy(code control.Code) map[int]int64 {
	var records []runtime.MemProfileRecord
	n, whole := runtime.MemProfile(nil, false)
	for !whole {
		records = make([]runtime.MemProfileRecord, n+n/8+16)
		n, whole = runtime.MemProfile(records, false)
	}
	bytes := map[int]int64{}
	for i := range records[:n] {
		r := &records[i]
		if module := allocator(code, r.Stack()); module != control.NoModule && r.InUseObjects() > 0 {
			// This is the chance that Go samples an object of that size.
			chance := 1 - math.Exp(-float64(r.InUseBytes())/float64(r.InUseObjects())/float64(runtime.MemProfileRate))
			bytes[module] += int64(float64(r.InUseBytes()) / chance)
		}
	}
	return bytes
}

// allocator returns the module with the innermost frame on a stack, or control.NoModule.
func allocator(code control.Code, stack []uintptr) int {
	module := control.NoModule
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if strings.HasPrefix(frame.Function, opener) || module == control.NoModule && strings.HasPrefix(frame.Function, copier) {
			return control.NoModule
		}
		if module == control.NoModule {
			module = code.Owner(frame.Function)
		}
	}
	return module
}
