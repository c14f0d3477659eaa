package judge_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
)

// onNoisyHosts runs a kind of rollout at 8,000 and 250,000 requests a second, and returns how many of them ended as ok says.
func onNoisyHosts(t *testing.T, arrange func(*world), ok check) (passed, all int) {
	t.Parallel()
	verdictsNow(t, sizes[2:], func(w *world) { w.noisy(); arrange(w) }, func(w *world, v judge.Verdict, at float64) bool {
		if all++; ok(w, v, at) {
			passed++
		} else {
			t.Logf("%s after %.1f s: %s", v.Result, at, v.Text)
		}
		return true
	})
	return passed, all
}

// growing has each machine's processes keep some MiB by a time, once that is enough for them to report.
func growing(older float64, kept func(at float64) float64) func(*world) {
	return func(w *world) {
		w.faults = append(w.faults, func(at float64, f *judge.Fleet) {
			f.Grown, f.OlderGrown = map[control.Incarnation]int64{}, int64(older)<<20*int64(len(f.Machines))
			for i := range f.Machines {
				if mib := int64(kept(max(at-3, 0))) / 8 * 8; mib >= 32 {
					f.Grown[control.Incarnation(i)] = mib << 20
				}
			}
		})
	}
}

func TestNineInTenSubtlyBadBuildsAreUndoneWithinAMinute(t *testing.T) {
	for name, kind := range map[string]struct {
		arrange  func(*world)
		evidence string
	}{
		"0.2% of a route fail":          {func(w *world) { w.failing(0, never, 0.002, busy) }, "5xx"},
		"1% of a route fail":            {func(w *world) { w.failing(0, never, 0.01, other) }, "5xx"},
		"twice the latency":             {build(func(e *effect) { e.slowdown = 2 }), "latency"},
		"twice the latency on a route":  {build(func(e *effect) { e.slowdown = 2 }, other), "latency"},
		"30% more CPU in its processes": {build(func(e *effect) { e.work = 1 + 0.3*(moduleCPU+runtimeCPU)/moduleCPU }), "CPU"},
		"a leak of 10 MiB a second":     {growing(40, func(at float64) float64 { return 10 * at }), "--expect-change 'memory'"},
	} {
		t.Run(name, func(t *testing.T) {
			// A few seeds cannot show a share, so they may have one miss.
			if passed, all := onNoisyHosts(t, kind.arrange, undone(59, kind.evidence)); all-passed > max(all/10, 1) {
				t.Errorf("%d of %d were undone", passed, all)
			}
		})
	}
}

func TestASpellOfCongestionDoesNotHideAFewFailures(t *testing.T) {
	verdicts(t, []size{{3, 2000}}, func(w *world) {
		w.failing(0, never, 0.003)
		w.during(0, 6, func(e *effect) { e.queued = 0.04 })
	}, undone(59, "5xx"))
}

func TestALeakThatHasBegunToHurtIsUndoneSooner(t *testing.T) {
	verdicts(t, sizes[1:], func(w *world) {
		growing(0, func(at float64) float64 { return 10 * at })(w)
		w.failing(15, never, 0.3)
	}, undone(30, "MiB more"))
}

// missing has a share of the busy route's requests miss a cache, at a cost in time and CPU.
func missing(share func(at float64) float64) func(*world) {
	return build(func(e *effect) { e.misses, e.missDelay, e.missWork = share(e.at), 0.06, 3 }, busy)
}

// apartFromTheCut returns a time within 40 s of it. A change in the nearest seconds may look like the build's.
func (w *world) apartFromTheCut() float64 { return math.Copysign(w.between(3, 40), w.between(-1, 1)) }

