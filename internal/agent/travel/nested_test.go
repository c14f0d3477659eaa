package travel

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"unsafe"
)

func TestTheHeapMayLieBelowTheBinary(t *testing.T) {
	if !mayBeInHeap(uintptr(unsafe.Pointer(&textStart))&^7-8) || mayBeInHeap(uintptr(unsafe.Pointer(&dataStart))) {
		t.Error("only addresses outside the binary, on either side, may be the heap's")
	}
}

type part struct{ counts map[string]int }

func TestMapsWithinAGuardedMapAreCopiedUnderItsLock(t *testing.T) {
	type guarded struct {
		mu      sync.Mutex //nolint:unused // It is found by reflection.
		details map[string]any
		part    *part
	}
	counts := map[string]int{"n": 1}
	fields := privateFields(reflect.ValueOf(&guarded{details: map[string]any{"counts": counts}, part: &part{counts}}).Elem())
	counts["n"] = 2
	if fields[1].Interface().(map[string]any)["counts"].(map[string]int)["n"] != 1 {
		t.Error("a map behind an interface is still shared")
	}
	if fields[2].Interface().(*part).counts["n"] != 1 {
		t.Error("a map behind a pointer is read after the lock is released")
	}
}

// A sharingError holds a value that others may be changing.
type sharingError struct {
	Code  int
	Value any
}

func (*sharingError) Error() string { return "out of stock" }

var sharedPart part

// shapesOf returns the ways in which an error can lead to a map.
func shapesOf(counts map[string]int) []any {
	sharedPart.counts = counts
	return []any{
		counts, part{counts}, &part{counts}, &sharedPart, []part{{counts}}, [1]*part{{counts}}, map[int]any{1: counts},
		map[*part]bool{{counts}: true}, &sharingError{Value: counts},
	}
}

func TestAMapInTheMiddleOfAWriteIsLostAndEndsNothing(t *testing.T) {
	counts := map[string]int{"n": 1}
	shapes := shapesOf(counts)
	before := Copy(&sharingError{7, &sharedPart})
	// A writer has been paused while it holds a lock that the error does not show.
	mark := exposed(reflect.NewAt(mapHeader, reflect.ValueOf(counts).UnsafePointer()).Elem().FieldByName(writeMark))
	mark.SetUint(1)
	for _, shape := range shapes {
		got, found := errors.AsType[*sharingError](Copy(&sharingError{7, shape}))
		if _, nested := shape.(error); !found || got.Code != 7 || got.Value != nil && !nested {
			t.Errorf("with a %T, it arrived as %+v", shape, got)
		}
	}
	if got, _ := errors.AsType[*sharingError](before); got.Value.(*part).counts["n"] != 1 {
		t.Errorf("an earlier copy arrived as %+v", got)
	}
	mark.SetUint(0)
	if got, _ := errors.AsType[*sharingError](Copy(&sharingError{7, counts})); got.Value != nil {
		t.Error("a map that has been seen to change was read again")
	}
}

func TestMapsArriveIfGoRenamesTheirHeader(t *testing.T) {
	if mapHeader == nil {
		t.Fatal("this Go release has renamed it, so a map under another lock can end the process")
	}
	defer func(found reflect.Type) { mapHeader = found }(mapHeader)
	mapHeader = fieldType(fieldType(reflect.TypeFor[reflect.MapIter](), "renamed"), "m")
	TestAMapThatHoldsStillArrivesWhole(t)
}

func TestAMapThatHoldsStillArrivesWhole(t *testing.T) {
	for _, size := range []int{0, 1, 9, 5000} {
		counts := map[string]int{}
		for i := range size {
			counts[fmt.Sprint(i)] = i
		}
		for _, shape := range shapesOf(counts)[:7] {
			if got, _ := errors.AsType[*sharingError](Copy(&sharingError{7, shape})); !reflect.DeepEqual(got.Value, shape) {
				t.Errorf("a %T with %d entries did not arrive", shape, size)
			}
		}
	}
}
