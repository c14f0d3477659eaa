package judge_test

import (
	"flag"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/judge"
)

var seeds = flag.Uint64("seeds", 3, "the rollouts of each kind, on each size of fleet")

var never = math.Inf(1)

// sizes lists fleets and their requests a second.
var sizes = []struct {
	machines int
	rate     float64
}{{3, 150}, {20, 8000}, {600, 250_000}}

// verdicts runs a kind of rollout on each size of fleet, logs how they ended, and checks each.
func verdicts(t *testing.T, arrange func(*world), check func(w *world, v judge.Verdict, at float64) bool) {
	t.Parallel()
	for _, size := range sizes {
		var times []float64
		results := map[judge.Result]int{}
		for seed := range *seeds {
			w := newWorld(seed, size.machines, size.rate)
			arrange(w)
			v, at := w.run()
			if times, results[v.Result] = append(times, at), results[v.Result]+1; !check(w, v, at) {
				t.Errorf("seed %d on %d machines: %s after %.1f s: %s", seed, size.machines, v.Result, at, v.Text)
			}
		}
		slices.Sort(times)
		t.Logf("%3d machines: %3d good, %3d doubtful, %3d bad; median %4.1f s, longest %4.1f s", size.machines,
			results[judge.Good], results[judge.Doubtful], results[judge.Bad], times[len(times)/2], times[len(times)-1])
	}
}

func stands(_ *world, v judge.Verdict, _ float64) bool { return v.Result != judge.Bad }

// failing makes a share of the requests fail for a time, on the given routes or on all.
func (w *world) failing(from, to, share float64, routes ...int) {
	w.during(from, to, func(route int, e *effect) {
		if routes == nil || slices.Contains(routes, route) {
			e.errors += share
		}
	})
}

// atPeak is a rollout on busy machines: queues while green starts, and longer ones while it is cold.
func (w *world) atPeak() {
	before, after := w.between(0, 0.3), w.between(0.05, 2)
	w.during(-25, 0, func(_ int, e *effect) { e.queued += before * w.random.ExpFloat64() })
	w.during(0, w.between(1, 30), func(_ int, e *effect) { e.queued, e.cpu = e.queued+after*w.random.ExpFloat64(), 1.4 })
}

// overload offers more than the fleet can serve, so that some is refused and some times out.
func (w *world) overload() {
	from, load, timeouts := w.between(-5, 5), w.between(1.2, 4), w.between(0, 0.5)
	w.during(from, from+w.between(3, 90), func(_ int, e *effect) {
		e.load, e.refused, e.queued, e.errors, e.errorAfter = load, 1-1/load, e.queued+0.8, e.errors+timeouts, 1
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
	w.during(from, to, func(_ int, e *effect) { e.errors, e.queued = 1, e.queued+wait })
	w.seen(from+2, to, func(f *judge.Fleet) { f.Outage = true })
}

// dependency fails for both versions from some time on: in part or wholly, for one route or all.
func (w *world) dependency(from float64) {
	share := []float64{0.2, 0.5, 1, 1}[w.random.IntN(4)]
	w.failing(from, never, share, [][]int{nil, {busy}, {other, slow}}[w.random.IntN(3)]...)
}

func TestGoodBuildsStand(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"at peak":                   (*world).atPeak,
		"overload":                  func(w *world) { w.atPeak(); w.overload() },
		"machine faults":            func(w *world) { w.machineFault(); w.machineFault() },
		"store fault":               (*world).storeFault,
		"usual errors":              func(w *world) { w.failing(-never, never, w.between(0, 0.1)) },
		"errors while cold":         func(w *world) { w.failing(0, w.between(0, 1), 1); w.failing(0, w.between(1, 3), 0.2) },
		"dependency before":         func(w *world) { w.dependency(w.between(-30, -1)) },
		"dependency after":          func(w *world) { w.dependency(w.between(2, 9)) },
		"dependency slows after":    func(w *world) { w.during(w.between(1, 5), never, func(_ int, e *effect) { e.delay = 1 }) },
		"dependency slows before":   func(w *world) { w.during(w.between(-9, -1), never, func(_ int, e *effect) { e.delay = 1 }) },
		"a rare route's dependency": func(w *world) { w.failing(w.between(-30, -10), never, 1, rare) },
		"dependency and election":   func(w *world) { w.dependency(w.between(-30, -12)); w.election = w.between(-6, 4) },
		"the old one was worse":     func(w *world) { w.failing(-never, 0, 1, busy); w.failing(0, never, 1, rare) },
		"one crash":                 func(w *world) { w.seen(1, never, func(f *judge.Fleet) { f.Machines[0].Exits = 1 }) },
		"all at once": func(w *world) {
			w.atPeak()
			w.overload()
			w.machineFault()
			w.dependency(w.between(-30, -12))
			w.election = w.between(-6, 8)
		},
	} {
		t.Run(name, func(t *testing.T) { verdicts(t, arrange, stands) })
	}
}

// A dependency that fails at the very instant of the cut looks like a bad build to any observer.
// This shows how narrow that time is for a fleet with much traffic.
func TestADependencyThatFailsNearTheCut(t *testing.T) {
	for name, from := range map[string]float64{"0.1 s before": -0.1, "0.3 s after": 0.3, "1 s after": 1} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, func(w *world) { w.failing(from, never, 1, busy, other) }, func(w *world, v judge.Verdict, _ float64) bool {
				return v.Result != judge.Bad || w.machines == 3 && from < 1
			})
		})
	}
}

