package judge_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/judge"
)

func TestGoodBuildsAreCalledGood(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"healthy":           func(*world) {},
		"usual errors":      func(w *world) { w.failing(-never, never, w.between(0, 0.1)) },
		"errors while cold": func(w *world) { w.failing(0, w.between(0, 1), 1); w.failing(0, w.between(1, 3), 0.2) },
		"a stall while cold": func(w *world) {
			until := w.between(1, 3)
			w.during(0, until, func(e *effect) { e.delay = until - e.at })
		},
		"a cold cache": func(w *world) { w.coldCache(min(15*w.routes[busy].rate, 15000)) },
		"the host takes some of the CPU": func(w *world) {
			w.clientTimeout = 5
			build(func(e *effect) { e.shed, e.queued, e.delay, e.saturated = 0.05, 0.1, 0.2, true })(w)
		},
		"one machine loses the store": build(func(e *effect) {
			if e.gateway == 0 {
				e.errors = 1
			}
		}),
		"long polls": func(w *world) {
			w.clientTimeout = 25
			w.during(-never, never, func(e *effect) { e.hangs = 0.7 }, rare)
		},
		"a cold cache that outlasts the watch": func(w *world) {
			build(func(e *effect) { e.delay = math.Exp(-e.at / 45) }, busy)(w)
		},
		"a route is meant to fail": func(w *world) { w.failing(0, never, 1, busy); w.watch.Exempt = []string{"/busy/{key}"} },
		"the leader is deaf":       func(w *world) { w.deaf = [2]float64{-0.5, 14} },
	} {
		t.Run(name, func(t *testing.T) { verdicts(t, sizes, arrange, is(judge.Good)) })
	}
}

func TestGoodBuildsStand(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"at peak":                              (*world).atPeak,
		"overload":                             func(w *world) { w.atPeak(); w.overload() },
		"machine faults":                       func(w *world) { w.machineFault(); w.machineFault() },
		"gateways shed, and no reply says why": build(func(e *effect) { e.shed = 0.3 }),
		"starved processes report late": func(w *world) {
			w.during(-never, never, func(e *effect) { e.queued = 0.3 })
			w.during(0, 12, func(e *effect) { e.signals = 0.1 })
		},
		"store fault": (*world).storeFault,
		"a module's only machine loses the store": func(w *world) {
			w.machines = 3
			w.failing(0, never, 1, busy)
			build(func(e *effect) { e.noStore = e.gateway == 0 })(w)
		},
		"dependency before":         func(w *world) { w.dependency(w.between(-30, -1)) },
		"dependency after":          func(w *world) { w.dependency(w.between(2, 9)) },
		"dependency slows after":    func(w *world) { w.during(w.between(1, 5), never, func(e *effect) { e.delay = 1 }) },
		"dependency slows before":   func(w *world) { w.during(w.between(-9, -1), never, func(e *effect) { e.delay = 1 }) },
		"dependency hangs before":   func(w *world) { w.during(w.between(-9, -1), never, func(e *effect) { e.hangs = 1 }) },
		"a rare route's dependency": func(w *world) { w.failing(w.between(-30, -10), never, 1, rare) },
		"dependency and election":   func(w *world) { w.dependency(w.between(-30, -12)); w.election = w.between(-6, 4) },
		"the old one was worse":     func(w *world) { w.failing(-never, 0, 1, busy); w.failing(0, never, 1, rare) },
		"one crash":                 func(w *world) { w.seen(1, never, func(f *judge.Fleet) { f.Machines[0].Exits = 1 }) },
		"a job that failed before": func(w *world) {
			w.seen(-never, 0, func(f *judge.Fleet) { f.Tasks = []judge.Task{{Name: "job:mail", Usual: true}} })
			w.seen(1, never, func(f *judge.Fleet) { f.Tasks = []judge.Task{{Name: "job:mail", Failures: 5}} })
		},
		"all at once": func(w *world) {
			w.atPeak()
			w.overload()
			w.machineFault()
			w.dependency(w.between(-30, -12))
			w.election = w.between(-6, 8)
		},
	} {
		t.Run(name, func(t *testing.T) { verdicts(t, sizes[1:], arrange, is(judge.Good, judge.Doubtful)) })
	}
}

