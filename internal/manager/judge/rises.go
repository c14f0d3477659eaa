package judge

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// This file finds rises in a route's CPU, and in its time in modules, that are too small to show in its whole latency.
// A host's speed drifts by about as much. So such a rise makes a version bad only if every check below agrees,
// and otherwise it is a remark.

const (
	// leastPeriods is the fewest that a baseline needs.
	leastPeriods = 10
	// A rise keeps the watch open if its chance is under possible. It is proof if that is under improbable, and it has lasted for lasting.
	possible, improbable = 0.3, 1e-3
	lasting              = 20 * time.Second
	// leastDelay is the least rise in time that matters, in seconds, and leastCPU that as a share of all the processes' CPU.
	leastDelay, leastCPU = 0.0005, 0.05
	// waitReach is how many times the rise in its queues a request may be slower in its modules, where a wait for a processor is not measured.
	waitReach = 3
	// everyRequest is the part of a rise that the fastest requests must show too.
	everyRequest = 1.0 / 3
)

// rise is one figure of one route, under both versions.
type rise struct {
	*ledger
	usual    Usual
	level    Level
	readings []reading
	// limit is the most that the margin allows, and excess is what the host may have added to that.
	limit, excess float64
	// The whole latency may show that some requests are asBefore, or that the rise had begun in the old version's last second.
	asBefore, begun bool
}

func (r rise) median() float64 { return quantile(valuesOf(r.readings), 0.5) }

func (r rise) chance(limit float64) float64 {
	var t signTest
	for _, each := range r.readings {
		t.add(each.value > limit)
	}
	return t.chance()
}

func (r rise) found() bool { return r.level.Periods >= leastPeriods && r.chance(r.limit) < possible }

// hostSlowdown is how many times slower the hosts are than under the old version, and at least 1.
func (c *comparison) hostSlowdown() float64 {
	return max(ratio(c.green.hostCost(), c.usual.HostCost), 1)
}

// rises compares the routes that both versions have.
func (c *comparison) rises(keys []string) (findings []finding) {
	margins, host := c.watch.Margins, c.hostSlowdown()
	var costlier []finding
	var added, used float64
	for index, pattern := range c.green.patterns {
		key := routeKey(pattern)
		if !slices.Contains(keys, key) {
			continue
		}
		l, usual := c.ledgers[key], c.usual.Routes[key]
		cpu, inModules := c.green.readings(index, c.now)

		r := rise{ledger: l, usual: usual, level: usual.InModules, readings: c.undisturbed(inModules, l, usual)}
		r.limit = max(r.level.Upper*(1+margins.Slowdown), r.level.Upper+leastDelay)
		r.excess = (host-1)*min(usual.CPU.Upper, r.level.Upper) + waitReach*max(queued(sum(l.slots))-queued(usual.All), 0)
		if r.found() {
			least := everyRequest * (r.median() - r.level.Median)
			r.asBefore = fastest(l.slots)-usual.Fastest < least
			r.begun = latencies(usual.Last).mean()-latencies(usual.All).mean() > max(least, waitReach*queued(usual.Last))
			findings = append(findings, c.weighRise(r, "its latency in modules", margins.Slowdown))
		}

		r = rise{ledger: l, usual: usual, level: usual.CPU, readings: cpu, limit: usual.CPU.Upper * (1 + margins.CPU)}
		if r.excess = (host - 1) * r.limit; r.found() {
			costlier = append(costlier, c.weighRise(r, "its CPU for each request", margins.CPU))
			for _, each := range cpu {
				added += each.requests * (r.median() - r.level.Median)
			}
		}
	}
	for _, each := range c.green.costs {
		used += each.value.processes
	}
	if used > 0 && added > leastCPU*used {
		findings = append(findings, costlier...)
	}
	return findings
}

// undisturbed leaves out the times that met a fault. While the cores are full, times include waits for one. The period's fastest
// request has waited least, so they then count only as far as that has slowed too.
func (c *comparison) undisturbed(readings []reading, l *ledger, usual Usual) (kept []reading) {
	for _, r := range readings {
		if r.saturated {
			r.value = min(r.value, usual.InModules.Median+fastest(l.slots.between(r.slot-slotsIn(period), r.slot+slotsIn(period)))-usual.Fastest)
			r.least = min(r.least, r.value)
		}
		if c.conditionsAt(r.slot).faults == 0 {
			kept = append(kept, r)
		}
	}
	return kept
}

func queued(r Requests) float64 { return ratio(r.Ended.Queued, float64(r.Ended.Timed)) }

func (c *comparison) weighRise(r rise, figure string, margin float64) finding {
	median, age := r.median(), c.now.Sub(c.began)
	f := finding{weight: remarked, subject: r.pattern, open: age < lasting}
	f.text = fmt.Sprintf("%.100s: %s is %v, against %v under version %d, where the margin is %.3g%%",
		r.pattern, figure, duration(median), duration(r.level.Median), c.watch.Blue, 100*margin)
	quarter := len(r.readings) / 4
	first, second, last := valuesOf(r.readings[:min(lastPeriods, len(r.readings))]), r.readings[quarter:2*quarter], r.readings[3*quarter:]
	switch {
	case median <= r.limit+r.excess:
		// A node works harder for some seconds after a cut, so the hosts may yet turn out to be no slower.
		f.text, f.open = f.text+", but its hosts are slower or busier", age < 2*lasting && r.excess < median-r.level.Median
	case slices.Max(first) < (r.level.Median+median)/2:
		f.text += ", but it began after the cut"
	case r.begun:
		f.text += ", but it began before the cut"
	case r.asBefore, cheapest(r.readings) < r.level.Cheapest*max((1+margin)*(1+r.excess/r.limit), math.Sqrt(ratio(median, r.level.Median))):
		f.text, f.open = f.text+", but some requests cost as little as before, as when a cache is cold", age < 2*lasting
	case quantile(valuesOf(last), 0.5)-r.level.Median < 0.9*(quantile(valuesOf(second), 0.5)-r.level.Median):
		f.text, f.open = f.text+", and falling", true
	case age >= lasting && r.chance(r.limit+r.excess) < improbable:
		f.weight = proven
	default:
		f.open = true
	}
	return f
}

func duration(seconds float64) time.Duration {
	d := time.Duration(seconds * float64(time.Second))
	if d < 10*time.Millisecond {
		return d.Round(time.Microsecond)
	}
	return d.Round(100 * time.Microsecond)
}
