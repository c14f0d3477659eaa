package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/placewell/placewell/e2e/audit/wire"
)

// Violations lists what was found, by the name of the rule.
type Violations map[string][]string

type checker struct {
	*History
	found    Violations
	attempts map[string]Attempt
	events   map[string][]wire.Event // by attempt
	builds   map[uint64]string       // by version
}

// Check judges a history against every promise.
func Check(h *History) Violations {
	c := &checker{h, Violations{}, map[string]Attempt{}, groupBy(h.Events, func(e wire.Event) string { return e.Attempt }), map[uint64]string{}}
	for _, a := range h.Attempts {
		c.attempts[a.Name] = a
	}
	c.checkVersions()
	c.checkOrderOfVersions()
	for _, a := range h.Attempts {
		c.checkSteps(a)
		c.checkOutcome(a)
		c.checkAvailability(a)
		c.checkRequestID(a)
	}
	settlements := groupBy(h.Settlements, func(s Settlement) string { return s.Order })
	for order, attempts := range groupBy(h.Attempts, func(a Attempt) string { return a.Order.ID }) {
		c.checkKey(attempts)
		c.checkSettling(attempts, settlements[order])
	}
	c.checkTables()
	c.checkChores()
	return c.found
}

func (c *checker) report(rule, format string, args ...any) {
	c.found[rule] = append(c.found[rule], fmt.Sprintf(format, args...))
}

func (c *checker) logged(attempt string, step int, what string) (times int) {
	for _, e := range c.events[attempt] {
		if e.Step == step && e.What == what {
			times++
		}
	}
	return times
}

func (c *checker) checkVersions() {
	builds := c.builds
	for _, e := range c.Events {
		if builds[e.Version] = cmp.Or(builds[e.Version], e.Build); builds[e.Version] != e.Build {
			c.report("one version", "version %d is both %s and %s", e.Version, builds[e.Version], e.Build)
		}
		if a := c.attempts[e.Attempt]; e.Version != cmp.Or(a.Version, c.events[e.Attempt][0].Version) {
			c.report("one version", "%v, on version %d, ran %+v", a, a.Version, c.events[e.Attempt])
		}
	}
	for _, a := range c.Attempts {
		if ran := c.events[a.Answer.Attempt]; a.answered() && len(ran) > 0 && ran[0].Version != cmp.Or(a.Version, a.Original) {
			c.report("one version", "%v does not name version %d, which made its answer", a, ran[0].Version)
		}
	}
}

func (c *checker) checkOrderOfVersions() {
	earliest := map[uint64]Attempt{}
	for _, a := range c.Attempts {
		version := cmp.Or(a.Version, a.Original)
		if known, ok := earliest[version]; a.final() && (!ok || a.End < known.End) {
			earliest[version] = a
		}
	}
	for name, events := range c.events {
		a, ran := c.attempts[name], events[0]
		for version, witness := range earliest {
			if version > ran.Version && witness.End < a.Start {
				c.report("no going back", "%v ran on %d, after %v came from %d", a, ran.Version, witness, version)
			}
		}
		for _, r := range c.Releases {
			if a.within(r.Span) && ran.Build != r.Build {
				c.report("no going back", "%v ran on build %s, after %s was released", a, ran.Build, r.Build)
			}
		}
	}
}

func (c *checker) checkSteps(a Attempt) {
	for _, e := range c.events[a.Name] {
		if e.What == wire.Began && c.logged(a.Name, e.Step, wire.Began) > 1 {
			c.report("at most once", "%v ran step %d twice", a, e.Step)
		}
		if e.What == wire.Refused && e.Step != wire.TableStep && c.logged(a.Name, e.Step, wire.Began) > 0 {
			c.report("outcomes", "%v ran step %d, whose caller was told that it was refused", a, e.Step)
		}
		if e.What == wire.Garbled {
			c.report("outcomes", "%v had a garbled call or reply at step %d", a, e.Step)
		}
		if a.Outcome == failed && e.At > a.End {
			c.report("outcomes", "%v had not stopped: %+v", a, e)
		}
		if a.Outcome == failed && e.What == wire.Unknown && a.Order.Writes() {
			c.report("outcomes", "%v hides that step %d is unknown", a, e.Step)
		}
	}
}

var statuses = map[string]int{done: 200, refused: 503, failed: 500, unknown: 504, running: 409, mismatch: 422}

