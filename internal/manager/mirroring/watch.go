// Package mirroring decides how a version that is starting is tried on copies of requests, and whether it has
// passed. It is pure. Package mirror runs the copies, and says what a round and noise are.
//
// Gateways take samples from the start of the rollout, so that most are at hand once the version can run them.
package mirroring

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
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
	// With a copy that is overdue they get as long as one that began in their own time needs to reach its timeout, and
	// at least hangTime. No sample starts after that.
	hangTime = 45 * time.Second
	// A machine that is unheard for silentTime has had a fault.
	silentTime = 3 * time.Second
	// The last samples need lastTime to end.
	lastTime = 3 * time.Second
	// They go on for listingTime after the version has failed, so that its report names the other fields that differ too.
	listingTime = 3 * time.Second
	// The gateways' own counts of requests are trusted after settleTime.
	settleTime = 2 * time.Second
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
	// Runnable says that every module of the new version has enough replicas. Ready says that only the watch holds back the cut.
	Runnable, Ready bool
	// Overloaded says that requests leave the fleet no room.
	Overloaded bool
	// Busy is the share of the machines' cores that is in use. Busiest is that of the busiest machine, which has so many Cores.
	Busy, Busiest, Cores float64
	// Unheard has how long each machine has been silent.
	Unheard []time.Duration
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
	// hung is when the copies' hangs came to be enough. They stand once every machine has been heard since, unless one has faulted.
	hung                clock.Time
	hangStands, faulted bool
	// starved is set once an overload has held copies back.
	starved bool
	// These are as in control.Mirror.
	barred []string
	stored []control.StoredForm
	// allowed is how long the copies may take while none differs.
	allowed time.Duration
}

// A route is one of the old version's.
type route struct {
	pattern string
	// skipped says why it is not sampled, and expected lists the fields that are not compared.
	skipped  string
	expected []string
	// timeout is how long the new version's copies may run.
	timeout time.Duration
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
	w.barred, w.stored = barred(old, next), storedForms(old, next)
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
			each.timeout = next.Routes[i].CopyTimeout()
			each.skipped = cmp.Or(uncontained(next, next.Routes[i]), each.skipped)
		}
		w.routes = append(w.routes, each)
	}
	return w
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
	w.crash = cmp.Or(w.crash, facts.Crash)
	unheard := w.noteSilence(now, facts.Unheard)
	w.addUp()
	if slices.ContainsFunc(w.routes, func(r route) bool { return decisive(r.unanswered()) }) {
		w.hung = cmp.Or(w.hung, now)
		w.hangStands = w.hangStands || unheard <= now.Sub(w.hung)
	}
	switch {
	case facts.Overloaded: // Their time runs out even so, or an overload that they had caused would never end.
		w.starved = w.running != 0
	case facts.Runnable && w.running == 0:
		w.running = now
		for i := range w.routes {
			w.routes[i].atHand = w.routes[i].Waiting
		}
	case !facts.Runnable && w.running != 0:
		w.running = w.running.Add(now.Sub(w.stepped)) // Its time does not run out meanwhile.
	}
	w.stepped = now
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
	if w.order(now, rates, pace, facts); !waits {
		return Verdict{Orders: w.orders}
	}
	return Verdict{Orders: w.orders, Waiting: "trying it on copies of requests"}
}

// noteSilence returns the longest of any machine that was there when the watch began.
func (w *Watch) noteSilence(now clock.Time, unheard []time.Duration) (longest time.Duration) {
	for _, each := range unheard {
		if each < now.Sub(w.began)+silentTime {
			longest = max(longest, each)
		}
	}
	w.faulted = w.faulted || longest >= silentTime && !w.hangStands
	return longest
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
	mayHang := r.Overdue > 0 || decisive(r.unanswered()) && !w.Failed()
	switch {
	case mayHang:
		left = max(hangTime, w.allowed+r.timeout+time.Second)
	case r.doubtful() || r.Repeating > 0:
		left = longestTime
	}
	if w.running != 0 {
		left -= now.Sub(w.running)
	}
	expected := float64(r.Compared+r.Waiting) + perSecond*left.Seconds()
	switch {
	case left <= 0 || r.skipped != "":
		return false
	case r.Repeating > 0 || mayHang:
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
