package judge

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// A difference is looked into if its chance is under unlikely. It is proof if its chance is under
	// implausible, and it rests on leastEvents requests, or on leastTimes for latency.
	unlikely, implausible   = 0.01, 1e-4
	leastEvents, leastTimes = 5, 50
	// slight is a share of lost requests that leaves no doubt, unless it is proof.
	slight = 0.01
	// nearlyAll is a share of failures that neither congestion nor the loss of some machines explains.
	nearlyAll = 0.9
	// A difference must last for persistence. If nearly all requests fail outright, grossPersistence will
	// do. Slowness takes slowPersistence, which is the time that a cache needs to show that it is filling.
	grossPersistence, persistence, slowPersistence = 2500 * time.Millisecond, 4 * time.Second, 6500 * time.Millisecond
	// warmUp is how much longer slowness may need in order to go, once the longest watch is over.
	warmUp = time.Minute
	// wornInAfter is how many requests for each machine a clean start must have had.
	wornInAfter = 10
	// opening is how long a start must go well to be called clean, and recovery how long an end must.
	opening, recovery = time.Second, 3 * time.Second
)

// series is the requests of a route, or of several, as one sign measures them.
type series struct {
	*sign
	points  timeline[point]
	ledgers []*ledger
	before  Requests
	spells  Spells
	// lastBefore counts the old version's last requests, which are few unless they came within its last second.
	lastBefore uint64
}

// point is one slot of a series, or the sum of several. Its limit is the sum of its requests' numbers that would
// be no worse than usual, and allowed is the same under the conditions of the time.
type point struct {
	requests       Requests
	limit, allowed float64
}

// pooled is some points together. Here limit and allowed are means.
type pooled struct {
	sample
	point
	span time.Duration
}

func (s series) pool(points timeline[point]) (p pooled) {
	for _, each := range points {
		p.requests.add(&each.value.requests)
		p.limit, p.allowed = p.limit+each.value.limit, p.allowed+each.value.allowed
		p.span = (each.slot - points[0].slot + 1).duration()
	}
	p.sample = s.measure(p.requests)
	p.limit, p.allowed = ratio(p.limit, p.n), ratio(p.allowed, p.n)
	return p
}

// weigh decides whether a series is worse than usual and, if so, whether that is the version's doing.
func (c *comparison) weigh(s series) finding {
	worse, whole := s.worse(), s.pool(s.points)
	unsure := worse == nil && s.sign == lost && whole.sum >= 2 && s.above(whole.sample, whole.limit) < possible
	switch {
	case unsure:
		worse = s.points
	case worse == nil:
		return finding{}
	}
	f, p := c.attribute(s, worse), s.pool(worse)
	// Such small trouble is common. If it cannot be blamed on the version, the verdict states it, and nobody has to look into it.
	if f.weight != proven && s.sign == lost && (unsure || p.mean() < 4*p.limit/3+slight) {
		calm := c.calm(s.points)
		undecided := s.chanceOver(calm) < 1 || len(calm) < len(s.points) && c.now.Sub(c.began) < lasting
		f.weight, f.open, f.late = remarked, f.weight == suspected && !f.late && undecided, false
	}
	return f
}

