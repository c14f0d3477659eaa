// Package growth finds how much memory a process has come to hold since its modules
// started, and which of them holds it.
//
// The total is exact: the live heap, the stacks, and what has been added outside Go's
// runtime. Only what lasts is counted, so a burst or a backlog of requests is not growth. The
// shares come from the heap profile that Go keeps anyway, and are estimates. A process
// that has not grown reads a few counters for each Check, and does nothing else.
package growth

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// CheckEvery is how often Check must be called. The meter counts its spans of time in checks.
const CheckEvery = time.Second

const (
	// leastBytes is the least growth that is reported, of a process or of a module. Connections and
	// requests hold less, and making room for what they hold would split modules that call each other.
	leastBytes = 32 << 20
	// The report changes when the growth has changed by stepBytes and by one part in stepParts.
	stepBytes, stepParts = control.GrowthStep, 20
	// A rise of only stepBytes is reported too, once it has lasted for creepChecks and creepCollections.
	creepChecks, creepCollections = 10, 2
	// Growth counts once lastingChecks in a row have seen it.
	lastingChecks = 3
	// A process has a backlog while it has over twice its usual goroutines, and leastBacklog more.
	// The usual number is a mean over about usualChecks, in which no count exceeds that bound.
	leastBacklog, usualChecks = 64, 64
	// A backlog explains any growth for backlogChecks in a row. From then on it explains only what each call
	// under way held then, up to callBytes. So a leak beside it, or of goroutines, is seen.
	backlogChecks, callBytes = 30, 4 << 20
	// foreignEvery is the checks from one reading of the kernel's count to the next.
	foreignEvery = 10
	// runtimeBytes is the growth that is not held against the only module of a process.
	runtimeBytes = 64 << 20
)

// Meter follows the memory of this process. Check must be called by one goroutine.
type Meter struct {
	// Code says which module a function belongs to.
	Code control.Code
	// InCalls, if set, returns the bytes that the runtime holds for calls under way. They are no module's growth.
	InCalls func() int64
	// Calls, if set, counts the calls under way that have not outlasted their timeouts.
	Calls func() int

	checks int
	recent [lastingChecks]int64
	// foreign is the memory outside Go's runtime, and foreignAtStart that when the modules had started.
	foreign, foreignAtStart int64
	// collections is the count of them at the oldest of the recent checks.
	collections [lastingChecks]uint64
	goroutines  float64 // the usual number
	grownChecks int     // in a row that have read leastBytes or more
	perCall     int64   // the growth for each call under way, when a backlog last explained all of it
	creep       creep
	running     []control.ModuleStatus
	report      atomic.Pointer[report]
}

type report struct {
	total    int64
	byModule map[int]int64
}

// creep follows a rise that is less than a step. A process may stop growing within one step
// of its last report, and yet be past its memory limit. So small a rise is not worth
// collections of its own, and waits for those that run anyway to confirm it.
type creep struct {
	checks int    // in a row that have seen the rise
	since  uint64 // the count of collections at the first of them
}

// lasts takes a reading, and reports whether the rise is confirmed.
func (c *creep) lasts(rise int64, collections uint64) bool {
	if rise <= stepBytes {
		*c = creep{}
		return false
	}
	if c.checks == 0 {
		c.since = collections
	}
	c.checks++
	return c.checks >= creepChecks && collections-c.since >= creepCollections
}

// Check takes a reading, given the process's status, and reports whether Annotate has news.
func (m *Meter) Check(status control.ProcessStatus) (changed bool) {
	// The memory of a module that starts or stops is not known, and is garbage afterwards.
	unmeasured := slices.ContainsFunc(status.Running, func(s control.ModuleStatus) bool { return s.Unmeasured })
	if len(status.Busy) > 0 || unmeasured || !slices.Equal(status.Running, m.running) {
		m.running, m.checks = status.Running, 0
		return m.report.Swap(nil) != nil
	}
	if m.checks%foreignEvery == 0 {
		m.foreign = foreignBytes()
	}
	if m.checks == 0 {
		m.foreignAtStart = m.foreign
	}
	at := m.checks % lastingChecks
	m.recent[at], m.collections[at] = m.read(&status)
	var reported int64
	if last := m.report.Load(); last != nil {
		reported = last.total
	}
	m.grownChecks++
	if m.recent[at] < leastBytes {
		m.grownChecks = 0
	}
	// Calls that wait hold memory too. A restart would fail them, and move the backlog to the other replicas.
	waiting := m.heldByBacklog(m.recent[at], reported)
	m.recent[at] -= waiting
	m.checks++
	if m.checks < lastingChecks {
		return false
	}
	grown, step := slices.Min(m.recent[:]), max(stepBytes, reported/stepParts)
	if grown >= leastBytes && grown > reported+step && slices.Min(m.collections[:]) == m.collections[at] {
		// The live heap is that of the last collection, which may have caught a burst. Pools take two to empty.
		runtime.GC()
		runtime.GC()
		m.recent[at], m.collections[at] = m.read(&status)
		m.recent[at] -= waiting
		grown = min(grown, m.recent[at])
	}
	crept := m.creep.lasts(grown-reported, m.collections[at])
	switch {
	case grown < leastBytes:
		return m.report.Swap(nil) != nil
	case crept || grown > reported+step || grown < reported-step:
		m.creep = creep{}
		m.report.Store(&report{grown, m.share(grown)})
		return true
	}
	return false
}

// heldByBacklog returns how much of the growth a backlog of calls explains.
func (m *Meter) heldByBacklog(grown, reported int64) int64 {
	var calls int64
	if m.Calls != nil {
		calls = int64(m.Calls())
	}
	switch {
	case !m.backlogged():
		m.perCall = 0
		return 0
	case m.grownChecks <= backlogChecks:
		unreported := max(grown-reported, 0)
		m.perCall = 0
		if calls > leastBacklog {
			m.perCall = min(unreported/calls, callBytes)
		}
		return unreported
	}
	return calls * m.perCall
}

// backlogged takes a count of the goroutines, and reports whether it is far above the usual one.
func (m *Meter) backlogged() bool {
	now := float64(runtime.NumGoroutine())
	if m.goroutines == 0 {
		m.goroutines = min(now, leastBacklog)
	}
	most := 2*m.goroutines + leastBacklog
	m.goroutines += (min(now, most) - m.goroutines) / usualChecks
	return now > most
}

// Annotate adds the growth to a status.
func (m *Meter) Annotate(status *control.ProcessStatus) {
	if r := m.report.Load(); r != nil {
		status.Grown = r.total
		for i := range status.Running {
			status.Running[i].Grown = r.byModule[status.Running[i].Module]
		}
	}
}

// read returns the bytes held beyond the modules' sizes at their start, and the collections so far.
func (m *Meter) read(status *control.ProcessStatus) (grown int64, collections uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	grown = int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()) + max(0, m.foreign-m.foreignAtStart) - status.Held()
	if m.InCalls != nil {
		grown -= m.InCalls()
	}
	return grown, samples[2].Value.Uint64()
}

// share divides the growth among the modules, as far as it can be traced.
func (m *Meter) share(grown int64) map[int]int64 {
	if len(m.running) == 1 && grown > runtimeBytes {
		return map[int]int64{m.running[0].Module: grown}
	}
	shares := allocatedBy(m.Code)
	var total int64
	for _, bytes := range shares {
		total += bytes
	}
	for module, bytes := range shares {
		shares[module] = int64(float64(bytes) * min(1, float64(grown)/float64(total)))
		if shares[module] < leastBytes {
			delete(shares, module)
		}
	}
	return shares
}
