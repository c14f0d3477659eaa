package traffic

import (
	"runtime"
	"sync/atomic"
	"time"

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
type Meter struct {
	node *Node
	// thread is the locked thread, or 0 while the run is inside a call or over.
	thread atomic.Int64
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
	m := &Meter{node: n}
	m.resume()
	return m
}

// Stop records the sample.
func (m *Meter) Stop() {
	m.pause()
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
	// No other goroutine can be on the locked thread.
	if thread := m.thread.Load(); thread == 0 || thread != threadID() {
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
	runtime.LockOSThread()
	m.thread.Store(threadID())
	m.waits, m.since = threadWaits(), clock.ThreadCPU()
}

func (m *Meter) pause() {
	m.used += clock.ThreadCPU() - m.since
	m.harm += callCost + time.Duration(threadWaits()-m.waits)*waitCost
	m.thread.Store(0)
	runtime.UnlockOSThread()
}
