package pace

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A process is at ease while its threads wait for a core for less than half as
	// long as they run. Once they wait as long as they run, a batch's own cost delays
	// more than waiting for the next one does, and mostExtra intervals are added.
	atEase, strained = 0.5, 1.0
	mostExtra        = 3
	// A process that uses less of a core than this has nothing to save.
	leastUse     = 0.1
	measureEvery = 250 * time.Millisecond
)

// Strain lengthens intervals while this process is short of cores, as far as the
// system tells: only Linux does. The zero value is ready, and costs nothing while
// it is not asked. It is safe for concurrent use.
type Strain struct {
	extra atomic.Int64 // percent
	due   atomic.Int64 // the next measurement, as a time since start

	mu   sync.Mutex
	last threadTimes
}

var start = time.Now()

// threadTimes are sums over a process's threads, at a time since start.
type threadTimes struct{ at, ran, waited time.Duration }

// Extra returns what to add to an interval.
func (s *Strain) Extra(every time.Duration) time.Duration {
	now := time.Since(start)
	if due := s.due.Load(); int64(now) >= due && s.due.CompareAndSwap(due, int64(now+measureEvery)) {
		go func() { s.note(readThreadTimes()) }()
	}
	return every * time.Duration(s.extra.Load()) / 100
}

func (s *Strain) note(now threadTimes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	share := 0.0
	if ran := float64(now.ran - s.last.ran); ran > leastUse*float64(now.at-s.last.at) {
		ratio := float64(now.waited-s.last.waited) / ran
		share = min(max((ratio-atEase)/(strained-atEase), 0), 1)
	}
	s.last = now
	s.extra.Store(int64(100 * mostExtra * share))
}

func readThreadTimes() (sum threadTimes) {
	sum.at = time.Since(start)
	threads, _ := procfs.AllThreads(os.Getpid()) // none, where the system does not tell
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // one that has just ended counts for nothing
		sum.ran += time.Duration(stat.RunningNanoseconds)
		sum.waited += time.Duration(stat.WaitingNanoseconds)
	}
	return sum
}
