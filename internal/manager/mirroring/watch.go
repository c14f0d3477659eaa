// Package mirroring decides how a version that is starting is tried on copies of requests, and whether it has
// passed. It is pure. Package mirror runs the copies, and says what a round and noise are.
//
// Gateways take samples from the start of the rollout, so that most are at hand once the version can run them.
package mirroring

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/store/queue"
)

// How many samples a route is given (journal/trying-releases.md).
const (
	// enough samples miss a fault that is in 2% of the requests once in 400 deploys.
	enough = 300
	// few are waited for if enough would not come in time.
	few = 20
	// most is the goal while a difference has been seen that does not yet decide.
	most = 3000
	// A route is given up once so many of its samples have been stopped, beyond four for each that was compared.
	mostStopped = 30
)

// How long the copies may take.
const (
	// Without such a difference they get the time that their pace calls for, between these bounds.
	usualTime, slowestTime = 14 * time.Second, 24 * time.Second
	// With one they get longestTime.
	longestTime = 29 * time.Second
	// The last samples need lastTime to end.
	lastTime = 3 * time.Second
	// They go on for listingTime after the version has failed, so that its report names the other fields that differ too.
	listingTime = 3 * time.Second
	// The gateways' own counts of requests are trusted after settleTime.
	settleTime = 2 * time.Second
)

// The fleet starts at most one sample for every requestsPerSample requests, within these bounds for each second. A sample is
// three copies, and takes the CPU of up to about sampleCost requests. Samples should use only spareShare of the idle CPU.
const (
	requestsPerSample      = 25
	slowestSampling        = 400 // So few are not felt, however busy the fleet is.
	leastPace, fastestPace = 50, 600
	sampleCost, spareShare = 10, 0.08
)

// Config describes a watch.
type Config struct {
	Old, New *control.Release
	// Expected is what the deploy has named with --expect-change.
	Expected []string
	// Slowdown is as in judge.Margins.
	Slowdown float64
	// Skip, if set, says why nothing is to be tried.
	Skip string
}

// Facts is what the leader has observed.
type Facts struct {
	// PerSecond is the recent rate of each of the old version's routes. It is nil if that is not known yet.
	PerSecond []float64
	// Runnable says that every module of the new version has enough replicas, and the fleet room. Ready says that only the watch holds back the cut.
	Runnable, Ready bool
	// Busy is the share of the machines' cores that is in use.
	Busy float64
	// Crash describes the exit of one of its processes, if any has had one.
	Crash string
}

// Verdict is the state of a watch. The version may be cut to unless Waiting or Failed is set.
type Verdict struct {
	// Orders is nil if no copies are wanted. It is the same pointer until it changes.
	Orders          *control.Mirror
	Waiting, Failed string
}

// A Watch follows one version. It is not safe for concurrent use.
type Watch struct {
	config Config
	routes []route
	// tallies has the latest of each gateway.
	tallies map[control.Incarnation]control.MirrorTally
	// began is when samples were first ordered, running when their copies were, and failed when those first decided against the version.
	began, running, failed clock.Time
	stepped                clock.Time
	crash                  string
	orders                 *control.Mirror
	over                   bool
	// allowed is how long the copies may take while none differs.
	allowed time.Duration
}

// A route is one of the old version's.
type route struct {
	pattern string
	// skipped says why it is not sampled, and expected lists the fields that are not compared.
	skipped  string
	expected []string
	// atHand is how many samples were waiting when the copies began.
	atHand int
	// finished is set while it needs no more samples than those that have begun.
	finished bool
	evidence
}