// A dependency that fails at the very instant of the cut looks like a bad build to any observer.
// This shows how narrow that time is for a fleet with much traffic.
func TestADependencyThatFailsNearTheCut(t *testing.T) {
	for name, kind := range map[string]struct {
		from   float64
		sizes  []size
		result judge.Result
	}{
		"0.2 s before": {-0.2, sizes[2:], judge.Doubtful},
		"0.1 s before": {-0.1, sizes[2:], judge.Doubtful},
		"1 s after":    {1, sizes[1:], judge.Doubtful},
		"1.5 s after":  {1.5, sizes[1:], judge.Doubtful},
	} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, kind.sizes, func(w *world) { w.failing(kind.from, never, 1, busy, other) }, is(kind.result))
		})
	}
}

// A dependency that fails at that moment looks the same, but is far rarer, and a needless rollback costs less than an outage.
func TestABuildThatFailsOutrightAfterItsFirstRequestsIsUndone(t *testing.T) {
	verdicts(t, append([]size{{3, 200}}, sizes[2:]...), func(w *world) { w.failing(0.3, never, 1, busy, other) }, undone(9.5, "5xx"))
}

func TestAGoodBuildStandsIfTheStoreFailsJustAfterItsCut(t *testing.T) {
	verdicts(t, append([]size{{3, 200}}, sizes[2:]...), func(w *world) {
		w.failing(0.3, never, 1, busy, other)
		w.seen(2.3, never, func(f *judge.Fleet) { f.Outage = true })
	}, is(judge.Doubtful))
}

func TestABuildThatUsesUpAPoolWithItsFirstRequestsIsUndone(t *testing.T) {
	verdicts(t, sizes[1:], func(w *world) { w.during(0.3, never, func(e *effect) { e.hangs = 1 }, busy, other) }, is(judge.Bad))
}

// A new leader has seen only the old version's last few requests. A usual error or two among
// them must not pass for a dependency that had begun to fail.
func TestANewLeaderKnowsWhichErrorsAreUsual(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		w := newWorld(seed, 3, 200)
		w.routes, w.election = []route{{"/other", 200, 0.3}}, w.between(-3, -1)
		w.failing(-never, 0, 0.01)
		everythingFails(w)
		if v, at := w.run(); v.Result != judge.Bad {
			t.Errorf("seed %d: %s after %.1f s: %s", seed, v.Result, at, v.Text)
		}
	}
}

func everythingFails(w *world) { w.failing(0, never, 1) }

