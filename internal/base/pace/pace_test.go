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

func TestOnlyBatchesThatMayFindCompanyWait(t *testing.T) {
	b, now := Bucket{Every: time.Second, Burst: 3}, time.Unix(1e9, 0)
	waits := func(batches int, lone func(int) bool) (count int) {
		for i := range batches {
			if wait := b.Wait(now); wait > 0 {
				count, now = count+1, now.Add(wait)
			}
			b.SpendUnlessLone(now, lone(i))
		}
		return count
	}
	always := func(int) bool { return true }
	if count := waits(100, always); count != 0 {
		t.Errorf("a lone caller waited %d times", count)
	}
	if count := waits(99, func(i int) bool { return i%3 > 0 }); count != 98 {
		t.Errorf("with company in every third batch, %d of 99 waited", count)
	}
	if count := waits(100, always); count > b.Burst {
		t.Errorf("a caller who was left alone waited %d times", count)
	}
}