func (c *checker) checkOutcome(a Attempt) {
	ranNothing := a.Outcome == refused || a.Outcome == running || a.Outcome == mismatch || a.Original != 0 && a.final()
	switch {
	case a.Outcome == broken:
	case statuses[a.Outcome] != a.Status:
		c.report("outcomes", "%v has the wrong status", a)
	case ranNothing && len(c.events[a.Name]) > 0:
		c.report("outcomes", "%v ran %+v", a, c.events[a.Name])
	case a.Cookie != "" && a.Cookie != a.Caller, a.answered() && a.Answer.Caller != a.Caller:
		c.report("replays", "%v of caller %q got %+v and the cookie %q", a, a.Caller, a.Answer, a.Cookie)
	case !a.answered():
	case a.Answer.Settler != "": // checkSettling judges it
	case a.Answer.Order != a.Order.ID || a.Order.FailsOn(a.Answer.Build) || (a.Answer.Attempt == a.Name) != (a.Original == 0):
		c.report("outcomes", "%v got %+v, which is not its answer", a, a.Answer)
	case c.logged(a.Answer.Attempt, a.Order.Hops, wire.Began) == 0 || c.logged(a.Answer.Attempt, wire.TableStep, wire.Began) == 0:
		c.report("outcomes", "%v did not run to its end", a)
	}
}

func (c *checker) checkRequestID(a Attempt) {
	if a.Outcome != broken && a.GotID != a.SentID {
		c.report("request IDs", "%v sent %q and got %q", a, a.SentID, a.GotID)
	}
	for _, e := range c.events[a.Name] {
		if e.RequestID != a.SentID {
			c.report("request IDs", "%v sent %q and ran %+v", a, a.SentID, e)
		}
	}
}

// checkKey judges the attempts of one request.
func (c *checker) checkKey(attempts []Attempt) {
	for _, a := range attempts {
		for _, b := range attempts {
			ranA, ranB := c.events[a.Name], c.events[b.Name]
			// A key is claimed before its first step, so only a loss of that time frees it.
			if a.Keyed && a.Name != b.Name && len(ranA) > 0 && len(ranB) > 0 && ranA[0].At <= ranB[0].At &&
				!c.separated(Span{a.Start, ranA[0].At}, Span{b.Start, ranB[0].At}) {
				c.report("at most once", "both %v and %v ran", a, b)
			}
			origin := a.Span
			if ran, ok := c.attempts[a.Answer.Attempt]; ok {
				origin.Start = ran.Start
			} else if a.Original != 0 {
				origin.Start = slices.MinFunc(attempts, func(x, y Attempt) int { return cmp.Compare(x.Start, y.Start) }).Start
			}
			if !a.Keyed || !a.final() || a.Role == stranger || b.Start <= a.End || c.separated(origin, b.Span) {
				continue
			}
			wanted := a.Outcome
			if b.Role == stranger {
				wanted = mismatch
			}
			switch {
			case b.Outcome == wanted && (b.Role == stranger || b.Answer == a.Answer):
			case b.Outcome != refused && b.Outcome != unknown && b.Outcome != broken:
				c.report("replays", "%v was followed by %v", a, b)
			case b.Outcome == unknown && slices.ContainsFunc(c.Losses, func(l Loss) bool { return l.endsAnswer(origin, b.Span) }):
			case !c.excused(b.Span) && !c.excused(a.Span):
				c.report("availability", "%v was followed by %v", a, b)
			}
		}
	}
}

func (c *checker) checkAvailability(a Attempt) {
	for _, f := range c.Faults {
		if a.Gateway == f.Isolated && len(c.events[a.Name]) > 0 && a.within(Span{f.Isolation.Start + longestLease, f.Isolation.End}) {
			c.report("control survives", "%v ran after the lease had ended", a)
		}
	}
	meant := a.Outcome == failed && a.Order.FailsOn(c.builds[cmp.Or(a.Version, a.Original)]) ||
		a.Outcome == unknown && a.Order.Settles && a.Order.Fail
	ordered := meant && c.logged(a.Name, wire.TableStep, wire.Began) > 0
	switch {
	case a.Role == retry || a.Role == stranger || c.excused(a.Span):
	case a.answered() || ordered:
	case a.Role == twin && (a.Outcome == running || meant):
	default:
		c.report("availability", "%v, with no fault to excuse it", a)
	}
}