// attribute weighs the end of a series that is worse than usual.
func (c *comparison) attribute(s series, worse timeline[point]) finding {
	f, p := finding{weight: suspected}, s.pool(worse)
	name := "all routes"
	if len(s.ledgers) == 1 {
		f.subject, name = s.ledgers[0].pattern, s.ledgers[0].pattern
	}
	f.text = fmt.Sprintf("%.100s: %s under version %d", name, s.describe(p.requests, s.before), c.watch.Blue)
	if why := cmp.Or(s.recovered(worse), c.explained(s, worse)); why != "" {
		return finding{weight: remarked, text: f.text + ", " + why}
	}
	if machine, cleared := c.confined(s); machine != "" {
		f.text += fmt.Sprintf(", which machines other than %.100s do not show", machine)
		if cleared {
			f.weight = remarked
		}
		return f
	}
	if !c.decided {
		worse = s.points
		if clean, since := c.wentWell(s); clean > 0 {
			f.late = true
			f.text += fmt.Sprintf("; its first %.0f went well, so the cause may lie outside it", clean)
			if s.pool(since).span >= 2*persistence {
				f.weight = unexplained
			}
			return f
		}
	}
	switch {
	case s.sign == slow && s.trend(worse).shrinks():
		// A fall may end on a plateau, so it is watched until the slowness has gone, or until time is up.
		f.text += ", and falling"
		if s.trend(worse).reaches(0) || !c.patient(c.now) && s.warming(worse) {
			f.weight, f.text = remarked, f.text+" as it warms up"
		}
	case s.proves(worse, c.decided) || s.proves(c.calm(worse), c.decided):
		f.weight, f.early = proven, c.beganAtOnce(s, worse)
		f.sudden = f.early && s.lastBefore >= leastEvents
	}
	return f
}

// calm leaves out the times of faults and congestion. Those can explain nearly anything, and would hide what the rest shows.
func (c *comparison) calm(points timeline[point]) timeline[point] {
	return slices.DeleteFunc(slices.Clone(points), func(p timed[point]) bool {
		now := c.conditionsAt(p.slot)
		return now.faults > 0 || now.congested
	})
}

// worse returns the longest end of the series that is worse than usual, or nil.
func (s series) worse() timeline[point] {
	for _, n := range []int{len(s.points), recentSlots, int(slotsIn(recovery))} {
		if p := s.pool(s.points.last(n)); s.above(p.sample, p.limit) < unlikely {
			return s.points.last(n)
		}
	}
	return nil
}

// better reports whether some requests did so much better than the rest that the two cannot have had one cause.
func (s series) better(some, rest pooled, level float64) bool {
	return some.mean() <= rest.mean()/3 && some.mean() < level && s.chance(some.sample, level) < unlikely/2
}

// splits yields each way to cut some points in two, by the number in the first part. It fills in no requests.
func (s series) splits(points timeline[point]) iter.Seq2[int, [2]pooled] {
	return func(yield func(int, [2]pooled) bool) {
		whole := s.pool(points)
		var start sample
		var limit, allowed float64
		for i := 1; i < len(points); i++ {
			each := points[i-1]
			start, limit, allowed = start.plus(s.measure(each.value.requests)), limit+each.value.limit, allowed+each.value.allowed
			end := whole.minus(start)
			parts := [2]pooled{
				{sample: start, point: point{allowed: ratio(allowed, start.n)}, span: (each.slot - points[0].slot + 1).duration()},
				{sample: end, point: point{limit: ratio(whole.limit*whole.n-limit, end.n)}, span: (points[len(points)-1].slot - points[i].slot + 1).duration()},
			}
			if !yield(i, parts) {
				return
			}
		}
	}
}

func (s series) recovered(points timeline[point]) string {
	for i, parts := range s.splits(points) {
		rest, end := parts[0], parts[1]
		if i > len(points)*2/3 || end.span < recovery || end.mean() > end.limit || !s.better(end, rest, nearlyAll*rest.mean()) {
			continue
		}
		// A request that hangs is only waiting at first, so one that is waiting does not show a recovery.
		if waiting := s.pool(points[i:]).requests.Waiting; s.sign != lost || end.sum+float64(waiting) <= end.n*rest.mean()/3 {
			return "which has ended"
		}
	}
	return ""
}

