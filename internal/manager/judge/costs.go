package judge

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// This file gathers what a version's own code costs. Processes sample the CPU of each method, and the time that requests spend in
// modules. Neither includes the runtime, the network or the store, whose costs change twofold with the placement alone.

const (
	// period is the unit of the tests of costs. A process samples each route about once in that time.
	period = time.Second
	// periodsKept is how many of them a baseline has. It outlasts a slow start of the next version, during which nodes work harder.
	periodsKept = 180
	// lastPeriods is how many of the old version's show a trouble that began just before the cut.
	lastPeriods = 3
)

// mean is a sum and its count, and the least mean of any part that was added. A process reports only one or two samples at a time.
type mean struct{ sum, n, least float64 }

func (m *mean) add(sum, n float64) {
	if n > 0 && (m.n == 0 || sum/n < m.least) {
		m.least = sum / n
	}
	m.sum, m.n = m.sum+sum, m.n+n
}

func (m mean) value() float64 { return ratio(m.sum, m.n) }

// costs is one period's reports on a version. Its times are in seconds, and its maps are keyed by index.
type costs struct {
	// methods holds the CPU of each method's runs.
	methods map[int]*mean
	routes  map[int]*routeCosts
	// node is the nodes' own CPU for each request, and processes the CPU of the version's processes in all.
	node, busy mean
	processes  float64
}

type routeCosts struct {
	handler, inModules mean
	entered            float64
	// calls counts those of each method.
	calls map[int]float64
}

func entry[T any](m *map[int]*T, key int) *T {
	if *m == nil {
		*m = map[int]*T{}
	}
	if (*m)[key] == nil {
		(*m)[key] = new(T)
	}
	return (*m)[key]
}

// addCosts takes a report, and the CPU that its machine has used since the one before.
func (r *record) addCosts(now clock.Time, version control.Version, report control.Report, used control.Usage) {
	s := slotOf(now)
	c := r.costs.at(s - s%slotsIn(period))
	c.busy.add(float64(report.Busy), 1)
	c.processes += used[version].Seconds()
	c.node.sum += used[0].Seconds()
	for _, profile := range report.Profiles {
		if profile.Version == version {
			c.add(profile, used != nil)
		}
	}
}

func (c *costs) add(profile control.Profile, nodeMetered bool) {
	for _, route := range profile.Routes {
		if nodeMetered {
			c.node.n += float64(route.Requests)
		}
	}
	for _, cost := range profile.Costs {
		if cost.Method != control.Handler {
			entry(&c.methods, cost.Method).add(cost.CPU.Seconds(), float64(cost.Samples))
			continue
		}
		route := entry(&c.routes, cost.Route)
		route.handler.add(cost.CPU.Seconds(), float64(cost.Samples))
		route.entered += float64(cost.Entered)
	}
	for _, edge := range profile.Edges {
		route := entry(&c.routes, edge.Route)
		if route.calls == nil {
			route.calls = map[int]float64{}
		}
		route.calls[edge.To] += float64(edge.Calls)
	}
	for _, timed := range profile.Times {
		var inModules time.Duration
		for _, part := range timed.Parts {
			if part.Place >= 0 {
				inModules += part.Time
			}
		}
		entry(&c.routes, timed.Route).inModules.add(inModules.Seconds(), float64(timed.Requests))
	}
}

// reading is a figure for each of a route's requests in one period.
type reading struct {
	slot slot
	// value is the mean, and least the figure of the cheapest samples.
	value, least, requests float64
	// saturated says that the machines' cores had no time to spare.
	saturated bool
}

// readings returns a route's CPU, and its time in modules, in each period that has ended and has samples.
func (r *record) readings(index int, now clock.Time) (cpu, inModules []reading) {
	latest := map[int]mean{} // for a method that a period has not sampled
	for _, each := range r.costs.between(0, slotOf(now.Add(-period))+1) {
		c := &each.value
		route := c.routes[index]
		if route == nil {
			continue
		}
		at := reading{slot: each.slot, requests: route.entered, saturated: c.busy.value() > saturated}
		if at.value, at.least = route.inModules.value(), route.inModules.least; route.inModules.n > 0 {
			inModules = append(inModules, at)
		}
		at.value, at.least = route.handler.value(), route.handler.least
		for method, calls := range route.calls {
			if runs := c.methods[method]; runs != nil && runs.n > 0 {
				latest[method] = *runs
			}
			at.value += latest[method].value() * ratio(calls, route.entered)
			at.least += latest[method].least * ratio(calls, route.entered)
		}
		if route.handler.n > 0 && route.entered > 0 {
			cpu = append(cpu, at)
		}
	}
	return cpu, inModules
}

// Level sums up the old version's readings of one figure.
type Level struct {
	Periods int
	// Median is what a verdict states. Upper is what the new version is held to.
	Median, Upper float64
	// Cheapest is the figure of the cheapest requests.
	Cheapest float64
}

// unsaturated leaves out the readings that include waits for a core, unless too few would be left.
func unsaturated(readings []reading) []reading {
	if rest := slices.DeleteFunc(slices.Clone(readings), func(r reading) bool { return r.saturated }); len(rest) >= leastPeriods {
		return rest
	}
	return readings
}

// levelOf allows for the spread of the readings, and for a rise that began just before the cut.
func levelOf(readings []reading) Level {
	all := valuesOf(readings)
	last := all[max(len(all)-lastPeriods, 0):]
	return Level{len(all), quantile(all, 0.5), max(quantile(all, 2.0/3), quantile(last, 0.5)), cheapest(readings)}
}

func cheapest(readings []reading) float64 {
	var values []float64
	for _, each := range readings {
		values = append(values, each.least)
	}
	return quantile(values, 0.15)
}

func valuesOf(readings []reading) (values []float64) {
	for _, each := range readings {
		values = append(values, each.value)
	}
	return values
}

func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)))]
}

// hostCost returns the nodes' own CPU for each request, or 0 if that is not known. A node is the same under both versions,
// so this follows the speed of the hosts. It is a low quantile, since a node has other work now and then.
func (r *record) hostCost() float64 {
	var values []float64
	for _, each := range r.costs {
		if each.value.node.n > 0 {
			values = append(values, each.value.node.value())
		}
	}
	return quantile(values, 0.25)
}

// fastest returns the time of a typical slot's fastest request. Stalls hardly change that, and nor do the misses of a cache.
func fastest(slots timeline[Requests]) float64 {
	var values []float64
	for _, each := range slots {
		if each.value.Ended.Count[control.Answered] > 0 {
			values = append(values, each.value.Ended.Fastest)
		}
	}
	return quantile(values, 0.5)
}
