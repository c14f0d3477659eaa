package check

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/counter"
	"github.com/placewell/placewell/internal/trial/history"
)

// Collector checks one host's requests as they end, and gathers its Evidence.
// Many goroutines may use it.
type Collector struct {
	// Faults, if set, returns those that have struck so far. One that has yet to heal ends Never.
	Faults func() []history.Fault

	audit    bool
	keepByID float64

	mu        sync.Mutex
	evidence  *Evidence
	host      Host
	explained map[kind]int // failures with a Why
	recent    Histogram
}

// kind is the failures of one cause in one second.
type kind struct {
	second int
	cause  string
}

// NewCollector keeps, for reading back, that share of the records by ID that
// were answered, and all others. With audit it keeps each request's fate.
func NewCollector(audit bool, keepByID float64) *Collector {
	return &Collector{
		audit: audit, keepByID: keepByID, evidence: NewEvidence(), explained: map[kind]int{}, recent: Histogram{},
		host: Host{Versions: map[uint64]Span{}, Lag: Histogram{}},
	}
}

// Add takes a request that has ended.
func (c *Collector) Add(r *history.Request) {
	f, failure := examine(r), failureOf(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range r.Attempts {
		c.addAttempt(&f, &r.Attempts[i])
	}
	c.addFigures(r)
	if failure != nil {
		c.addFailure(r, *failure)
	}
	c.addOperations(&f)
	c.evidence.Violations.merge(f.violations)
	if c.audit {
		c.evidence.Fates[r.ID] = f.fate
	}
}

func second(t time.Duration) int { return int(t / time.Second) }

func (c *Collector) addAttempt(f *finding, a *history.Attempt) {
	e := c.evidence
	e.Attempts[cmp.Or(a.Lost, a.Outcome)]++
	if a.Probe {
		e.Probes++
	}
	version, started := a.Version, a.Sent
	if version != 0 {
		e.serve(a.Gateway, second(a.Sent), a.Ended)
		e.Answers[Slot{int(version), second(a.Ended)}]++
	} else if version, started = a.Original, f.start; version == 0 {
		return
	}
	span, known := c.host.Versions[version]
	if !known || a.Ended < span.First {
		span.First, span.FirstID = a.Ended, f.ID
	}
	if !known || started > span.Last {
		span.Last, span.LastID = started, f.ID
	}
	if build := f.fate.Build; build != "" && a.Answered() {
		if span.Build = cmp.Or(span.Build, build); span.Build != build {
			f.accuse(OneVersion, fmt.Sprintf("version %d also answered as %s", version, span.Build))
		}
		if f.unpriced {
			span.Unpriced = f.ID
		} else if f.underpriced {
			span.Underpriced = f.ID
		}
	}
	c.host.Versions[version] = span
}

func (c *Collector) addFigures(r *history.Request) {
	last := r.Last()
	if last == nil {
		return
	}
	if c.host.Lag.Add(r.Attempts[0].Sent - r.Due); r.InCrowd { // The figures are of those whom a crowd should not harm.
		return
	}
	count := func(h Histogram) {
		if last.Answered() {
			h.Add(last.Ended - r.Due)
		} else {
			h[notDone]++
		}
	}
	count(histogramAt(c.evidence.Latency, Slot{r.Route.Index, second(r.Due)}))
	if r.Route.Index != 0 {
		return
	}
	count(c.recent)
	if c.Faults == nil {
		return
	}
	if of, near := nearFaults(r, c.Faults()); near {
		count(histogramAt(c.evidence.NearFaults, Slot{of, int(r.Due / Tick)}))
	}
}

// nearFaults reports whether a request was due in a fault or just after it, and
// whether a gateway took it while that gateway's machine was struck.
func nearFaults(r *history.Request, faults []history.Fault) (of int, near bool) {
	for _, f := range faults {
		near = near || overlaps(f, r.Due, r.Due, Aftermath)
		for i := range r.Attempts {
			a := &r.Attempts[i]
			if f.Confined && !a.Probe && a.Lost != history.NoConnect && overlaps(f, a.Sent, a.Ended, 0) &&
				slices.ContainsFunc(f.Machines, func(m history.Machine) bool { return m.Gateway == a.Gateway }) {
				of = OnStruck
			}
		}
	}
	return of, near
}

func (c *Collector) addFailure(r *history.Request, failure Failure) {
	k := kind{second(r.Due), failure.Cause}
	if c.explained[k]++; c.explained[k] <= 3 {
		failure.Why = fmt.Sprintf("%s id=%s, attempt %d: %v", r.Route.Name, r.ID, len(r.Attempts), r.Last())
	}
	c.evidence.Failures = append(c.evidence.Failures, failure)
}

func (c *Collector) addOperations(f *finding) {
	answered := f.fate.Build != ""
	keepOwn := !answered || rand.Float64() < c.keepByID
	for _, count := range f.counts {
		if count.Key == f.ID && !keepOwn {
			continue
		}
		// A record with no operations is still read back, to show that it is 0.
		record := Record{count.Table, count.Key}
		ops := c.evidence.Records[record]
		if op := f.op(count); answered || op.Kind == counter.Maybe && !f.fate.Refused || op.Kind == counter.Void && count.Op == "give" {
			ops = append(ops, op)
		}
		c.evidence.Records[record] = ops
	}
}

// Progress returns the totals so far, and the first route's latency since it was
// last called.
func (c *Collector) Progress() (requests, notDone int64, violations int, recent Histogram) {
	c.mu.Lock()
	defer c.mu.Unlock()
	recent, c.recent = c.recent, Histogram{}
	return c.host.Lag.Count(), int64(len(c.evidence.Failures)), c.evidence.Violations.Total(), recent
}

// Finish returns the evidence. The collector may not be used again.
func (c *Collector) Finish(clockError time.Duration, trouble error) *Evidence {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.host.ClockError = clockError
	if trouble != nil {
		c.host.Trouble = trouble.Error()
	}
	c.evidence.Hosts = []Host{c.host}
	return c.evidence
}