func TestAtMostOneGoodBuildInAHundredIsRejected(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"only the noise": func(*world) {},
		"usual errors": func(w *world) {
			usual := w.drift(0.1)
			w.during(-never, never, func(e *effect) { e.errors += 0.01 * usual(e.at) })
		},
		"a cache that fills":              missing(func(at float64) float64 { return math.Exp(-at / 20) }),
		"a cache of Zipf keys":            missing(func(at float64) float64 { return math.Pow(1+at, -0.15) }),
		"a cache's memory":                growing(500, func(at float64) float64 { return min(10*at, 500) }),
		"a new cache's memory":            growing(0, func(at float64) float64 { return 30 * math.Pow(at, 0.7) }),
		"memory that comes and goes":      growing(0, func(at float64) float64 { return 60 + 30*math.Sin(at) }),
		"hosts half as fast from the cut": build(func(e *effect) { e.host, e.node = 2*e.host, 2*e.node }),
		"a neighbour takes the cores": build(func(e *effect) {
			e.host, e.queued, e.delay, e.saturated = 1.15*e.host, e.queued+0.003, e.delay+0.004, true
		}),
		"a slow store from the cut": build(func(e *effect) { e.outside += 0.03 }),
		"a dependency slows": func(w *world) {
			w.during(w.apartFromTheCut(), never, func(e *effect) { e.delay += 0.02 }, busy)
		},
		"sixty more routes, each with usual errors": func(w *world) {
			for i := range 60 {
				r := route{fmt.Sprint("/r", i), w.routes[busy].rate / 12 / float64(1+i), 0.002 * math.Exp(w.between(0, 4))}
				w.routes, w.watch.Routes = append(w.routes, r), append(w.watch.Routes, r.pattern)
			}
			w.failing(-never, never, 0.002)
		},
		"a dependency fails 0.5%": func(w *world) { w.failing(w.apartFromTheCut(), never, 0.005, busy) },
	} {
		t.Run(name, func(t *testing.T) {
			if passed, all := onNoisyHosts(t, arrange, is(judge.Good)); all-passed > all/100 {
				t.Errorf("%d of %d were called good", passed, all)
			}
		})
	}
}

// The rollouts are enough to hold some in which the trouble covers the first seconds after the cut.
func TestADependencyThatTroublesBothVersionsRollsNothingBack(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"in spells": func(w *world) {
			for at := -history + 3*w.random.ExpFloat64(); at < 70; at += 3 * w.random.ExpFloat64() {
				w.failing(at, at+0.2*w.random.ExpFloat64(), 0.3)
			}
		},
		"from a few seconds before the cut": func(w *world) { w.failing(w.between(-5, -3), never, 0.005, busy) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(40) {
				w := newWorld(seed, 20, 8000)
				w.noisy()
				arrange(w)
				if v, at := w.run(); v.Result == judge.Bad {
					t.Errorf("seed %d, after %.1f s: %s", seed, at, v.Text)
				}
			}
		})
	}
}

func TestAFewMachinesWithoutTheStoreDoNotHideTheOldVersionsFailures(t *testing.T) {
	verdicts(t, sizes[3:], func(w *world) {
		w.failing(-8, never, 0.9, other)
		w.during(-9, never, func(e *effect) { e.noStore = e.gateway == 0 })
	}, is(judge.Doubtful))
}

func TestFullCoresDoNotHideARouteThatIsTwiceAsSlow(t *testing.T) {
	for name, from := range map[string]float64{"from the cut": 0, "all along": -never} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, sizes[2:], func(w *world) {
				w.during(from, never, func(e *effect) { e.saturated = true })
				build(func(e *effect) { e.slowdown = 2 }, other)(w)
			}, undone(59, "latency in modules"))
		})
	}
}

func TestAnOperatorSetsTheMargins(t *testing.T) {
	for name, kind := range map[string]struct {
		cause         func(*effect)
		loose, strict judge.Margins
	}{
		"failures": {func(e *effect) { e.errors = 0.005 }, judge.Margins{Failures: 0.01}, judge.Margins{Failures: 0.002}},
		"latency":  {func(e *effect) { e.slowdown = 1.25 }, judge.Margins{Slowdown: 1}, judge.Margins{Slowdown: 0.1}},
		"CPU":      {func(e *effect) { e.work = 1.5 }, judge.Margins{CPU: 1}, judge.Margins{CPU: 0.1}},
	} {
		for margins, result := range map[judge.Margins]judge.Result{kind.loose: judge.Good, kind.strict: judge.Bad} {
			t.Run(name+" "+string(result), func(t *testing.T) {
				verdicts(t, sizes[2:], func(w *world) { w.watch.Margins = margins; build(kind.cause)(w) }, is(result))
			})
		}
	}
}

func TestANewLeaderKnowsTheOldVersionsCosts(t *testing.T) {
	verdicts(t, sizes[2:], func(w *world) { w.election = 2; build(func(e *effect) { e.work = 2 })(w) }, undone(59, "CPU"))
}
