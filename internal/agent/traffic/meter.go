package traffic

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/base/clock"
)

// A run is slower for being metered: by about waitCost each time that its goroutine waits,
// as for a channel, by callCost for each call, and by byteCost for each byte that is encoded
// only to be counted. Enough runs then go unmetered to bring the mean down to allowance.
const (
	waitCost  = 40 * time.Microsecond
	callCost  = time.Microsecond
	byteCost  = 2 * time.Nanosecond
	allowance = 100 * time.Microsecond
)

// Meter watches one sampled run of a method. It locks the run's goroutine to a
// thread and reads that thread's CPU clock, so waiting adds nothing. Goroutines
// that the method starts are not counted.
//
// Where it may not lock, it leaves out each stretch that ends on another thread. One that waits and comes back
// to its thread is charged for the others that ran there, so a sample is then the least of the last few.
type Meter struct {
	node *Node
	// owner is the run's goroutine, and running is set unless that is inside a call or over.
	owner   goroutine.ID
	running atomic.Bool
	// thread is the one on which it last resumed.
	thread atomic.Int64
	locks  bool
	// calls counts the run's calls that are under way.
	calls atomic.Int32
	// operations counts those that it has made on tables.
	operations atomic.Int64
	// Only the run's goroutine uses these.
	since, used, harm time.Duration
	waits             int64
}

// Start begins to meter the calling goroutine, which must later call Stop.
func (n *Node) Start() *Meter {
	n.metering.Add(1)
	m := &Meter{node: n, owner: goroutine.Current(), locks: mayLock()}
	m.resume()
	return m
}

// Stop records the sample.
func (m *Meter) Stop() {
	m.pause()
	if !m.locks {
		m.used = m.node.recent.least(m.used)
	}
	m.node.sample(m.used, m.operations.Load())
	m.node.excused.Store(int64(m.harm / allowance))
	m.node.metering.Add(-1)
}

// CountOperation notes that the run, on any goroutine, uses a table. Most of what
// that costs the machine is in packets, which the run's own thread does not handle.
func (m *Meter) CountOperation() { m.operations.Add(1) }

// BeginCall notes that the run, on any goroutine, makes a call along e. Pass its
// result to EndCall.
func (m *Meter) BeginCall(e *Edge) (paused bool) {
	var overlapped uint64
	if m.calls.Add(1) > 1 {
		overlapped = 1
	}
	e.overlap.add(overlapped)
	// No other goroutine can be on a locked thread.
	if own := m.locks && m.thread.Load() == threadID() || m.owner.IsCurrent(); !own || !m.running.Load() {
		return false
	}
	m.pause()
	return true
}

// EndCall notes that the call has returned.
func (m *Meter) EndCall(paused bool) {
	m.calls.Add(-1)
	if paused {
		m.resume()
	}
}

func (m *Meter) resume() {
	if m.locks {
		runtime.LockOSThread()
	}
	m.thread.Store(threadID())
	m.running.Store(true)
	m.waits, m.since = threadWaits(), clock.ThreadCPU()
}

func (m *Meter) pause() {
	used, thread := clock.ThreadCPU()-m.since, m.thread.Swap(0)
	m.running.Store(false)
	m.harm += callCost
	if m.locks {
		m.harm += time.Duration(threadWaits()-m.waits) * waitCost
		runtime.UnlockOSThread()
	}
	if m.locks || thread == threadID() {
		m.used += max(used, 0)
	}
}

// recentSamples holds the last few readings of a node's runs that were above zero.
type recentSamples struct {
	mu   sync.Mutex
	used [3]time.Duration
}

// least adds a reading, and returns the least.
func (r *recentSamples) least(used time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if used > 0 {
		copy(r.used[1:], r.used[:])
		r.used[0] = used
	}
	least := r.used[0]
	for _, each := range r.used {
		if each > 0 {
			least = min(least, each)
		}
	}
	return least
}
