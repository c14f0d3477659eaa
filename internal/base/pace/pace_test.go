package pace

import (
	"testing"
	"time"
)

func TestABurstIsFollowedByEvenIntervals(t *testing.T) {
	b, now := Bucket{Every: time.Second, Burst: 3}, time.Unix(1e9, 0)
	for range 2 {
		for i, want := range []time.Duration{0, 0, 0, time.Second, time.Second} {
			if wait := max(b.Wait(now), 0); wait != want {
				t.Fatalf("batch %d waits %v, want %v", i, wait, want)
			}
			now = now.Add(want)
			b.Spend(now)
		}
		now = now.Add(time.Hour)
	}
}

func TestBatchesThatDidNotWaitLeaveNoDebt(t *testing.T) {
	b, now := Bucket{Every: time.Second, Burst: 3}, time.Unix(1e9, 0)
	for range 100 {
		b.Spend(now)
	}
	if wait := b.Wait(now); wait != time.Second {
		t.Errorf("the next waits %v", wait)
	}
}
