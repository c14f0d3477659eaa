package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// figures words a good verdict. A version that is within the limits may still be much worse than
// the one before, so the verdict gives what was measured and draws no conclusion from it.
func (c *comparison) figures(remarks string) string {
	var before Requests
	for _, u := range c.usual.Routes {
		before.add(&u.All)
	}
	parts := []string{summary(c.all), fmt.Sprintf("version %d had %s", c.watch.Blue, summary(before))}
	if key := c.mostSlowed(); key != "" {
		l := c.ledgers[key]
		parts = append(parts, fmt.Sprintf("%.100s slowed most, from %v to %v", l.pattern, meanLatency(c.before(key).All), meanLatency(sum(l.slots))))
	}
	if now, before := c.meanCPU(); now > 0 {
		parts = append(parts, fmt.Sprintf("its modules use %v of CPU for each request, against %v", duration(now), duration(before)))
	}
	if remarks != "" {
		parts = append(parts, "not held against it: "+remarks)
	}
	return strings.Join(parts, "; ")
}

// meanCPU returns that of a request under each version, for the present mix of the routes that both have.
func (c *comparison) meanCPU() (now, before float64) {
	var green, blue mean
	for index, pattern := range c.green.patterns {
		cpu, _ := c.green.readings(index, c.now)
		if usual := c.usual.Routes[routeKey(pattern)].CPU; usual.Periods > 0 {
			median := quantile(valuesOf(cpu), 0.5)
			for _, each := range cpu {
				green.add(median*each.requests, each.requests)
				blue.add(usual.Median*each.requests, each.requests)
			}
		}
	}
	return green.value(), blue.value()
}

// summary counts some requests by each sign.
func summary(r Requests) string {
	if r.arrived() == 0 {
		return "no requests"
	}
	text := fmt.Sprintf("%d requests, with %.0f lost", r.arrived(), failures(r).sum)
	if n := rejected.measure(r).sum; n > 0 {
		text += fmt.Sprintf(", %.0f rejected", n)
	}
	if n := redirected.measure(r).sum; n > 0 {
		text += fmt.Sprintf(", %.0f redirected", n)
	}
	if latencies(r).n > 0 {
		text += fmt.Sprintf(" and a mean latency of %v", meanLatency(r))
	}
	return text
}

// mostSlowed returns the key of the route whose requests have lost most time in all, or "" if no route is slower.
// The mean alone would choose a slow route that has few requests, by chance.
func (c *comparison) mostSlowed() (slowest string) {
	var most float64
	for _, key := range slices.Sorted(maps.Keys(c.ledgers)) {
		now, before := sum(c.ledgers[key].slots), c.before(key).All
		added := latencies(now).n * (meanLatency(now) - meanLatency(before)).Seconds()
		if latencies(before).n > 0 && added > most {
			slowest, most = key, added
		}
	}
	return slowest
}
