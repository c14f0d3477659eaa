package judge

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// leastRise is the smallest rise in the share of errors that matters.
	leastRise = 0.01
	// nearlyAll is a share of errors that neither overload nor the loss of some machines explains.
	nearlyAll = 0.9
	// leastErrors and chance say how many errors a finding needs, and how unlikely they must be.
	leastErrors = 5
	chance      = 1e-6
	// Errors must go on for persistSeconds, or for grossSeconds if nearly all runs fail in a calm
	// fleet, or for totalSeconds if all do in any fleet.
	persistSeconds, totalSeconds, grossSeconds = 5, 3, 2
)

// failing is a route that has had errors.
type failing struct {
	pattern string
	usual   Usual
	// limit is the share of errors that would be no worse than usual.
	limit float64
	// samples has the seconds with runs. Of those, calm has the ones with no trouble at all.
	samples, calm []sample
	// rate is the share of errors in the last third of them.
	rate float64
	// clean is the number of its first runs that went well, if they were too many for that rate.
	clean uint64
}

func (c *comparison) errors(routes map[string][]sample) (findings []finding) {
	all := c.record.sum()
	var suspects []failing
	// outside says that something other than the version is failing requests.
	outside := c.usual.Rising
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		f := failing{pattern: pattern, usual: c.usual.Routes[pattern]}
		f.samples = without(routes[pattern], func(s sample) bool { return s.ran == 0 })
		if pool(f.samples, 0).errors == 0 {
			continue
		}
		// With too little to compare, a version is blamed only if it fails throughout and the old one did not.
		if f.limit = f.usual.limit(); f.usual.Errors == 0 && c.usual.Failing <= leastRise && share(all.errors, all.ran) >= nearlyAll {
			f.limit = min(f.limit, 0.5)
		}
		f.calm, f.rate = without(f.samples, sample.troubled), pool(f.samples[len(f.samples)*2/3:], 0).share()
		f.clean = c.cleanStart(f)
		suspects = append(suspects, f)
		troubled := pool(without(f.samples, func(s sample) bool { return !s.troubled() }), 0)
		outside = outside || f.clean > 0 || troubled.errors >= leastErrors && troubled.share() > f.limit && len(routes) > 1 && f.usual.Rate > leastErrors
	}
	for _, f := range suspects {
		findings = append(findings, c.weigh(f, outside))
	}
	return findings
}

func (c *comparison) weigh(f failing, outside bool) finding {
	whole := pool(f.samples, 0)
	text := fmt.Sprintf("%.100s: %d of %d requests failed or had a 5xx answer, against %d of %d under version %d",
		f.pattern, whole.errors, whole.ran, f.usual.Errors, f.usual.Ran, c.blue)
	switch {
	case f.rate <= f.limit && f.rate >= 0.5 && whole.errors >= leastErrors:
		return finding{unexplained, text + ", which is too little to compare, or was failing too"}
	case f.rate <= f.limit:
		return finding{}
	case f.clean > 0:
		return finding{unexplained, fmt.Sprintf("%s; its first %d went well, so the cause may lie outside it", text, f.clean)}
	case outside && !c.failedAtOnce(f):
		return finding{unexplained, text + "; the cause may lie outside it"}
	}
	excusable := without(f.samples, func(s sample) bool { return s.excuse == 1 })
	proof := persists(f.calm, f.limit, persistSeconds) || persists(excusable, f.limit, persistSeconds) ||
		pool(f.calm, 0).share() >= nearlyAll && persists(f.calm, f.limit, grossSeconds) ||
		whole.share() >= 0.99 && persists(excusable, f.limit, totalSeconds)
	// A fast error overtakes the slow answers that would show a clean start.
	if proof && c.now.Sub(c.began) >= min(f.usual.Median, window*time.Second)+time.Second {
		return finding{proven, text}
	}
	return finding{c.suspicion(c.record.start(f.samples[len(f.samples)-1].second)), text}
}

// failedAtOnce reports whether the route's first runs are proof enough that its errors began with the cut.
func (c *comparison) failedAtOnce(f failing) bool {
	runs, ages := c.record.runs[f.pattern], control.Age(time.Second)
	for ages < control.Ages && total(runs.All[:ages]) == 0 {
		ages++ // they were slow to begin, or their reports were lost with a leader
	}
	ran, errors := total(runs.All[:ages]), total(runs.Errors[:ages])
	return errors >= leastErrors && atLeast(errors, ran, f.limit) < 1e-3
}

// cleanStart returns how many of the route's first runs went well, if they are too many for a build
// that fails at the present rate. Each machine is allowed an error that did not come, for a
// build that fails every so many requests.
func (c *comparison) cleanStart(f failing) uint64 {
	runs := c.record.runs[f.pattern]
	for ages := control.Ages - 1; ages > 0 && f.rate > f.limit; ages-- {
		ran, errors := total(runs.All[:ages]), total(runs.Errors[:ages])
		expected := 0.9*f.rate - (1-f.rate)*share(uint64(len(c.troubles.machines)), ran)
		if share(errors, ran) <= f.rate/3 && expected > 0 && atLeast(ran-errors, ran, 1-expected) < 0.02 {
			return ran - errors
		}
	}
	return 0
}

// persists reports whether errors were too many for chance, over enough seconds, and
// throughout them. A burst fails the last condition.
func persists(samples []sample, limit float64, seconds int) bool {
	if len(samples) < 3 || samples[len(samples)-1].index-samples[0].index < seconds {
		return false
	}
	whole := pool(samples, limit)
	for third := range 3 {
		part := pool(samples[len(samples)*third/3:len(samples)*(third+1)/3], limit)
		if float64(part.errors) <= part.allowed || part.share() < whole.share()/2 {
			return false
		}
	}
	return whole.errors >= leastErrors && atLeast(whole.errors, whole.ran, whole.allowed/float64(whole.ran)) < chance
}

// pooled is the runs of some seconds, and how many errors would not be the version's fault.
type pooled struct {
	ran, errors uint64
	allowed     float64
}

func pool(samples []sample, limit float64) (p pooled) {
	for _, s := range samples {
		allowed := limit + s.excuse
		if s.congested {
			allowed = max(allowed, nearlyAll)
		}
		p.ran, p.errors, p.allowed = p.ran+s.ran, p.errors+s.errors, p.allowed+float64(s.ran)*min(allowed, 1)
	}
	return p
}

func (p pooled) share() float64 { return share(p.errors, p.ran) }

func (s sample) troubled() bool { return s.excuse > 0 || s.congested }

func without(samples []sample, unwanted func(sample) bool) []sample {
	return slices.DeleteFunc(slices.Clone(samples), unwanted)
}
