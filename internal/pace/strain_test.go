package pace

import (
	"math"
	"os"
	"testing"
	"time"
)

func TestExtraFollowsTheLatestWaitForCores(t *testing.T) {
	const ms = time.Millisecond
	var s Strain
	s.due.Store(math.MaxInt64) // the test takes the measurements
	var total threadTimes
	for _, c := range []struct{ ran, waited, want time.Duration }{
		{0, 0, 0}, // the system does not tell
		{100 * ms, 50 * ms, 0},
		{100 * ms, 75 * ms, 1500 * time.Microsecond},
		{100 * ms, 900 * ms, 3 * ms},
		{100 * ms, 10 * ms, 0},
		{5 * ms, 50 * ms, 0},     // it is nearly idle
		{-50 * ms, -500 * ms, 0}, // a thread has ended
	} {
		total = threadTimes{total.at + measureEvery, total.ran + c.ran, total.waited + c.waited}
		if s.note(total); s.Extra(ms) != c.want {
			t.Errorf("after running for %v and waiting for %v, it adds %v, want %v", c.ran, c.waited, s.Extra(ms), c.want)
		}
	}
}

func TestThreadTimesAreRead(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip(err)
	}
	time.Sleep(time.Millisecond) // a thread's time is counted when it stops
	if got := readThreadTimes(); got.ran <= 0 {
		t.Errorf("the threads have run for %v", got.ran)
	}
}
