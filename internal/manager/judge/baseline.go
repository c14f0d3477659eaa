package judge

import (
	"slices"
	"time"
)

const (
	// window is the number of seconds over which each of a baseline's worst figures is taken.
	window = 3
	// recentSeconds is how many count as its last.
	recentSeconds = 10
)

// Baseline is how the old version did. Most figures are the worst of any few seconds in its
// last minute of traffic, which includes the disturbance of the new version's start.
type Baseline struct {
	Routes map[string]Usual
	// Rate is the requests a second, and Refused the share of them that were refused.
	Rate, Refused float64
	// Failing is the share of errors among all the runs of its last seconds.
	Failing float64
	// Rising says that some route had lately begun to fail.
	Rising bool
	// Queued is a request's mean time in queues, and CPU the machines' for each good answer.
	Queued, CPU time.Duration
	InFlight    int
}

// Usual is how the old version did on one route.
type Usual struct {
	// Ran and Errors count all its runs.
	Ran, Errors uint64
	// Worst is its highest share of errors. It is 1 if the route was beginning to fail at the cut.
	Worst float64
	// Rate is its requests a second, over its last seconds.
	Rate   float64
	Median time.Duration
}

// baseline sums the record up. A rise in errors is measured against an earlier leader's runs too,
// since a new leader may have seen none but the last.
func (r *record) baseline(earlier Baseline) Baseline {
	b := Baseline{Routes: map[string]Usual{}}
	for pattern, runs := range r.runs {
		b.Routes[pattern] = Usual{Ran: total(runs.All[:]), Errors: total(runs.Errors[:])}
	}
	if len(r.seconds) == 0 {
		return b
	}
	since := func(index int) []*second {
		at, _ := slices.BinarySearchFunc(r.seconds, index, func(s *second, index int) int { return s.index - index })
		return r.seconds[at:]
	}
	last := r.seconds[len(r.seconds)-1].index
	for _, first := range since(last - memory) {
		rest := since(first.index)
		sum := merge(rest[:len(rest)-len(since(first.index+window))])
		b.Rate, b.Refused = max(b.Rate, float64(sum.all.requests)/window), max(b.Refused, share(sum.all.refused, sum.all.requests))
		b.Queued, b.InFlight = max(b.Queued, sum.all.meanQueued()), max(b.InFlight, sum.inFlight)
		for pattern, c := range sum.routes {
			u := b.Routes[pattern]
			u.Worst, u.Median = max(u.Worst, share(c.errors, c.ran)), max(u.Median, c.quantile(0.5))
			b.Routes[pattern] = u
		}
	}
	recent := merge(since(last - recentSeconds))
	b.Failing, b.CPU = share(recent.all.errors, recent.all.ran), recent.cpuPerAnswer()
	for pattern, c := range recent.routes {
		u := b.Routes[pattern]
		u.Rate = float64(c.requests) / recentSeconds
		b.Routes[pattern], b.Rising = u, b.Rising || u.roseTo(c, earlier.Routes[pattern])
	}

	// Trouble that began just before the cut shows in only a part of the last requests.
	for pattern, c := range merge(since(last - 1)).routes {
		u := b.Routes[pattern]
		if u.roseTo(c, earlier.Routes[pattern]) {
			u.Worst, b.Rising = 1, true
		}
		u.Median = max(u.Median, c.quantile(0.9))
		b.Routes[pattern] = u
	}
	return b
}

// roseTo reports whether the route's latest runs had far more errors than those before.
func (u Usual) roseTo(latest *counts, earlier Usual) bool {
	before := share(earlier.Errors+u.Errors-min(latest.errors, u.Errors), earlier.Ran+u.Ran-min(latest.ran, u.Ran))
	return atLeast(latest.errors, latest.ran, 2*before+1e-4) < 1e-3
}

// inherit adds what an earlier leader saw of the same version.
func (b *Baseline) inherit(old Baseline) {
	for pattern, o := range old.Routes {
		u := b.Routes[pattern]
		b.Routes[pattern] = Usual{u.Ran + o.Ran, u.Errors + o.Errors, max(u.Worst, o.Worst), max(u.Rate, o.Rate), max(u.Median, o.Median)}
	}
	b.Rate, b.Refused, b.Failing = max(b.Rate, old.Rate), max(b.Refused, old.Refused), max(b.Failing, old.Failing)
	b.Rising = b.Rising || old.Rising
	b.Queued, b.CPU, b.InFlight = max(b.Queued, old.Queued), max(b.CPU, old.CPU), max(b.InFlight, old.InFlight)
}

// limit returns the highest share of errors that is not worse than usual. It allows for
// the chance that few runs hid some, so it is 1 for a route that had none.
func (u Usual) limit() float64 {
	return min(1, u.Worst+min(u.Worst, (1-u.Worst)/2)+3/float64(max(u.Ran, 1))+leastRise)
}
