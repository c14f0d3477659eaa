// Package check decides whether a run kept the runtime's promises, from what
// clients saw and what methods logged. It shares no code with the runtime.
//
// Whatever one request can prove is checked as it ends, on its client's host
// (Collector). The request is then folded into Evidence, which keeps only what
// must be compared between requests, and which can be merged across hosts.
// Judge checks the rest.
package check

import (
	"fmt"
	"maps"
	"time"

	"github.com/placewell/placewell/internal/trial/counter"
)

// The checks that a run can fail.
const (
	OneVersion   = "one version"
	NoGoingBack  = "no going back"
	AtMostOnce   = "at most once"
	LeaseEnds    = "a cut-off machine stops"
	NeverWrong   = "never wrong"
	NoEffect     = "refused has no effect"
	NoFlip       = "outcomes never flip"
	Linearizable = "records are linearizable and complete"
	NeverTooOld  = "a copied table is never too old"
	NoFailure    = "no failure without a fault"
	OnlyTouched  = "a machine fails only what touches it"
	ComesBack    = "service comes back"
	BadIsUndone  = "only a bad release is rolled back"
)

const maxExamples = 10

// Violations holds what was found by each check.
type Violations map[string]*Violation

// Violation counts the failures of one check, and describes the first few.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

func (v Violations) add(check, format string, args ...any) {
	if found := v.of(check); len(found.Examples) < maxExamples {
		found.Examples = append(found.Examples, fmt.Sprintf(format, args...))
	}
	v[check].Count++
}

func (v Violations) of(check string) *Violation {
	if v[check] == nil {
		v[check] = new(Violation)
	}
	return v[check]
}

func (v Violations) merge(other Violations) {
	for check, more := range other {
		found := v.of(check)
		found.Count += more.Count
		found.Examples = append(found.Examples, more.Examples[:min(len(more.Examples), maxExamples-len(found.Examples))]...)
	}
}

// Total counts the failures of all checks.
func (v Violations) Total() (n int) {
	for _, found := range v {
		n += found.Count
	}
	return n
}

// Evidence is the compact history of one or more client hosts.
type Evidence struct {
	Hosts      []Host
	Violations Violations
	// Attempts counts the attempts by outcome, and Probes those that were probes.
	Attempts map[string]int64
	Probes   int64
	// Latency holds the requests by route and by the second in which they were due.
	Latency map[Slot]Histogram
	// NearFaults holds the first route's requests that were due near a fault, by the Tick in which
	// they were due. Those that a struck machine's gateway took are Of OnStruck, and the rest Of Spared.
	NearFaults map[Slot]Histogram
	// Answers counts the answers of each version by the second in which they came.
	Answers  map[Slot]int64
	Failures []Failure
	// Served holds, for a gateway and a second, the earliest end of the attempts
	// that were sent in that second and admitted to a version.
	Served map[string]map[int]time.Duration
	// Records holds every operation by key, and a sample of the records by ID.
	Records map[Record][]counter.Op
	// Fates is kept only for an audit.
	Fates map[string]Fate
}

// Slot is one second of one route or version, or one Tick of NearFaults.
type Slot struct{ Of, Second int }

// Tick is the length of a slot of Evidence.NearFaults.
const Tick = 100 * time.Millisecond

// The kinds of request in Evidence.NearFaults.
const (
	Spared = iota
	OnStruck
)

// Record names a counter.
type Record struct{ Table, Key string }

// Host is what was timed on one clock.
type Host struct {
	// ClockError bounds the difference between that clock and the timeline's.
	ClockError time.Duration
	Versions   map[uint64]Span
	// Lag is how late first attempts were sent.
	Lag Histogram
	// Trouble, if set, says why the host could not send its share.
	Trouble string
}

// Span is the time in which clients met a version.
type Span struct {
	Build string
	// First is the earliest end of a response from it, and Last the latest
	// start of a request that it served.
	First, Last     time.Duration
	FirstID, LastID string
	// Unpriced and Underpriced are the IDs of requests whose answers were so, if any were.
	Unpriced, Underpriced string
}

// Failure is a request that was not done.
type Failure struct {
	Route      string
	Due, Ended time.Duration
	// Cause is how it ended, without the names and numbers that vary.
	Cause string
	// Places are the gateways that it reached, and the machines and addresses
	// that their responses named.
	Places []string
	// Shed says that it was refused for an overload in which it should give way.
	Shed bool
	// Why is given for only a few of each cause in each second.
	Why string
}

// Fate is what a request may have run.
type Fate struct {
	// Runs is the number of methods in a whole run.
	Runs int
	// Build is set if a client got the answer, so that all of them ran.
	Build string
	// Refused is set if none may have run.
	Refused bool
}

// NewEvidence returns that of no hosts.
func NewEvidence() *Evidence {
	return &Evidence{
		Violations: Violations{}, Attempts: map[string]int64{}, Latency: map[Slot]Histogram{}, Answers: map[Slot]int64{},
		Served: map[string]map[int]time.Duration{}, Records: map[Record][]counter.Op{}, Fates: map[string]Fate{},
		NearFaults: map[Slot]Histogram{},
	}
}

// Merge adds the evidence of one host. Its intervals are widened by its clock's
// error, so that no comparison with another host can accuse the runtime falsely.
func (e *Evidence) Merge(part *Evidence) {
	var slack time.Duration
	for _, h := range part.Hosts {
		slack = max(slack, h.ClockError)
	}
	e.Hosts = append(e.Hosts, part.Hosts...)
	e.Violations.merge(part.Violations)
	e.Probes += part.Probes
	for outcome, n := range part.Attempts {
		e.Attempts[outcome] += n
	}
	for slot, n := range part.Answers {
		e.Answers[slot] += n
	}
	for slot, h := range part.Latency {
		histogramAt(e.Latency, slot).Merge(h)
	}
	for slot, h := range part.NearFaults {
		histogramAt(e.NearFaults, slot).Merge(h)
	}
	for _, f := range part.Failures {
		f.Due, f.Ended = f.Due-slack, f.Ended+slack
		e.Failures = append(e.Failures, f)
	}
	for gateway, seconds := range part.Served {
		for second, ended := range seconds {
			// The second is rounded down, and so stays a bound on when they were sent.
			e.serve(gateway, second-int(slack/time.Second), ended+slack)
		}
	}
	for record, ops := range part.Records {
		merged := e.Records[record]
		for _, op := range ops {
			op.Start, op.End = op.Start-slack, op.End+slack
			merged = append(merged, op)
		}
		e.Records[record] = merged
	}
	maps.Copy(e.Fates, part.Fates)
}

func histogramAt(all map[Slot]Histogram, slot Slot) Histogram {
	h := all[slot]
	if h == nil {
		h = Histogram{}
		all[slot] = h
	}
	return h
}

func (e *Evidence) serve(gateway string, second int, ended time.Duration) {
	seconds := e.Served[gateway]
	if seconds == nil {
		seconds = map[int]time.Duration{}
		e.Served[gateway] = seconds
	}
	if known, ok := seconds[second]; !ok || ended < known {
		seconds[second] = ended
	}
}
