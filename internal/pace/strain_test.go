package pace

import (
	"math"
	"os"
	"testing"
	"time"
)

func TestExtraNeedsBothWaitingThreadsAndBusyCores(t *testing.T) {
	var s Strain
	s.due.Store(math.MaxInt64) // the test takes the measurements
	var total usage
	for _, c := range []struct {
		what              string
		ran, waited, busy float64 // in one second, on one core
		want              time.Duration
	}{
		{"the system does not tell", 0, 0, 0, 0},
		{"overload", 0.4, 2, 1, 3000},
		{"idle cores are slow to wake", 0.4, 2, 0.5, 0},
		{"some waiting", 0.4, 0.3, 1, 1500},
		{"the other work gives way", 0.4, 0.1, 1, 0},
		{"fairly busy cores", 0.4, 2, 0.85, 1500},
		{"the process is nearly idle", 0.02, 0.2, 1, 0},
		{"a thread has ended", -0.2, -2, 1, 0},
	} {
		total = usage{total.at + 1, total.ran + c.ran, total.waited + c.waited, total.busy + c.busy, total.idle + 1 - c.busy}
		if s.note(total); s.Extra(1000) != c.want {
			t.Errorf("%s: it adds %d to 1000, want %d", c.what, s.Extra(1000), c.want)
		}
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
