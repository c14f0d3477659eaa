package timing

import (
	"maps"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
)

const ms = time.Millisecond

func expect(t *testing.T, root *Span, want map[int]time.Duration) {
	t.Helper()
	parts, total := root.Stop()
	got := map[int]time.Duration{}
	for _, part := range parts {
		if total -= part.Time; part.Time != 0 {
			got[part.Place] = part.Time
		}
	}
	if !maps.Equal(got, want) || total != 0 {
		t.Errorf("got %v, and %v is nobody's; want %v", got, total, want)
	}
}

func spend(parent *Span, place int, d time.Duration) {
	defer parent.Child(place).End()
	time.Sleep(d)
}

func TestOverlappingCallsAreChargedToTheOneThatWasWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		root := Start(0)
		spend(root, control.InStore, 5*ms)
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() { spend(root, 1, 100*ms) })
		}
		time.Sleep(20 * ms)
		middle := root.Child(2)
		spend(middle, 3, 400*ms)
		time.Sleep(ms)
		middle.End()
		calls.Wait()
		time.Sleep(2 * ms)
		root.Child(4) // It is abandoned.
		time.Sleep(7 * ms)
		expect(t, root, map[int]time.Duration{control.InStore: 5 * ms, 0: 2 * ms, 1: 20 * ms, 2: ms, 3: 400 * ms, 4: 7 * ms})
	})
}

func TestARemoteCallIsItsProcessesTimeAndTheNetworks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		root := Start(0)
		call := root.Child(1)
		time.Sleep(3 * ms)
		far := Start(1)
		spend(far, control.InStore, 10*ms)
		time.Sleep(ms)
		reply := far.AppendTo([]byte("result"))
		time.Sleep(3 * ms)
		if rest, ok := call.CutFrom(reply); !ok || string(rest) != "result" {
			t.Errorf("the reply became %q, %v", rest, ok)
		}
		call.End()
		refused := root.Child(2)
		time.Sleep(50 * ms)
		refused.Undelivered()
		refused.End()
		expect(t, root, map[int]time.Duration{control.InNetwork: 56 * ms, control.InStore: 10 * ms, 1: ms})
		for _, bad := range []string{"", "x", "\x00\x09", "\x80\x00\x01"} {
			if _, ok := (*Span)(nil).CutFrom([]byte(bad)); ok {
				t.Errorf("%q was accepted", bad)
			}
		}
	})
}

func TestOnlyCallsThatCanBearItAreTimed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		root := Start(0)
		for range 1000 {
			spend(root, 1, ms)
		}
		timed := 0
		for ; root.Open(); timed++ {
			root.Child(2).End()
		}
		time.Sleep(9 * ms)
		if expect(t, root, map[int]time.Duration{1: time.Second, control.Untimed: 9 * ms}); timed > maxSpans {
			t.Errorf("%d calls were timed", timed)
		}
	})
}

func TestABurstOfCallsIsTimedOnlyAtFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		root, timed := Start(0), 0
		for root.Child(1) != nil {
			timed++
		}
		if timed != 200 {
			t.Errorf("%d calls were timed", timed)
		}
	})
}

func TestTheSamplerTimesRareRoutesWhollyAndBusyOnesFairly(t *testing.T) {
	var s Sampler
	report := func(requests int) control.RouteTime {
		for range requests {
			if weight := s.Pick(); weight > 0 {
				s.Add([]control.TimePart{{Time: ms}}, weight)
			}
		}
		return s.Take()
	}
	var samples, requests uint64
	const reports, busy = 2000, 1000
	for range reports {
		sum := report(busy)
		samples, requests = samples+sum.Samples, requests+sum.Requests
	}
	if samples > 4*reports || samples < reports/2 || math.Abs(float64(requests)/(reports*busy)-1) > 0.25 {
		t.Errorf("%d samples stand for %d requests", samples, requests)
	}
	for range 32 {
		report(0)
	}
	for range 10 {
		if sum := report(1); sum.Samples != 1 || sum.Requests != 1 {
			t.Fatalf("a rare request gave %+v", sum)
		}
	}
}