func TestBadBuildsAreCaught(t *testing.T) {
	for name, kind := range map[string]struct {
		arrange  func(*world)
		within   float64
		evidence string
	}{
		"everything fails":                    {func(w *world) { w.failing(0, never, 1) }, 4, "/other"},
		"5% fail":                             {func(w *world) { w.failing(0, never, 0.05) }, 60, "5xx"},
		"a rare route fails":                  {func(w *world) { w.failing(0, never, 1, rare) }, 30, "/rare"},
		"everything fails, at peak":           {func(w *world) { w.atPeak(); w.failing(0, never, 1) }, 12, "5xx"},
		"everything fails, with a new leader": {func(w *world) { w.election = w.between(-3, 1); w.failing(0, never, 1) }, 8, "5xx"},
		"everything fails, with a new leader and usual errors": {func(w *world) {
			w.election = w.between(-3, 1)
			w.failing(-never, 0, 0.02)
			w.failing(0, never, 1)
		}, 8, "5xx"},
		"everything fails, after no traffic": {func(w *world) {
			w.during(-never, 0, func(_ int, e *effect) { e.load = 0 })
			w.failing(0, never, 1)
		}, 4, "against 0 of 0"},
		"half fail, with a machine long dead": {func(w *world) {
			w.seen(-never, never, func(f *judge.Fleet) { f.Machines[0].Up = false })
			w.failing(0, never, 0.5)
		}, 8, "5xx"},
		"everything hangs": {func(w *world) {
			w.during(0, never, func(_ int, e *effect) { e.errors, e.queued = 1, 30 })
		}, 45, "5xx"},
		"300 ms slower": {func(w *world) { w.during(0, never, func(_ int, e *effect) { e.delay = 0.3 }) }, 12, "median"},
		"five times the CPU": {func(w *world) {
			w.during(0, never, func(_ int, e *effect) { e.cpu, e.refused, e.queued = 5, 0.5, 1 })
		}, 60, "median"},
		"crashes": {func(w *world) {
			for i := range 3 {
				w.seen(w.between(0.5, 3), never, func(f *judge.Fleet) { f.Machines[i].Exits, f.Machines[i].Problem = 1, "panic: nil map" })
			}
		}, 4, "nil map"},
	} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, kind.arrange, func(_ *world, v judge.Verdict, at float64) bool {
				return v.Result == judge.Bad && at <= kind.within && strings.Contains(v.Text, kind.evidence)
			})
		})
	}
}

func TestAWatchIsNoLongerThanItNeedsToBe(t *testing.T) {
	idle := func(w *world) { w.during(-5, never, func(_ int, e *effect) { e.load = 0 }) }
	for name, kind := range map[string]struct {
		arrange func(*world)
		length  float64
	}{
		"healthy":           {func(*world) {}, 10},
		"idle":              {idle, 2},
		"idle, but watched": {func(w *world) { idle(w); w.watch = 30 * time.Second }, 30},
	} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, kind.arrange, func(_ *world, v judge.Verdict, at float64) bool {
				return v.Result == judge.Good && math.Abs(at-kind.length) < 0.3
			})
		})
	}
}

// A new leader has seen only the old version's last few requests. A usual error or two among
// them must not pass for a dependency that had begun to fail.
func TestANewLeaderKnowsWhichErrorsAreUsual(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(seed, 3, 200)
		w.routes, w.election = []route{{200, 0.3}}, w.between(-3, -1)
		w.failing(-never, 0, 0.01)
		w.failing(0, never, 1)
		if v, at := w.run(); v.Result != judge.Bad {
			t.Errorf("seed %d: %s after %.1f s: %s", seed, v.Result, at, v.Text)
		}
	}
}