var badBuilds = map[string]struct {
	arrange  func(*world)
	within   float64
	evidence string
}{
	"everything fails":          {everythingFails, 4, "5xx"},
	"half fail":                 {build(func(e *effect) { e.errors = 0.5 }), 9.5, "5xx"},
	"everything hangs":          {build(func(e *effect) { e.hangs = 1 }), 9.5, "still waiting"},
	"half hang":                 {build(func(e *effect) { e.hangs = 0.5 }), 9.5, "still waiting"},
	"half hang, and clients go": {func(w *world) { w.clientTimeout = 1; build(func(e *effect) { e.hangs = 0.5 })(w) }, 9.5, "abandoned"},
	"one route redirects":       {build(func(e *effect) { e.redirected = 1 }, busy), 9.5, "redirected"},
	"one route answers 401":     {build(func(e *effect) { e.rejected = 1 }, busy), 9.5, "4xx"},
	"one route is gone":         {build(func(e *effect) { e.unrouted = 1 }, other), 9.5, "no longer routed"},
	"a renamed wildcard fails":  {build(func(e *effect) { e.pattern, e.errors = "/busy/{booking}", 1 }, busy), 9.5, "--expect-change '/busy/{booking}'"},
	"300 ms slower":             {build(func(e *effect) { e.delay = 0.3 }), 9.5, "latency"},
	// The slow route may be the one that counts them, so the verdict waits while its first requests are under way.
	"no bookings": {build(func(e *effect) { e.signals = 0 }), 10, "--expect-change 'signal:bookings'"},
	"no bookings, and no slow route": {func(w *world) {
		w.routes[slow].rate = 0
		build(func(e *effect) { e.signals = 0 })(w)
	}, 9, "--expect-change 'signal:bookings'"},
	"five times the CPU":         {build(func(e *effect) { e.cpu, e.shed, e.queued, e.saturated = 5, 0.5, 1, true }), 12, "did not get their turn"},
	"the leader is deaf for 5 s": {func(w *world) { w.deaf = [2]float64{-0.5, 4.5}; everythingFails(w) }, 6, "5xx"},
	"a rare route fails":         {func(w *world) { w.failing(0, never, 1, rare) }, 30, "/rare"},
	"another route is exempt":    {func(w *world) { everythingFails(w); w.watch.Exempt = []string{"/busy/{id}"} }, 9.5, "--expect-change '/other'"},
	"a new pattern is slow": {func(w *world) {
		w.watch.Routes[busy] = "/busy/{rest...}"
		build(func(e *effect) { e.pattern, e.delay = "/busy/{rest...}", 0.3 }, busy)(w)
	}, 9.5, "latency"},
	"a new leader": {func(w *world) { w.election = w.between(-3, 1); everythingFails(w) }, 8, "5xx"},
	"a new leader and usual errors": {func(w *world) {
		w.election = w.between(-3, 1)
		w.failing(-never, 0, 0.03)
		everythingFails(w)
	}, 8, "5xx"},
	"no traffic before": {func(w *world) { w.during(-never, 0, func(e *effect) { e.load = 0 }); everythingFails(w) }, 4, "against 0 of 0"},
	"a machine is always suspected": {func(w *world) {
		w.seen(-never, never, func(f *judge.Fleet) { f.Machines[0].Suspected = true })
		everythingFails(w)
	}, 9.5, "5xx"},
	"half fail, with a machine long dead": {func(w *world) {
		w.seen(-never, never, func(f *judge.Fleet) { f.Machines[0].Up = false })
		w.failing(0, never, 0.5)
	}, 8, "5xx"},
	"crashes, after usual errors": {func(w *world) {
		w.failing(-never, 0, 0.03)
		for i := range 3 {
			w.seen(w.between(0.5, 3), never, func(f *judge.Fleet) { f.Machines[i].Exits, f.Machines[i].Problem = 1, "panic: nil map" })
		}
	}, 4, "nil map"},
	"runs out of memory": {func(w *world) {
		w.faults = append(w.faults, func(at float64, f *judge.Fleet) {
			for i := range f.Machines {
				f.Machines[i].Kills = int(max(at, 0) / 3)
			}
		})
	}, 7, "crashed"},
	"a job panics": {func(w *world) {
		for _, at := range []float64{2, 3, 5} {
			w.seen(at, never, func(f *judge.Fleet) {
				f.Tasks = []judge.Task{{Name: "job:mail", Failures: int(at+1) / 2, Cause: "panic"}}
			})
		}
	}, 6, "job:mail"},
}

func TestBadBuildsAreUndone(t *testing.T) {
	for name, kind := range badBuilds {
		t.Run(name, func(t *testing.T) {
			verdicts(t, sizes, kind.arrange, undone(kind.within, kind.evidence))
		})
	}
}

// Queues explain most failures, so it takes many requests to show that they do not explain these.
func TestABuildThatFailsAtPeakIsUndone(t *testing.T) {
	for name, kind := range map[string]struct {
		sizes  []size
		within float64
	}{"few requests": {sizes[:1], 15}, "many requests": {sizes[1:], 12}} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, kind.sizes, func(w *world) { w.atPeak(); everythingFails(w) }, undone(kind.within, "5xx"))
		})
	}
}

func TestABuildThatFailsOneInTwentyIsUndone(t *testing.T) {
	verdicts(t, sizes[1:], func(w *world) { w.failing(0, never, 0.05) }, undone(60, "5xx"))
}

func TestRareFaultsAreUndoneInTheEnd(t *testing.T) {
	for name, kind := range map[string]struct {
		sizes   []size
		arrange func(*world)
	}{
		"half are slow": {sizes[2:], build(func(e *effect) { e.misses, e.missDelay = 0.5, 0.8 })},
		"a route hangs on a starved host": {sizes, func(w *world) {
			build(func(e *effect) { e.queued, e.saturated = 0.05, true })(w)
			build(func(e *effect) { e.hangs = 1 }, busy)(w)
		}},
		"all fail at 1 a second":       {[]size{{3, 1}}, everythingFails},
		"all hang at 1 a second":       {[]size{{3, 1}}, build(func(e *effect) { e.hangs = 1 })},
		"all hang after the first few": {[]size{{3, 2}}, func(w *world) { w.during(3, never, func(e *effect) { e.hangs = 1 }) }},
		"all are slow at 2 a second":   {[]size{{3, 2}}, build(func(e *effect) { e.delay = 0.5 })},
	} {
		t.Run(name, func(t *testing.T) { verdicts(t, kind.sizes, kind.arrange, is(judge.Bad)) })
	}
}

