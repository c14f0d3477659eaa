package clock

import (
	"sync"
	"testing"
	"time"
)

func TestBeforeAgreesWithNow(t *testing.T) {
	var group sync.WaitGroup
	for i := range 4 {
		group.Go(func() {
			deadline := Now().Add(time.Duration(i+1) * margin)
			for {
				earlier, before, later := Now(), Before(deadline), Now()
				if before && earlier >= deadline || !before && later < deadline {
					t.Errorf("Before(%d) = %v between %d and %d", deadline, before, earlier, later)
				}
				if !before {
					return
				}
			}
		})
	}
	group.Wait()
}

func TestBeforeSeesAPause(t *testing.T) {
	deadline := Now().Add(3 * margin)
	Before(deadline)
	time.Sleep(4 * margin)
	if Before(deadline) {
		t.Error("Before answered from a reading taken before the pause")
	}
}

// A suspend moves the wall clock on while the counter may stand still, and a pause during which the
// wall clock is set back does the opposite. Either way the reading is a minute older than it seems to the other.
func TestBeforeTrustsNoReadingThatOneClockShowsToBeOld(t *testing.T) {
	for name, age := range map[string]func(){
		"a suspend":               func() { reading.wall.Add(-int64(time.Minute)) },
		"a pause and a step back": func() { reading.ticks.Add(^uint64(longTickWindow)) },
	} {
		deadline := Now().Add(-time.Second)
		Before(Now()) // takes a reading
		reading.time.Add(-int64(time.Minute))
		reading.confirmed.Add(^uint64(tickWindow))
		age()
		if Before(deadline) {
			t.Errorf("after %s, a deadline that has passed seems to be ahead", name)
		}
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}

func BenchmarkMonotonic(b *testing.B) {
	for b.Loop() {
		nanotime()
	}
}

func BenchmarkBefore(b *testing.B) {
	deadline := Now().Add(time.Hour)
	for b.Loop() {
		Before(deadline)
	}
}
