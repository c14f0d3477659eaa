package store

import "testing"

func TestALeaderThatWasPausedNeedsANewReminder(t *testing.T) {
	const limit = uint64(staleAfter)
	var r reminders
	for _, step := range []struct{ now, want uint64 }{{10 * limit, 9 * limit}, {11 * limit, 9 * limit}, {12 * limit, 9 * limit}, {14 * limit, 13 * limit}} {
		if got := r.leastSince(step.now); got != step.want {
			t.Errorf("%+v: got %d", step, got)
		}
	}
}
