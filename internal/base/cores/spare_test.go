package cores

import (
	"math"
	"testing"
	"time"
)

func TestTheWorksOwnCPUCountsAsSpare(t *testing.T) {
	busy, now := time.Hour, time.Unix(1, 0)
	s := Spare{Cores: 2, Busy: func() time.Duration { return busy }}
	if first := s.After(now, 0); first != 0 {
		t.Errorf("%v cores are spare before any were measured", first)
	}
	busy += 1500 * time.Millisecond
	s.After(now.Add(spareEvery/2), 100*time.Millisecond)
	if got := s.After(now.Add(time.Second), 200*time.Millisecond); math.Abs(got-0.8) > 1e-9 {
		t.Errorf("others used 1.2 cores of 2, and %v are spare", got)
	}
}
