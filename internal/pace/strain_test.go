package pace

import (
	"math"
	"os"
	"testing"
	"time"
)

// spell is what a process and its one core do in each second.
type spell struct {
	ran, waited, busy float64
	items             int
}

var overload, ease = spell{0.4, 2, 1, 5000}, spell{0.4, 0.1, 0.5, 5000}

// after returns what is added to a millisecond after some more time.
func after(s *Strain, length time.Duration, c spell) time.Duration {
	s.due.Store(math.MaxInt64) // the test takes the measurements
	for range length / measureEvery {
		u, t := s.last, measureEvery.Seconds()
		s.Count(int(t * float64(c.items)))
		s.note(usage{u.at + t, u.ran + t*c.ran, u.waited + t*c.waited, u.busy + t*c.busy, u.idle + t*(1-c.busy)})
	}
	return s.Extra(time.Millisecond)
}

func TestExtraNeedsWaitingThreadsBusyCoresAndSmallBatches(t *testing.T) {
	var s Strain
	for _, c := range []struct {
		what string
		spell
		want time.Duration // µs
	}{
		{"the system does not tell", spell{}, 0},
		{"overload", overload, 3000},
		{"idle cores are slow to wake", spell{0.4, 2, 0.5, 5000}, 0},
		{"some waiting", spell{0.4, 0.3, 1, 5000}, 1500},
		{"the other work gives way", spell{0.4, 0.1, 1, 5000}, 0},
		{"fairly busy cores", spell{0.4, 2, 0.7, 5000}, 1000},
		{"a little more work", spell{0.4, 2, 0.82, 5000}, 1000},
		{"busy cores", spell{0.4, 2, 0.85, 5000}, 1500},
		{"batches fill in 2 ms", spell{0.4, 2, 1, plenty * 500}, 1000},
		{"batches are large anyway", spell{0.4, 2, 1, 100_000}, 0},
		{"the process is nearly idle", spell{0.02, 0.2, 1, 5000}, 0},
		{"a thread has ended", spell{-0.2, -2, 1, 5000}, 0},
	} {
		if got := after(&s, time.Minute, c.spell); got != c.want*time.Microsecond {
			t.Errorf("%s: it adds %v, want %d µs", c.what, got, c.want)
		}
	}
}

func TestExtraIgnoresABurstAndFollowsAnOverload(t *testing.T) {
	var s Strain
	after(&s, time.Minute, ease)
	burst := after(&s, time.Second/2, spell{0.4, 2, 0.89, 5000})
	lasting, over := after(&s, time.Second, overload), after(&s, 6*time.Second, ease)
	if burst != 0 || lasting < 2900*time.Microsecond || over != 0 {
		t.Errorf("it adds %v in a burst, %v in an overload, and %v when it is over", burst, lasting, over)
	}
}

func TestUsageIsRead(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip(err)
	}
	time.Sleep(time.Millisecond) // a thread's time is counted when it stops
	if got := readUsage(); got.ran <= 0 || got.busy+got.idle <= 0 {
		t.Errorf("got %+v", got)
	}
}
