package judge_test

import (
	"flag"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/judge"
)

var seeds = flag.Uint64("seeds", 0, "the rollouts of each kind, on each size of fleet; 0 runs one, on the smallest")

var firstSeed = flag.Uint64("first-seed", 0, "the seed of the first of them")

// size is a fleet and its requests a second.
type size struct {
	machines int
	rate     float64
}

var sizes = []size{{3, 20}, {3, 150}, {20, 8000}, {600, 250_000}}

type check func(w *world, v judge.Verdict, at float64) bool

// verdicts runs a kind of rollout on some sizes of fleet, logs how they ended, and checks each.
func verdicts(t *testing.T, sizes []size, arrange func(*world), ok check) {
	t.Parallel()
	verdictsNow(t, sizes, arrange, ok)
}

func verdictsNow(t *testing.T, sizes []size, arrange func(*world), ok check) {
	if *seeds == 0 {
		sizes = sizes[:1]
	}
	for _, size := range sizes {
		var times []float64
		results := map[judge.Result]int{}
		for seed := *firstSeed; seed < *firstSeed+max(*seeds, 1); seed++ {
			w := newWorld(seed, size.machines, size.rate)
			arrange(w)
			v, at := w.run()
			times = append(times, at)
			results[v.Result]++
			if !ok(w, v, at) {
				t.Errorf("seed %d at %v a second: %s after %.1f s: %s", seed, size.rate, v.Result, at, v.Text)
			}
		}
		slices.Sort(times)
		t.Logf("%6v a second: %3d good, %3d untested, %3d doubtful, %3d bad; median %4.1f s, longest %4.1f s", size.rate,
			results[judge.Good], results[judge.Untested], results[judge.Doubtful], results[judge.Bad], times[len(times)/2], times[len(times)-1])
	}
}

func is(results ...judge.Result) check {
	return func(_ *world, v judge.Verdict, _ float64) bool { return slices.Contains(results, v.Result) }
}

func undone(within float64, evidence string) check {
	return func(_ *world, v judge.Verdict, at float64) bool {
		return v.Result == judge.Bad && at <= within && strings.Contains(v.Text, evidence)
	}
}

// failing makes a share of the requests fail for a time, on the given routes or on all.
func (w *world) failing(from, to, share float64, routes ...int) {
	w.during(from, to, func(e *effect) { e.errors += share }, routes...)
}

// build gives the new version's requests an effect, on the given routes or on all.
func build(cause func(*effect), routes ...int) func(*world) {
	return func(w *world) { w.during(0, never, cause, routes...) }
}

// atPeak is a rollout on busy machines: queues while green starts, and longer ones while it is cold.
func (w *world) atPeak() {
	before, after := w.between(0, 0.3), w.between(0.05, 2)
	w.during(-25, 0, func(e *effect) { e.queued += before * w.random.ExpFloat64() })
	w.during(0, w.between(1, 30), func(e *effect) { e.queued, e.cpu, e.saturated = e.queued+after*w.random.ExpFloat64(), 1.4, true })
}

// overload offers more than the fleet can serve, so that some is refused and some times out.
func (w *world) overload() {
	from, load, timeouts := w.between(-5, 5), w.between(1.2, 4), w.between(0, 0.5)
	w.during(from, from+w.between(3, 90), func(e *effect) {
		e.load, e.shed, e.queued, e.errors, e.errorAfter, e.saturated = load, 1-1/load, e.queued+0.8, e.errors+timeouts, 1, true
	})
}

// machineFault loses a machine, or kills a process. The leader learns of it late.
func (w *world) machineFault() {
	from, machine := w.between(-4, 6), w.random.IntN(w.machines)
	seen, back := from+w.between(0, 1.5), from+w.between(3, 40)
	w.failing(from, seen+w.between(0, 2), min(0.85, w.between(1, 8)/float64(w.machines)))
	switch w.random.IntN(3) {
	case 0:
		w.seen(seen, never, func(f *judge.Fleet) { f.Machines[machine].Kills++ })
	case 1:
		// It had the last replica of a module.
		w.failing(from, back, 1, busy)
		w.seen(seen, back, func(f *judge.Fleet) { f.Missing = true })
		fallthrough
	default:
		w.seen(seen, back, func(f *judge.Fleet) { f.Machines[machine].Up = false })
	}
}

func (w *world) storeFault() {
	from := w.between(-3, 5)
	to, wait := from+w.between(1, 30), w.between(0.05, 3)
	w.during(from, to, func(e *effect) { e.errors, e.queued = 1, e.queued+wait })
	w.seen(from+2, to, func(f *judge.Fleet) { f.Outage = true })
}

// dependency fails for both versions from some time on: in part or wholly, for one route or all.
func (w *world) dependency(from float64) {
	share := []float64{0.2, 0.5, 1, 1}[w.random.IntN(4)]
	w.failing(from, never, share, [][]int{nil, {busy}, {other, slow}}[w.random.IntN(3)]...)
}

// coldCache has each machine fill its own cache of the busy route's keys, at 150 ms a miss.
func (w *world) coldCache(keys float64) {
	perSecond := w.routes[busy].rate / float64(w.machines) / keys
	w.during(0, never, func(e *effect) { e.misses, e.missDelay = math.Exp(-e.at*perSecond), 0.15 }, busy)
	w.routes[busy].latency = 0.001
}