func TestWhatCannotBeBlamedIsNotCalledGood(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"it breaks after 3 s":     func(w *world) { w.failing(3, never, 1) },
		"its bookings end at 3 s": func(w *world) { w.during(3, never, func(e *effect) { e.signals = 0 }) },
		"both versions fail":      func(w *world) { w.failing(-never, never, 1) },
		"a third fail beside a suspect": func(w *world) {
			w.failing(0, never, 0.3)
			w.machines = 3
			w.seen(-never, never, func(f *judge.Fleet) { f.Machines[0].Suspected = true })
		},
		"the host takes the CPU": func(w *world) {
			w.clientTimeout = 5
			build(func(e *effect) { e.shed, e.queued, e.delay, e.saturated = 0.7, 0.1, 0.2, true })(w)
		},
		"the host takes the CPU, and clients go": func(w *world) {
			w.clientTimeout = 1
			build(func(e *effect) { e.shed, e.queued, e.misses, e.missDelay, e.saturated = 0.6, 0.4, 0.7, 1, true })(w)
		},
		"starved machines also miss the store": build(func(e *effect) {
			e.shed, e.queued, e.saturated, e.noStore = 0.7, 0.1, true, true
		}),
		"a third hang, and a quarter did before": func(w *world) {
			w.clientTimeout = 0.7
			w.during(-never, 0, func(e *effect) { e.hangs = 0.25 }, busy)
			build(func(e *effect) { e.hangs = 0.36 }, busy)(w)
		},
		"a third hang on an overloaded host": func(w *world) {
			w.clientTimeout = 0.7
			w.during(-never, never, func(e *effect) { e.shed, e.queued, e.misses, e.missDelay, e.saturated = 0.2, 0.2, 0.2, 1, true })
			build(func(e *effect) { e.hangs = 0.33 }, busy)(w)
		},
		"both versions fail half of a route": func(w *world) { w.failing(-never, never, 0.5, other) },
		"no report comes":                    func(w *world) { w.deaf = [2]float64{-0.5, never} },
		"traffic ends at the cut":            build(func(e *effect) { e.load = 0 }),
		"the store is down":                  func(w *world) { everythingFails(w); w.seen(0, never, func(f *judge.Fleet) { f.Outage = true }) },
		"it queues with idle cores":          build(func(e *effect) { e.queued = 1 }),
		"a new route never answers": func(w *world) {
			w.during(-never, 0, func(e *effect) { e.load = 0 }, rare)
			build(func(e *effect) { e.hangs = 1 }, rare)(w)
		},
	} {
		t.Run(name, func(t *testing.T) { verdicts(t, sizes, arrange, is(judge.Doubtful)) })
	}
}

func TestABuildThatHangsFarMoreThanTheOldOneIsNotCalledGood(t *testing.T) {
	verdicts(t, sizes, func(w *world) {
		w.during(-never, 0, func(e *effect) { e.hangs = 0.4 }, other)
		build(func(e *effect) { e.hangs = 0.72 }, other)(w)
	}, is(judge.Bad, judge.Doubtful))
}

