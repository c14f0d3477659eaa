package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// A request that is refused comes three more times. If those take as much as serving it would, the refusals feed themselves.
func TestAFleetWithNoCPUToSpareRecoversFromRetries(t *testing.T) {
	t.Parallel()
	const end, within = 20, 20
	refusedLate := func(packets, busy float64) int {
		s := scenario{
			capacity: 500, gateways: 4, hops: 2, packets: packets, retries: 10 * time.Second, counted: true,
			speed: always(1), load: during(10, end, 2.6/(1+packets), busy/(1+packets)),
		}
		return sum(s.run(0, end+within+10)[end+within:]).refused
	}
	if refused := refusedLate(0.2, 0.7); refused > 0 {
		t.Errorf("with CPU to spare, %d were refused that came %d s after the overload", refused, within)
	}
	var wrong error
	if refused := refusedLate(0.4, 0.9); refused > 0 {
		wrong = fmt.Errorf("%d were refused that came %d s after the overload", refused, within)
	}
	knownbug.Expect(t, "overload-feeds-itself", wrong)
}

// Every request in flight meets the stall, and tells of it only when it ends.
func TestAShortStallRefusesNothingOnAVerySlowRoute(t *testing.T) {
	t.Parallel()
	s := scenario{capacity: 1000, gateways: 4, hops: 1, slow: 1, sleep: 15 * time.Second, load: always(0.04), speed: always(1)}
	s.disk = during(20, 35, 3000, 0) // Those that began then are in flight through a stall from 35 s to 38 s.
	for seed := range uint64(4) {
		if refused := sum(s.run(seed, 70)).refused; refused > 0 {
			t.Errorf("seed %d: %d requests were refused", seed, refused)
		}
	}
}
