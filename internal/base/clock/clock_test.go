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
