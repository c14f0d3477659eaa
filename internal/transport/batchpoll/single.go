package batchpoll

import (
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// Whenever a reader hands a message to another goroutine, Go wakes a spare processor, which finds nothing
// to do. That costs more than a small call. So a process whose work is light, and comes in short pieces,
// keeps a single processor. It takes the other back within a review of when either ceases to be true.
const (
	// Only a process with singleOf processors does so. Libraries divide a computation by GOMAXPROCS as it
	// begins, so the price grows with the machine, while the gain stays at about a tenth of one core.
	singleOf = 2
	// It begins below a mean use of singleBelow cores. It ends above singleUpTo, or burstUse in any one review.
	singleBelow, singleUpTo, burstUse = 0.55, 0.6, 0.85
	useSmoothing                      = 0.1
	// Work counts as long once it has gone on for longWork without using a socket. It may do so for longShare
	// of the time, and mostLongWork at once. So only that share of the messages wait longer than longWork for it.
	longWork, mostLongWork = 4 * time.Millisecond, 30 * time.Millisecond
	longShare              = 0.005
	// Each end doubles the reviews that must pass before the next try, within these bounds.
	// A try that has lasted for goodTry reviews starts them afresh.
	shortestWait, longestWait, goodTry = 10, 1200, 400
)

// singleMode says whether a process keeps a single processor while it does not batch.
type singleMode struct {
	on bool
	// used is the mean number of cores in use.
	used float64
	// excess is by how much long work has gone over its share.
	excess time.Duration
	// age counts the reviews since on last changed, and wait is how many must pass before it is set.
	age, wait int
}

func (s singleMode) next(r observation) singleMode {
	s.age++
	s.used += useSmoothing * (r.used - s.used)
	s.excess = max(s.excess+r.longWork-time.Duration(longShare*float64(reviewEvery)), 0)
	switch {
	case !s.on && r.allowed == singleOf && s.age >= max(s.wait, shortestWait) && max(s.used, r.used) < singleBelow:
		s.on, s.age = true, 0
	case s.on && (s.used > singleUpTo || r.used > burstUse || s.excess > mostLongWork):
		s.on, s.age, s.excess = false, 0, 0
		s.wait = min(2*max(s.wait, shortestWait), longestWait)
	case s.on && s.age >= goodTry:
		s.wait = 0
	}
	return s
}

var epoch = time.Now()

// longWorkMeter adds up the long pieces of work of a process that has one processor. A gap between
// two uses of sockets counts only as far as the process used the CPU, so neither a lull nor a stall of the host does.
type longWorkMeter struct {
	on   atomic.Bool
	uses atomic.Uint32
	// These are time.Durations.
	lastUse, lastCPU, total atomic.Int64
}

// NoteWrite is told of a write to a socket, so that a backlog of short pieces of work is not taken for a long one.
func NoteWrite() { longWorks.note() }

// note is told of each use of a socket.
func (m *longWorkMeter) note() {
	const usesPerSample = 16 // The CPU's clock takes a system call.
	if !m.on.Load() {
		return
	}
	now := int64(time.Since(epoch))
	gap := now - m.lastUse.Swap(now)
	if gap < int64(longWork) && m.uses.Add(1)%usesPerSample != 0 {
		return
	}
	cpu := int64(clock.ProcessCPU())
	if work := min(gap, cpu-m.lastCPU.Swap(cpu)); work >= int64(longWork) {
		m.total.Add(work - int64(longWork))
	}
}

func (m *longWorkMeter) turn(on bool) {
	if on && !m.on.Load() {
		m.lastUse.Store(int64(time.Since(epoch)))
		m.lastCPU.Store(int64(clock.ProcessCPU()))
	}
	m.on.Store(on)
}

func (m *longWorkMeter) take() time.Duration { return time.Duration(m.total.Swap(0)) }
