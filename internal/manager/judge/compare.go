package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// recheckSpan is how far back the judge looks after the verdict.
const recheckSpan = time.Minute

// weight is how much a finding says against a version.
type weight uint8

const (
	remarked    weight = iota + 1 // it is over or ending, or the evidence shows that it is not the version's
	unexplained                   // the version cannot be blamed for it, nor cleared, and more time will not tell
	suspected                     // more time may tell
	proven
)

type finding struct {
	weight weight
	text   string
	// subject is what a deploy would name, in order to exempt it.
	subject string
	// late says that it began after a clean start, and early that it was there from the cut. Sudden adds that it was not there just before.
	late, early, sudden bool
	// open says that a remark may yet become proof, so that the watch should go on.
	open bool
}

// comparison is one look at the evidence.
type comparison struct {
	*Judge
	now     clock.Time
	usual   Baseline
	green   *record
	ledgers map[string]*ledger
	// all accounts for all of green's requests, which arrived from slot first to slot latest.
	all           Requests
	first, latest slot
	// replaced is the sum of the routes that only blue has.
	replaced Usual
	// rising says that some route had begun to do worse just before the cut.
	rising bool
	// costly says that green needs far more CPU than blue, and frugal that it needs no more.
	costly, frugal bool
	conditions     map[slot]conditions
}

func (j *Judge) compare(now clock.Time) *comparison {
	c := &comparison{Judge: j, now: now, usual: j.baseline(now), green: j.record(j.watch.Green), first: slotOf(now), conditions: map[slot]conditions{}}
	gone := maps.Clone(c.usual.Routes)
	for _, pattern := range j.watch.Routes {
		delete(gone, routeKey(pattern))
	}
	for _, u := range gone {
		c.replaced.add(u)
	}
	lately, grace := total(c.green.work.last(recentSlots)), time.Duration(0)
	c.costly, c.frugal = c.cost(lately)
	if queued := ratio(lately.Queued, lately.Timed); c.congests(queued) || lately.Shed > 0 && !c.costly {
		grace = longestTurn + time.Duration(queued*float64(time.Second))
	}
	// A request that is only as slow as green's answers is not lost, and counts when it has its own.
	c.ledgers = c.green.ledgers(now, func(key string, ended Requests) time.Duration {
		before, own := patience(c.before(key).All), patience(ended)
		switch {
		case before == never:
			return never
		case own == never:
			return before + grace
		}
		return max(before, own) + grace
	})
	for _, l := range c.ledgers {
		if j.decided {
			l.slots = l.slots.between(slotOf(now.Add(-recheckSpan)), slotOf(now)+1)
		}
		if len(l.slots) > 0 {
			requests := sum(l.slots)
			c.all.add(&requests)
			c.first, c.latest = min(c.first, l.slots[0].slot), max(c.latest, l.slots[len(l.slots)-1].slot)
		}
	}
	return c
}

// before returns what a route's requests got from blue. Those of a route with a new pattern went to
// the routes that are gone, if any are.
func (c *comparison) before(key string) Usual {
	if u, ok := c.usual.Routes[key]; ok {
		return u
	}
	return c.replaced
}

func (c *comparison) exempt(subject string) bool {
	return slices.ContainsFunc(c.watch.Exempt, func(named string) bool { return SameRoute(named, subject) })
}

