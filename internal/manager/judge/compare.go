package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A request is slow if it takes slowFactor times the old median, and slowMargin more.
	slowFactor, slowMargin = 3, 100 * time.Millisecond
	// A route must be slow for slowSeconds, or for costlySeconds if its requests wait in queues.
	slowSeconds, costlySeconds = 8, 20
	// leastSample is the fewest requests from which a median is taken.
	leastSample = 20
	// leastExits is the number of crashes that prove a fault.
	leastExits = 3
	// staleAfter is how long a sign of trouble stays a reason to go on watching.
	staleAfter = 20 * time.Second
)

// weight is how much a finding says against a version.
type weight uint8

const (
	unexplained weight = iota + 1 // something is wrong, and the version cannot be blamed
	suspected                     // more time may tell
	proven
)

type finding struct {
	weight weight
	text   string
}

// comparison is one look at the evidence.
type comparison struct {
	watch
	now      clock.Time
	usual    Baseline
	record   *record
	troubles *troubles
}

// sample is one second of one route.
type sample struct {
	*counts
	*second
	// excuse is the share of requests that faults may have failed, and congested says that
	// requests queued or were refused more than under the old version.
	excuse    float64
	congested bool
}

func (c *comparison) findings() []finding {
	routes := map[string][]sample{}
	for _, s := range c.record.seconds {
		excuse := c.troubles.excuse(c.record.start(s))
		congested := s.all.meanQueued() > 2*c.usual.Queued+10*time.Millisecond ||
			share(s.all.refused, s.all.requests) > 2*c.usual.Refused+leastRise && len(c.troubles.exits) == 0
		for pattern, counts := range s.routes {
			routes[pattern] = append(routes[pattern], sample{counts, s, excuse, congested})
		}
	}
	findings := append([]finding{c.crashes(), c.backlog()}, c.errors(routes)...)
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		findings = append(findings, c.latency(pattern, routes[pattern]))
	}
	return findings
}

// suspicion returns the weight of an unproven finding whose latest evidence is of the given time.
func (c *comparison) suspicion(latest clock.Time) weight {
	if c.now.Sub(latest) > staleAfter {
		return unexplained
	}
	return suspected
}

// crashes blames the version for exits on several machines, since one machine may be at fault.
func (c *comparison) crashes() finding {
	t, exits := c.troubles, 0
	for _, n := range t.exits {
		exits += n
	}
	text := fmt.Sprintf("its processes crashed %d times on %d machines (%.200s)", exits, len(t.exits), cmp.Or(t.lastWords, "see their logs"))
	switch {
	case exits <= t.olderExits:
		return finding{}
	case exits >= leastExits+2*t.olderExits && len(t.exits) >= min(2, len(t.machines)):
		return finding{proven, text}
	}
	return finding{c.suspicion(t.lastExit), text}
}

// backlog keeps the watch open for requests that hang, which count only when they end.
func (c *comparison) backlog() finding {
	seconds := c.record.seconds
	last := merge(seconds[max(0, len(seconds)-2):])
	if len(seconds) == 0 || c.record.index(c.now)-seconds[len(seconds)-1].index > window ||
		last.inFlight <= 4*c.usual.InFlight+leastErrors || uint64(last.inFlight) < last.all.requests {
		return finding{}
	}
	return finding{suspected, fmt.Sprintf("%d requests are in flight, against at most %d under version %d", last.inFlight, c.usual.InFlight, c.blue)}
}

// latency blames the version only if most of a route's requests were slow in every second.
// A rollout at peak raises the tail of a good version too, and so does overload. A route
// with few requests is left alone, since it cannot show when it became slow.
func (c *comparison) latency(pattern string, samples []sample) finding {
	usual := c.usual.Routes[pattern]
	if usual.Median == 0 || usual.Rate < leastErrors {
		return finding{}
	}
	bound := slowFactor*usual.Median + slowMargin
	var whole counts
	var seconds float64
	for i, s := range samples {
		if (i == 0 || s.requests >= leastErrors) && 2*s.slowerThan(bound) < s.requests {
			return finding{}
		}
		whole.add(s.counts)
		// Queues are the version's doing if it needs far more CPU for no more traffic.
		costly := s.cpuPerAnswer() > c.usual.CPU*5/2 && float64(s.all.requests) < 1.5*c.usual.Rate
		switch {
		case s.excuse >= 0.5:
		case !s.congested && s.meanQueued() < bound/3:
			seconds++
		case costly:
			seconds += float64(slowSeconds) / costlySeconds
		}
	}
	text := fmt.Sprintf("%.100s: its median latency is %v, against at most %v under version %d",
		pattern, whole.quantile(0.5).Round(time.Millisecond), usual.Median.Round(100*time.Microsecond), c.blue)
	switch {
	case share(whole.slowerThan(bound), whole.requests) < 0.75:
		return finding{}
	case seconds >= slowSeconds && whole.requests >= leastSample:
		return finding{proven, text}
	case seconds == 0:
		return finding{unexplained, text}
	}
	return finding{c.suspicion(c.record.start(samples[len(samples)-1].second)), text}
}