// confined names the worst machine, if the gateways apart from the worst tenth show no trouble. A build is the
// same on every machine, so their requests clear it, once they are enough.
func (s series) confined() (worstMachine string, cleared bool) {
	byMachine := map[string]sample{}
	for _, l := range s.ledgers {
		for machine, ended := range l.byMachine {
			byMachine[machine] = byMachine[machine].plus(s.measure(Requests{Ended: *ended, Overdue: l.overdue[machine]}))
		}
	}
	machines := slices.SortedFunc(maps.Keys(byMachine), func(a, b string) int {
		return cmp.Or(cmp.Compare(byMachine[b].mean(), byMachine[a].mean()), cmp.Compare(a, b))
	})
	var worst, others pooled
	for i, machine := range machines {
		// Among many machines with few requests each, some have all the failures by chance.
		if m := byMachine[machine]; i <= len(machines)/10 && m.n >= leastEvents && (s.sign == slow || m.sum >= leastEvents) {
			worst.sample = worst.plus(m)
		} else {
			others.sample = others.plus(m)
		}
	}
	if len(machines) < 2 || worst.n == 0 || others.mean() > min(s.pool(s.points).limit, worst.mean()/3) {
		return "", false
	}
	if s.sign == lost && others.mean() >= largeShare {
		return machines[0], false
	}
	return machines[0], others.n >= leastAnswers/2 && s.better(others, worst, worst.mean()/2)
}

// confined lets all routes together clear a rare one, whose requests on the other machines went well but are too few.
func (c *comparison) confined(s series) (worstMachine string, cleared bool) {
	worstMachine, cleared = s.confined()
	if worstMachine == "" || cleared || s.pool(s.points).n >= 2*leastAnswers {
		return worstMachine, cleared
	}
	ofAll, cleared := c.series(s.sign, slices.Collect(maps.Keys(c.ledgers))...).confined()
	return worstMachine, cleared && ofAll == worstMachine
}

// explained names a known cause outside the version, if the trouble is no more than that cause alone would make.
func (c *comparison) explained(s series, points timeline[point]) string {
	p := s.pool(points)
	var starved float64
	for _, each := range points {
		if c.conditionsAt(each.slot).starved {
			starved += s.measure(each.value.requests).n / p.n
		}
	}
	// Where requests have to wait for their turn, up to twice as many again are given up soon after they get it.
	fates := &p.requests.Ended.Count
	abandoned := fates[control.Abandoned] - min(fates[control.Abandoned], 2*fates[control.Shed])
	ran := count(p.requests, fates[control.Failed]+abandoned+p.requests.Overdue)
	switch {
	case s.above(p.sample, p.allowed) < unlikely:
	case s.sign == lost && p.mean() <= min(p.limit+c.withoutStore(s, points), 0.5) && !c.worseWithStore(s, points):
		return "which is the share of the machines that cannot reach the store"
	case starved > 0.5 && (s.sign == slow || s.sign == lost && ran.mean() <= p.limit+0.1):
		return "since its machines are short of CPU, of which it uses no more"
	}
	return ""
}

// chanceOver bounds the chance that some points exceed what their conditions allow as they do, if the version is within its limit.
func (s series) chanceOver(points timeline[point]) float64 {
	if s.sign == slow {
		p := s.pool(points)
		return s.above(p.sample, p.allowed)
	}
	var t shareTest
	for _, each := range points {
		seen := s.measure(each.value.requests)
		t.add(seen, ratio(each.value.allowed, seen.n), s.spells.mostEvidence(seen))
	}
	return t.chance()
}

// proves reports whether the points are worse than their conditions allow, for long enough, and to the end.
func (s series) proves(points timeline[point], decided bool) bool {
	p, end, t := s.pool(points), s.pool(points[len(points)*2/3:]), s.trend(points)
	if s.chanceOver(points) >= implausible || end.mean() <= max(end.allowed, p.mean()/2) {
		return false
	}
	if s.sign != slow {
		gross := outright(p.requests).mean() >= nearlyAll
		return p.sum >= leastEvents && (p.span >= persistence && !t.shrinks() || gross && p.span >= grossPersistence)
	}
	// A cache that fills answers some requests as fast as before. If there are such, the mean must be known
	// to rise, or to fall by under 1% a second.
	steady := t.fall < max(0.01, 2*t.uncertainty)
	if p.requests.Ended.Fastest < p.limit {
		steady = t.fall < -3*t.uncertainty || t.fall < t.uncertainty && max(t.fall, 0)+2*t.uncertainty < 0.01*t.apart.Seconds()
	}
	return p.n >= leastTimes && p.span >= slowPersistence && (steady || decided)
}
