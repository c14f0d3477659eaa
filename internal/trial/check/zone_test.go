package check

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

func TestALostZoneExcusesOnlyItsFirstSecondsAndNoRollout(t *testing.T) {
	timeline := &history.Timeline{Strict: true, Faults: []history.Fault{{Start: 10 * s, End: 70 * s, OneZone: true}}}
	for due, excused := range map[time.Duration]bool{9 * s: false, 24 * s: true, 26 * s: false, 71 * s: false} {
		if DuringFault(timeline, due, due) != excused {
			t.Errorf("a failure at %v should be excused: %v", due, excused)
		}
	}
	timeline.Rollouts = []history.Rollout{{Do: workload.Rollout, Given: 8 * s, Returned: 20 * s, Err: "it was dropped"}}
	broken := Violations{}
	broken.checkRollouts(timeline)
	expect(t, broken, NoFailure)
}