// New returns a watch that begins now.
func New(now clock.Time, config Config) *Watch {
	w := &Watch{config: config, began: now, allowed: usualTime, tallies: map[control.Incarnation]control.MirrorTally{}}
	w.config.Skip = cmp.Or(config.Skip, unfit(config.Old, config.New))
	if w.over = w.config.Skip != ""; w.over {
		return w
	}
	old, next := &config.Old.Program, &config.New.Program
	for _, r := range old.Routes {
		each := route{pattern: r.Pattern, expected: newEffects(old, next)}
		for _, name := range config.Expected {
			switch pattern, field := SplitExpected(name); {
			case pattern != "" && !judge.SameRoute(pattern, r.Pattern):
			case field != "":
				each.expected = append(each.expected, field)
			default:
				each.skipped = "a change is expected"
			}
		}
		each.skipped = cmp.Or(uncontained(old, r), each.skipped)
		if i := slices.IndexFunc(next.Routes, func(n control.Route) bool { return judge.SameRoute(n.Pattern, r.Pattern) }); i >= 0 {
			if uncontained(old, r) != "" && uncontained(next, next.Routes[i]) == "" {
				each.skipped += " in the version that serves"
			}
			each.skipped = cmp.Or(uncontained(next, next.Routes[i]), each.skipped)
		}
		w.routes = append(w.routes, each)
	}
	return w
}

// unfit says why no route can be tried, if none can.
func unfit(old, next *control.Release) string {
	switch {
	case next.Program.Release < release.Current:
		return fmt.Sprintf("it is built with %s", next.Program.Release)
	case len(next.Program.Contained) == 0:
		return "no module is Contained"
	case old.Program.Release < release.Current:
		return fmt.Sprintf("version %d is built with %s", old.Version, old.Program.Release)
	}
	return ""
}

func uncontained(program *control.Program, r control.Route) string {
	if slices.Contains(program.Contained, r.Module) {
		return ""
	}
	return "module " + program.ModuleName(r.Module) + " is not Contained"
}

// newEffects returns the fields of the tables and tasks that only the new version declares.
func newEffects(old, next *control.Program) (fields []string) {
	for _, t := range next.Tables {
		if slices.ContainsFunc(old.Tables, func(o schema.Table) bool { return o.Name == t.Name }) {
			continue
		}
		if kind, isTask := queue.KindOf(t.Name); isTask {
			fields = append(fields, "send:"+kind, "delay:"+kind, "cancel:"+kind)
		} else {
			fields = append(fields, "write:"+t.Name)
		}
	}
	return fields
}

// Tell replaces what a gateway has said before.
func (w *Watch) Tell(gateway control.Incarnation, tally control.MirrorTally) {
	if !w.over && tally.Version == w.config.New.Version && len(tally.Routes) == len(w.routes) {
		w.tallies[gateway] = tally
	}
}

// Step gives the verdict at now.
func (w *Watch) Step(now clock.Time, facts Facts) Verdict {
	if w.over {
		return Verdict{Failed: w.failure()}
	}
	w.addUp()
	switch {
	case facts.Runnable && w.running == 0:
		w.running = now
		for i := range w.routes {
			w.routes[i].atHand = w.routes[i].Waiting
		}
	case !facts.Runnable && w.running != 0:
		w.running = w.running.Add(now.Sub(w.stepped)) // Its time does not run out meanwhile.
	}
	w.stepped, w.crash = now, cmp.Or(w.crash, facts.Crash)
	rates, waits := w.rates(now, facts), false
	pace := w.pace(now, rates, facts.Busy)
	for i := range w.routes {
		r := &w.routes[i]
		r.finished = r.skipped != "" || r.Compared+r.Running >= r.goal() || r.stopped() >= mostStopped+4*r.Compared
		waits = waits || w.awaits(now, r, rates[i], facts)
	}
	if w.Failed() {
		if w.failed = cmp.Or(w.failed, now); !waits || now.Sub(w.failed) >= listingTime {
			w.over = true
			return Verdict{Failed: w.failure()}
		}
	}
	if w.over = !waits && facts.Ready; w.over { // A later sample must not call off a cut that is being confirmed.
		return Verdict{}
	}
	if w.order(rates, pace); !waits {
		return Verdict{Orders: w.orders}
	}
	return Verdict{Orders: w.orders, Waiting: "trying it on copies of requests"}
}

// rates returns the requests that each route gets in a second.
func (w *Watch) rates(now clock.Time, facts Facts) []float64 {
	rates := make([]float64, len(w.routes))
	for i := range rates {
		rates[i] = w.routes[i].perSecond
		if now.Sub(w.began) < settleTime && i < len(facts.PerSecond) {
			rates[i] = max(rates[i], facts.PerSecond[i])
		}
	}
	return rates
}

