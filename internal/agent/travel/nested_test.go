package travel

import (
	"errors"
	"reflect"
	"sync"
	"testing"
	"unsafe"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestTheHeapMayLieBelowTheBinary(t *testing.T) {
	if !mayBeInHeap(uintptr(unsafe.Pointer(&textStart))&^7-8) || mayBeInHeap(uintptr(unsafe.Pointer(&dataStart))) {
		t.Error("only addresses outside the binary, on either side, may be the heap's")
	}
}

func TestMapsWithinAGuardedMapAreCopiedUnderItsLock(t *testing.T) {
	type part struct{ counts map[string]int }
	type guarded struct {
		mu      sync.Mutex //nolint:unused // It is found by reflection.
		details map[string]any
		part    *part
	}
	counts := map[string]int{"n": 1}
	copied, _ := stillCopy(reflect.ValueOf(&guarded{details: map[string]any{"counts": counts}, part: &part{counts}}).Elem())
	counts["n"] = 2
	still := copied.Addr().Interface().(*guarded)
	if still.details["counts"].(map[string]int)["n"] != 1 {
		t.Error("a map behind an interface is still shared")
	}
	var wrong error
	if still.part.counts["n"] != 1 {
		wrong = errors.New("a map behind a pointer is read after the lock is released")
	}
	knownbug.Expect(t, "error-with-nested-guarded-map-crashes", wrong)
}