// Each of these builds is at least ten times slower for good, and has times at which its latency falls.
func TestSlownessThatStaysIsNoWarmUp(t *testing.T) {
	for name, kind := range map[string]struct {
		delay func(at float64) float64
		ok    check
	}{
		"a plateau after 2 s":  {func(at float64) float64 { return 0.64 + 0.06*max(2-at, 0) }, is(judge.Bad)},
		"a plateau after 6 s":  {func(at float64) float64 { return 0.64 + 0.15*max(6-at, 0) }, is(judge.Bad)},
		"a plateau after 14 s": {func(at float64) float64 { return 0.64 + 0.1*max(14-at, 0) }, is(judge.Bad)},
		"a plateau after 42 s": {func(at float64) float64 { return 0.64 + 0.1*max(42-at, 0) }, is(judge.Bad, judge.Doubtful)},
		"it levels off":        {func(at float64) float64 { return 0.64 + math.Exp(-at/10) }, is(judge.Bad, judge.Doubtful)},
		"a slow creep":         {func(at float64) float64 { return 0.64 + 0.4*math.Exp(-at/40) }, is(judge.Bad, judge.Doubtful)},
		"a sawtooth of 5 s":    {func(at float64) float64 { return 1 - 0.12*math.Mod(at, 5) }, is(judge.Bad, judge.Doubtful)},
		"a sawtooth of 12 s":   {func(at float64) float64 { return 1 - 0.05*math.Mod(at, 12) }, is(judge.Bad, judge.Doubtful)},
		"a sawtooth of 30 s":   {func(at float64) float64 { return 1.6 - 0.04*math.Mod(at, 30) }, is(judge.Bad, judge.Doubtful)},
	} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, sizes, build(func(e *effect) { e.delay = kind.delay(e.at) }, busy), kind.ok)
		})
	}
}

// The old version's few requests leave room for a usual share of losses, but not for calling this good.
func TestABuildThatLosesHalfOfFewRequestsIsNotCalledGood(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 3, 2)
		w.clientTimeout, w.routes = 1, []route{{"/other", 2, 0.005}}
		w.during(-never, -8, func(e *effect) { e.load = 0 })
		build(func(e *effect) { e.hangs = 0.5 })(w)
		if v, at := w.run(); v.Result == judge.Good {
			t.Errorf("seed %d: good after %.1f s: %s", seed, at, v.Text)
		}
	}
}

// The newest of the requests that hang are not yet overdue, which must not pass for the end of the trouble.
func TestRequestsThatStillWaitAreNoRecovery(t *testing.T) {
	w := newWorld(10, 3, 20)
	w.during(-never, 0, func(e *effect) { e.hangs = 0.4 }, other)
	build(func(e *effect) { e.hangs = 0.72 }, other)(w)
	if v, at := w.run(); v.Result == judge.Good {
		t.Errorf("good after %.1f s: %s", at, v.Text)
	}
}

func TestAWatchIsNoLongerThanItNeedsToBe(t *testing.T) {
	idle := func(w *world) { w.during(-12, never, func(e *effect) { e.load = 0 }) }
	for name, kind := range map[string]struct {
		arrange func(*world)
		result  judge.Result
		length  float64
	}{
		"healthy":           {func(*world) {}, judge.Good, 10},
		"idle":              {idle, judge.Untested, 3},
		"idle, but watched": {func(w *world) { idle(w); w.watch.Length = 30 * time.Second }, judge.Untested, 30},
	} {
		t.Run(name, func(t *testing.T) {
			verdicts(t, sizes[1:], kind.arrange, func(_ *world, v judge.Verdict, at float64) bool {
				return v.Result == kind.result && math.Abs(at-kind.length) < 0.3
			})
		})
	}
}

func TestARegressionAfterTheVerdictIsNoticed(t *testing.T) {
	for evidence, cause := range map[string]func(*effect){
		"5xx":             func(e *effect) { e.errors = 0.5 },
		"4xx":             func(e *effect) { e.rejected = 1 },
		"still waiting":   func(e *effect) { e.hangs = 1 },
		"latency":         func(e *effect) { e.delay = 0.5 },
		"signal:bookings": func(e *effect) { e.signals = 0 },
		"":                func(*effect) {},
	} {
		t.Run(evidence, func(t *testing.T) {
			arrange := func(w *world) { w.recheckUntil = 100; w.during(75, never, cause) }
			verdicts(t, sizes, arrange, func(_ *world, v judge.Verdict, at float64) bool {
				return v.Result == judge.Good && at > 75 && strings.Contains(v.Text, evidence) && (v.Text == "") == (evidence == "")
			})
		})
	}
}

// The requests that the old version lost with the store do not excuse those that the new one fails without that.
func TestABadBuildIsNotExcusedByAMachineThatLostTheStoreBeforeTheCut(t *testing.T) {
	verdicts(t, []size{{machines: 3, rate: 40}}, func(w *world) {
		w.failing(0, never, 1, busy)
		w.during(-0.3, 15, func(e *effect) {
			if e.gateway == 0 {
				e.noStore, e.errors = true, 1
			}
		})
	}, is(judge.Bad))
}
