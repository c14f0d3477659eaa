package rpc

import (
	"context"
	"math"
	"testing"
	"time"
	"unsafe"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAStampFollowsTheTimeLeft(t *testing.T) {
	for _, far := range []time.Time{time.Now().Add(math.MaxInt64), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)} {
		if stamp := Stamp(far, true); stamp != 0 {
			t.Errorf("%v has the stamp %d", far, stamp)
		}
	}
	// After a step of the wall clock, an instant's two readings differ from those of the process's start.
	const step = time.Hour
	stepped := time.Now().Add(time.Minute)
	origin := epoch
	(*[2]int64)(unsafe.Pointer(&origin))[1] -= int64(step) // This is its monotonic reading.
	if monotonic, wall := stampSince(origin, stepped), stampSince(origin, stepped.Round(0)); time.Duration(monotonic-wall).Abs() > step/2 {
		t.Errorf("one deadline has stamps that differ by %v", time.Duration(monotonic-wall))
	}
}

func TestALargeRequestCountsAsHeldWhileItIsServed(t *testing.T) {
	const size = 1 << 20
	during := make(chan int64, 1)
	conn, _ := connect(t, "unix", func(context.Context, uint16, []byte, []byte) ([]byte, error) {
		during <- HeldBytes()
		return nil, nil
	})
	must.Have(conn.Call(t.Context(), 1, make([]byte, size), nil))(t)
	if got := <-during; got < 2*size {
		t.Errorf("%d bytes were held", got)
	}
	must.Eventually(t, "nothing is held", func() bool { return HeldBytes() == 0 })
}
