package judge

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// memory is how many seconds of a version's traffic are kept, unless it is being judged.
const memory = 60

// record is the traffic of one version.
type record struct {
	// origin is the start of second 0. Once the version has been replaced, closed is the
	// time of that, and later reports count as if they had come then.
	origin, closed clock.Time
	// seconds holds those in which a report came, oldest first.
	seconds []*second
	// runs holds every run that was ever reported, by route.
	runs map[string]control.Runs
	// summary is the baseline, or nil if a report has come since that was worked out.
	summary *Baseline
}

// second is what was reported within one second.
type second struct {
	index  int
	routes map[string]*counts
	all    counts
	// inFlight and cpu are sums over the reports.
	inFlight int
	cpu      time.Duration
}

type counts struct {
	requests, refused, ran, errors uint64
	queued                         time.Duration
	latency                        [control.LatencyBuckets]uint64
}

func (r *record) add(now clock.Time, program *control.Program, profile control.Profile, cpu time.Duration) {
	if r.summary = nil; r.closed != 0 && now > r.closed {
		now, cpu, profile.InFlight = r.closed, 0, 0
	}
	if index := r.index(now); len(r.seconds) == 0 || r.seconds[len(r.seconds)-1].index < index {
		r.seconds = append(r.seconds, &second{index: index, routes: map[string]*counts{}})
	}
	s := r.seconds[len(r.seconds)-1]
	s.inFlight, s.cpu = s.inFlight+profile.InFlight, s.cpu+cpu
	for _, t := range profile.Routes {
		// A gateway of an earlier release counts neither statuses nor runs, so it is left out.
		if t.Route < 0 || t.Route >= len(program.Routes) || t.Statuses == (control.Statuses{}) {
			continue
		}
		c := counts{requests: t.Requests, refused: t.Outcomes["refused"], ran: total(t.Runs.All[:]), errors: total(t.Runs.Errors[:]), queued: t.Queued}
		copy(c.latency[:], t.Latency)
		pattern := program.Routes[t.Route].Pattern
		if s.routes[pattern] == nil {
			s.routes[pattern] = &counts{}
		}
		s.routes[pattern].add(&c)
		s.all.add(&c)
		r.addRuns(pattern, t.Runs)
	}
}

func (r *record) addRuns(pattern string, more control.Runs) {
	runs := r.runs[pattern]
	for age := range control.Ages {
		runs.All[age] += more.All[age]
		runs.Errors[age] += more.Errors[age]
	}
	r.runs[pattern] = runs
}

// trim forgets the seconds that are long before the last one with traffic.
func (r *record) trim() {
	oldest := r.seconds[len(r.seconds)-1].index - memory
	r.seconds = slices.DeleteFunc(r.seconds, func(s *second) bool { return s.index < oldest })
}

func (r *record) index(at clock.Time) int { return int(max(at.Sub(r.origin), 0) / time.Second) }

func (r *record) start(s *second) clock.Time {
	return r.origin.Add(time.Duration(s.index) * time.Second)
}

func (r *record) sum() (all counts) {
	for _, s := range r.seconds {
		all.add(&s.all)
	}
	return all
}

// merge adds up seconds, except that inFlight is their highest.
func merge(seconds []*second) second {
	sum := second{routes: map[string]*counts{}}
	for _, s := range seconds {
		sum.all.add(&s.all)
		sum.inFlight, sum.cpu = max(sum.inFlight, s.inFlight), sum.cpu+s.cpu
		for pattern, c := range s.routes {
			if sum.routes[pattern] == nil {
				sum.routes[pattern] = &counts{}
			}
			sum.routes[pattern].add(c)
		}
	}
	return sum
}

func (c *counts) add(other *counts) {
	c.requests, c.refused = c.requests+other.requests, c.refused+other.refused
	c.ran, c.errors, c.queued = c.ran+other.ran, c.errors+other.errors, c.queued+other.queued
	for bucket, n := range other.latency {
		c.latency[bucket] += n
	}
}

func (c *counts) quantile(q float64) time.Duration { return control.LatencyQuantile(c.latency[:], q) }

// slowerThan counts the requests that certainly took longer than d.
func (c *counts) slowerThan(d time.Duration) uint64 {
	return total(c.latency[control.LatencyBucket(d)+1:])
}

// meanQueued is a request's mean time in queues.
func (c *counts) meanQueued() time.Duration { return c.queued / time.Duration(max(c.requests, 1)) }

// cpuPerAnswer is the machines' CPU for each run without an error.
func (s *second) cpuPerAnswer() time.Duration {
	return s.cpu / time.Duration(max(s.all.ran-min(s.all.errors, s.all.ran), 1))
}

func total(counts []uint64) (sum uint64) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