// awaits reports whether the cut should wait for more of a route's samples.
func (w *Watch) awaits(now clock.Time, r *route, perSecond float64, facts Facts) bool {
	left := w.allowed
	if r.doubtful() || r.Repeating > 0 {
		left = longestTime
	}
	if w.running != 0 {
		left -= now.Sub(w.running)
	}
	expected := float64(r.Compared+r.Waiting) + perSecond*left.Seconds()
	switch {
	case left <= 0 || r.skipped != "":
		return false
	case r.Repeating > 0:
		return true
	case r.finished:
		return r.Compared < r.goal() && r.Compared+r.Running >= r.goal()
	case facts.PerSecond == nil && now.Sub(w.began) < settleTime:
		return true
	case r.doubtful():
		return expected >= float64(r.Compared+1)
	}
	return expected >= enough || r.Compared < few && expected >= few || r.Waiting > 0 && (w.running == 0 || r.ended() < r.atHand)
}

// pace returns how many samples the fleet should start in a second, and allows the time for that. Waits for a core grow as the idle
// CPU shrinks, so a busy fleet spreads its samples over all the time that they may have. It hurries once a copy has differed.
func (w *Watch) pace(now clock.Time, rates []float64, busy float64) float64 {
	var all, needed float64
	elapsed := now.Sub(cmp.Or(w.running, now))
	left := max(slowestTime-lastTime-elapsed, time.Second).Seconds()
	for i, r := range w.routes {
		if all += rates[i]; r.skipped == "" && !r.finished {
			needed += min(float64(enough-r.Compared-r.Running), float64(r.Waiting)+rates[i]*left)
		}
	}
	fastest := min(max(all/requestsPerSample, leastPace), fastestPace)
	if busy <= 0 || slices.ContainsFunc(w.routes, func(r route) bool { return r.doubtful() }) {
		return fastest
	}
	unfelt := all * spareShare * (1 - busy) / busy / sampleCost
	pace := max(unfelt, needed/left, all/slowestSampling, leastPace)
	if pace >= fastest {
		return fastest
	}
	w.allowed = min(max(w.allowed, elapsed+time.Duration(needed/pace*float64(time.Second))+lastTime), slowestTime)
	return pace
}

// order brings the orders up to date. Its figures are powers of two, so that they seldom change.
func (w *Watch) order(rates []float64, pace float64) {
	var wanted float64
	for _, r := range w.routes {
		if !r.finished {
			wanted++
		}
	}
	next := &control.Mirror{Serving: w.config.Old.Version}
	for i, r := range w.routes {
		var oneIn uint32
		if !r.finished {
			oneIn = 1 << int(math.Log2(max(rates[i]*wanted/pace, 1)))
			if was := w.oneIn(i); was != 0 && was <= 2*oneIn && oneIn <= 2*was {
				oneIn = was
			}
		}
		next.OneIn, next.Expected = append(next.OneIn, oneIn), append(next.Expected, r.expected)
	}
	if w.running != 0 {
		next.Gap = time.Duration(float64(max(w.busyGateways(), 1)) / pace * float64(time.Second))
		if w.orders != nil && w.orders.Gap > next.Gap*4/5 && w.orders.Gap < next.Gap*5/4 {
			next.Gap = w.orders.Gap
		}
	}
	switch {
	case !slices.ContainsFunc(w.routes, func(r route) bool { return r.skipped == "" }):
		w.orders = nil
	case !reflect.DeepEqual(next, w.orders):
		w.orders = next
	}
}

func (w *Watch) oneIn(route int) uint32 {
	if w.orders == nil {
		return 0
	}
	return w.orders.OneIn[route]
}

// busyGateways counts those that have had samples.
func (w *Watch) busyGateways() (n int) {
	for _, tally := range w.tallies {
		if slices.ContainsFunc(tally.Routes, func(r control.RouteTally) bool { return r.Requests > 0 }) {
			n++
		}
	}
	return n
}
