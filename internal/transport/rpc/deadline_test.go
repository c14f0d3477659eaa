package rpc

import (
	"testing"
	"time"
)

func TestADeadlineIsKeptWhateverTheClocksSay(t *testing.T) {
	const quick, slow, left = 100 * time.Microsecond, 300 * time.Millisecond, 2 * time.Second
	for _, offset := range []time.Duration{0, 3 * time.Millisecond, -3 * time.Millisecond, time.Second, time.Hour, -time.Hour} {
		var least windowedMin
		for i, trip := range []time.Duration{quick, slow, quick, slow, slow} {
			growth := trip + offset
			taken := transit(growth, least.note(growth, time.Duration(i)*400*time.Millisecond), left)
			if taken < trip || taken > trip+left/agreedPart {
				t.Errorf("with clocks %v apart, a trip of %v took %v off the deadline", offset, trip, taken)
			}
		}
	}
}

func TestAnOldOffsetIsForgotten(t *testing.T) {
	var least windowedMin
	least.note(0, 0)
	if got := least.note(time.Minute, 2*offsetPeriod); got != time.Minute {
		t.Errorf("after a suspension the offset is %v", got)
	}
}