func (c *comparison) findings() []finding {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(c.ledgers)), func(key string) bool { return c.exempt(c.ledgers[key].pattern) })
	var findings []finding
	if c.knowsBlue {
		findings = slices.Concat([]finding{cmp.Or(c.crashes(), c.kills())}, c.tasks())
	}
	for _, s := range []*sign{lost, rejected, slow, redirected} {
		heaviest, affected := weight(0), 0
		for _, key := range keys {
			if s.measure(sum(c.ledgers[key].slots)).sum > 0 {
				affected++
			}
			f := c.weigh(c.series(s, key))
			findings, heaviest = append(findings, f), max(heaviest, f.weight)
		}
		// Routes that have too few requests to show anything alone may do so together.
		if s != slow && affected > 1 && heaviest != proven {
			if f := c.weigh(c.series(s, keys...)); f.weight == proven || heaviest == 0 || f.open && heaviest == remarked {
				findings = append(findings, f)
			}
		}
	}
	// Trouble that began before the cut or well after it may be a dependency's. If so, it may also
	// have struck the routes that had too few requests to show when it began.
	if c.rising || slices.ContainsFunc(findings, func(f finding) bool { return f.late }) {
		for i := range findings {
			if f := &findings[i]; f.weight == proven && (!f.early || c.rising && !f.sudden) {
				f.weight, f.text = unexplained, f.text+", and the cause may lie outside it"
			}
		}
	}
	findings = append(findings, c.leak(slices.ContainsFunc(findings, func(f finding) bool { return f.late })))
	for _, key := range keys {
		if !slices.ContainsFunc(findings, func(f finding) bool { return f.subject == c.ledgers[key].pattern && f.weight > remarked }) {
			findings = append(findings, cmp.Or(c.unanswered(key), c.largeLoss(key)))
		}
	}
	// A route's costs change with whatever else is wrong with it, with the number of machines, and long after the cut with the time of day.
	if !c.decided && !c.troubles.upset() && !slices.ContainsFunc(findings, func(f finding) bool { return f.weight > remarked || f.late }) {
		findings = append(findings, c.rises(keys)...)
	}
	return append(findings, c.signals(findings)...)
}

// wentWrong counts the lost requests of the routes that are not meant to change.
func (c *comparison) wentWrong() (n float64) {
	for _, l := range c.ledgers {
		if !c.exempt(l.pattern) {
			n += failures(sum(l.slots)).sum
		}
	}
	return n
}

// unanswered keeps a route that has yet to answer from passing for one that is within its limits.
func (c *comparison) unanswered(key string) finding {
	l, before := c.ledgers[key], c.before(key).All
	now := sum(l.slots)
	failed := count(now, now.Ended.Count[control.Failed]+now.Overdue)
	switch {
	case failed.sum >= leastEvents && 2*failed.sum > float64(c.all.arrived()) && lost.limits(c.watch.Margins, c.before(key)).doubt >= failed.mean():
		return finding{weight: unexplained, text: fmt.Sprintf("%.100s: %s under version %d, which was failing too", l.pattern, lost.describe(now, before), c.watch.Blue)}
	case now.Waiting > 0 && now.Ended == (control.Tally{}) && (before.arrived() == 0 || l.patience < overtime):
		return finding{weight: suspected, text: fmt.Sprintf("%.100s: %d requests are waiting, and none has been answered", l.pattern, now.Waiting)}
	}
	return finding{}
}

// series measures some routes' requests by a sign, slot by slot.
func (c *comparison) series(s *sign, keys ...string) series {
	all := series{sign: s}
	var points timeline[point]
	for _, key := range keys {
		l, before := c.ledgers[key], c.before(key)
		all.ledgers = append(all.ledgers, l)
		all.before.add(&before.All)
		all.lastBefore += before.Last.arrived()
		if s == lost && before.Spells.Lasting > all.spells.Lasting {
			all.spells = before.Spells
		}
		limits := s.limits(c.watch.Margins, before)
		c.rising = c.rising || limits.rising
		// Fast ends overtake slow ones. So the last few slots are left out until their requests have ended,
		// and any request that is still waiting after that counts in the version's favour.
		unsettled := func(r Requests) bool { return 20*r.Waiting > r.arrived() }
		slots := l.slots
		for len(slots) > 0 && unsettled(slots[len(slots)-1].value) && c.now.Sub(slots[len(slots)-1].slot.time()) < min(l.patience, DefaultWatch)+2*time.Second {
			slots = slots[:len(slots)-1]
		}
		for _, each := range slots {
			r, seen := each.value, s.measure(each.value)
			if seen.n == 0 || s == slow && unsettled(r) {
				continue
			}
			p := points.at(each.slot)
			p.requests.add(&r)
			p.limit += limits.doubt * seen.n
			p.allowed += s.allow(limits.blame, r, c.conditionsAt(each.slot)) * seen.n
		}
	}
	all.points = points
	return all
}
