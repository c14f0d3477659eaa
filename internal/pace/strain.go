package pace

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/cores"
)

const (
	// A process is short of cores if two signs agree. Its threads wait for a core for
	// a good part of the time that they run; but waking an idle virtual core counts as
	// waiting too. And its cores are busy; but that may be work that gives way to it.
	// Each sign begins at its first figure, and is full at its second.
	someWait, muchWait = 0.5, 1.0
	someBusy, muchBusy = 0.8, 0.9
	// One more interval pays well before that: it begins and is whole at these figures. Then
	// it stays the same over a wide range, so that a little more work adds no wait.
	firstBusy, fairlyBusy = 0.6, 0.7
	// At full strain a batch's own cost delays more than this many more intervals do.
	mostExtra = 3
	// A batch of this many items costs little beside them, so more are not waited for.
	plenty = 56
	// A process that uses less of a core than this has nothing to save.
	leastUse     = 0.1
	measureEvery = 250 * time.Millisecond
	// The signs are means over about this long. A burst of other work is over before longer
	// intervals could help, and they would add their own wait to it. But above muchBusy
	// a backlog is building, and each measurement counts for at least alarmed.
	memory, alarmed = 3 * time.Second, 0.5
)

// Strain lengthens intervals while this process is short of cores, as far as the
// system tells: only Linux does. The zero value is ready, and costs nothing while
// it is not asked. It is safe for concurrent use.
type Strain struct {
	extra atomic.Int64 // percent
	fills atomic.Int64 // the time in which plenty of items arrive
	items atomic.Int64 // since the last measurement
	due   atomic.Int64 // the next measurement, as a time since start

	mu   sync.Mutex
	last usage
	// wait is its threads' waiting over their running, and busy the part of its cores in use.
	wait, busy float64
}

var start = time.Now()

// usage holds running totals.
type usage struct {
	at          float64 // seconds since start
	ran, waited float64 // seconds, over the process's threads
	busy, idle  float64 // ticks, over the cores that it may use
}

// Count notes the items of a batch.
func (s *Strain) Count(items int) { s.items.Add(int64(items)) }

// Extra returns what to add to an interval.
func (s *Strain) Extra(every time.Duration) time.Duration {
	now := time.Since(start)
	if due := s.due.Load(); int64(now) >= due && s.due.CompareAndSwap(due, int64(now+measureEvery)) {
		go func() { s.note(readUsage()) }()
	}
	return min(every*time.Duration(s.extra.Load())/100, max(time.Duration(s.fills.Load())-every, 0))
}

func (s *Strain) note(now usage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var wait, busy float64
	last := s.last
	if ran, used := now.ran-last.ran, now.busy-last.busy; ran > leastUse*(now.at-last.at) && used > 0 {
		wait, busy = (now.waited-last.waited)/ran, used/(used+now.idle-last.idle)
	}
	weight := min((now.at-last.at)/memory.Seconds(), 1)
	if busy > muchBusy {
		weight = max(weight, alarmed)
	}
	s.last, s.wait, s.busy = now, s.wait+weight*(wait-s.wait), s.busy+weight*(busy-s.busy)
	crowded := max(ramp(s.busy, firstBusy, fairlyBusy)/mostExtra, ramp(s.busy, someBusy, muchBusy))
	strain := min(ramp(s.wait, someWait, muchWait), crowded)
	s.extra.Store(int64(100*mostExtra*strain + 0.5))
	s.fills.Store(int64(plenty * (now.at - last.at) * float64(time.Second) / float64(max(s.items.Swap(0), 1))))
}

// ramp goes from 0 to 1 as x goes from low to high.
func ramp(x, low, high float64) float64 { return min(max((x-low)/(high-low), 0), 1) }

// readUsage leaves at zero whatever the system does not tell.
func readUsage() usage {
	u := usage{at: time.Since(start).Seconds()}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	threads, _ := system.AllThreads(os.Getpid())
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		u.ran += time.Duration(stat.RunningNanoseconds).Seconds()
		u.waited += time.Duration(stat.WaitingNanoseconds).Seconds()
	}
	ticks := cores.Read()
	u.busy, u.idle = float64(ticks.All-ticks.Idle), float64(ticks.Idle)
	return u
}
