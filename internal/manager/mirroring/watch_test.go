package mirroring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/quotes"
)

const tick = 100 * time.Millisecond

// shop returns a release with one route for each rate, all in a Contained module.
func shop(version control.Version, routes int) *control.Release {
	p := control.Program{Release: release.Current, Modules: []control.Module{{Name: "desk"}, {Name: "mail"}}, Contained: []int{0}}
	for i := range routes {
		p.Routes = append(p.Routes, control.Route{Pattern: fmt.Sprintf("GET /r%d/{id}", i)})
	}
	return &control.Release{Version: version, Program: p}
}

// A fleet stands for one gateway that has all the traffic, and follows its orders.
type fleet struct {
	rates []float64
	// starting is how long the new version takes to become runnable.
	starting time.Duration
	// sample adds one sample's result to the tally of a route. With nil, all agree.
	sample func(route int, tally *control.RouteTally)
	busy   float64
	copies int
}

// run returns the verdict that ends the wait, and how long after the version was runnable that came.
func (f *fleet) run(w *Watch) (Verdict, time.Duration) {
	routes, owed, credit := make([]control.RouteTally, len(f.rates)), make([]float64, len(f.rates)), 0.0
	for now, turn := tick, 0; ; now += tick {
		v := w.Step(clock.Time(now), Facts{PerSecond: f.rates, Runnable: now > f.starting, Busy: f.busy})
		if v.Failed != "" || v.Waiting == "" && now > f.starting {
			return v, now - f.starting - tick
		}
		for i, route := range v.Orders.Routes {
			oneIn := route.OneIn
			for owed[i] += f.rates[i] * tick.Seconds(); oneIn > 0 && owed[i] >= float64(oneIn); owed[i] -= float64(oneIn) {
				routes[i].Requests, routes[i].Waiting = routes[i].Requests+int(oneIn), min(routes[i].Waiting+1, 400)
			}
			if oneIn == 0 {
				routes[i].Waiting, owed[i] = 0, 0
			}
		}
		if v.Orders.Running() {
			credit = min(credit, 1) + tick.Seconds()/v.Orders.Gap.Seconds()
		}
		for ; credit >= 1 && slices.ContainsFunc(routes, func(r control.RouteTally) bool { return r.Waiting > 0 }); turn++ {
			if r := &routes[turn%len(routes)]; r.Waiting > 0 {
				r.Waiting, r.Compared, credit, f.copies = r.Waiting-1, r.Compared+1, credit-1, f.copies+3
				if f.sample != nil {
					f.sample(turn%len(routes), r)
				}
			}
		}
		w.Tell(1, control.MirrorTally{Version: 2, Elapsed: now, Routes: slices.Clone(routes)})
	}
}

func (f *fleet) watch(expected ...string) *Watch {
	return New(0, Config{Old: shop(1, len(f.rates)), New: shop(2, len(f.rates)), Expected: expected})
}

func count(tally *control.RouteTally, name string, field control.FieldTally) {
	if tally.Fields == nil {
		tally.Fields = map[string]control.FieldTally{}
	}
	for _, name := range []string{name, control.AnyField} {
		tally.Fields[name] = tally.Fields[name].Add(field)
	}
}

// repeatable is a sample that differs in all its rounds.
var repeatable = control.FieldTally{Differed: 4, Samples: 1, Example: "copy-1"}

func larkspur(perSecond float64) (rates []float64) {
	for _, share := range []float64{0.2, 0.48, 0.2, 0.08, 0.02, 0.02} {
		rates = append(rates, share*perSecond)
	}
	return rates
}

func plain(text string) string {
	return quotes.Treatment(func(s string) string { return s }).Text(text)
}

func TestTheWatchEndsAsSoonAsItHasEnough(t *testing.T) {
	for name, c := range map[string]struct {
		rates   []float64
		longest time.Duration
	}{
		"no traffic":       {[]float64{0, 0}, 0},
		"a trickle":        {[]float64{0.5}, 2 * tick},
		"a rare route":     {[]float64{5000, 0.1}, 2 * time.Second},
		"8,000 a second":   {larkspur(8000), 7 * time.Second},
		"250,000 a second": {larkspur(250_000), 4 * time.Second},
		"sixty routes":     {slices.Repeat([]float64{100}, 60), usualTime},
	} {
		f := &fleet{rates: c.rates, starting: 10 * time.Second}
		if v, took := f.run(f.watch()); took > c.longest || v.Failed != "" {
			t.Errorf("%s: the watch took %v, and gave %+v", name, took, v)
		}
	}
}

func TestABusyFleetSpreadsItsCopiesOverTheTimeThatTheyMayHave(t *testing.T) {
	for _, c := range []struct {
		rate, busy, mostShare float64
		longest               time.Duration
	}{{8000, 0.1, 0.13, 7 * time.Second}, {8000, 0.7, 0.04, slowestTime}, {8000, 1, 0.04, slowestTime}, {250_000, 0.7, 0.01, 4 * time.Second}, {250_000, 0.95, 0.01, 4 * time.Second}} {
		f := &fleet{rates: larkspur(c.rate), starting: 10 * time.Second, busy: c.busy}
		_, took := f.run(f.watch())
		if took > c.longest || f.copies < 3*enough*len(f.rates) || float64(f.copies) > c.mostShare*c.rate*took.Seconds() {
			t.Errorf("%+v: %d copies ran in %v", c, f.copies, took)
		}
	}
}

func TestCopiesAreUnderOnePercentOfALargeFleetsRequests(t *testing.T) {
	f := &fleet{rates: larkspur(250_000), starting: 10 * time.Second}
	if _, took := f.run(f.watch()); float64(f.copies) > 0.01*250_000*took.Seconds() {
		t.Errorf("%d copies ran in %v", f.copies, took)
	}
}

func TestAFaultInTwoPercentOfARareRouteIsCaught(t *testing.T) {
	for name, differs := range map[string]control.FieldTally{"repeatable": repeatable, "by chance": {Differed: 1, Samples: 1}} {
		random, missed := rand.New(rand.NewPCG(1, 2)), 0
		for i := range 500 {
			f := &fleet{rates: larkspur(8000), starting: 10 * time.Second, busy: float64(i%2) * 0.7, sample: func(route int, tally *control.RouteTally) {
				if route == 5 && random.Float64() < 0.02 {
					count(tally, "answer:cents", differs)
				}
			}}
			if v, took := f.run(f.watch()); v.Failed == "" || took > 30*time.Second {
				missed++
			}
		}
		if missed > 4 {
			t.Errorf("%s: %d of 500 were missed", name, missed)
		}
	}
}

func TestNoiseDropsNoVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, odd := range []float64{0.003, 0.01, 0.1, 0.75} {
		for range 100 {
			f := &fleet{rates: larkspur(8000), starting: 10 * time.Second, sample: func(_ int, tally *control.RouteTally) {
				for round, again := 0, true; again && round < 4; round++ {
					if again = false; random.Float64() >= odd {
						continue
					}
					if again = random.IntN(3) == 0; again {
						count(tally, "answer:coin", control.FieldTally{Differed: 1, Samples: max(1-round, 0)})
					} else {
						count(tally, "answer:coin", control.FieldTally{Noise: 1})
					}
				}
			}}
			if v, _ := f.run(f.watch()); v.Failed != "" {
				t.Fatalf("with an odd copy in %v of the rounds: %s", odd, v.Failed)
			}
		}
	}
}

func TestAFailureNamesTheFlagsThatWouldLetItPass(t *testing.T) {
	f := &fleet{rates: []float64{500, 500, 500}, starting: time.Second, sample: func(route int, tally *control.RouteTally) {
		switch count(tally, "answer:build", repeatable); {
		case route == 1 && tally.Compared%10 == 0:
			count(tally, "write:orders.Ada's", repeatable)
		case route == 2:
			tally.Slow, tally.OldTime, tally.NewTime = tally.Slow+1, tally.OldTime+2400*time.Microsecond, tally.NewTime+93*time.Millisecond
		}
	}}
	v, _ := f.run(f.watch())
	for _, want := range []string{
		"GET /r1/{id} differs in answer:build, write:orders.Ada's, in ", "such as request copy-1", "GET /r2/{id} takes 93ms instead of 2.4ms",
		`with --expect-change 'answer:build' --expect-change 'GET /r1/{id} write:orders.Ada'\''s' --expect-change 'GET /r2/{id} latency'`,
	} {
		if !strings.Contains(plain(v.Failed), want) {
			t.Errorf("%q is missing from %q", want, plain(v.Failed))
		}
	}
	if open := quotes.Omit(v.Failed); strings.Contains(open, "Ada") {
		t.Errorf("a field's name is not marked as the program's: %s", open)
	}
}

func TestNamesThatComeFromTheDataAreNamedByTheirParent(t *testing.T) {
	f := &fleet{rates: []float64{500}, starting: time.Second, sample: func(_ int, tally *control.RouteTally) {
		count(tally, fmt.Sprint("answer"+control.Within+":prices"+control.Within+".sku", tally.Compared), repeatable)
	}}
	if v, _ := f.run(f.watch()); !strings.HasSuffix(plain(v.Failed), "with --expect-change 'GET /r0/{id} answer:prices'") {
		t.Errorf("the verdict is %q", plain(v.Failed))
	}
}

func TestAMarginExcusesASlowerVersion(t *testing.T) {
	f := &fleet{rates: []float64{500}, starting: time.Second, sample: func(_ int, tally *control.RouteTally) {
		tally.Slow, tally.OldTime, tally.NewTime = tally.Slow+1, tally.OldTime+10*time.Millisecond, tally.NewTime+30*time.Millisecond
	}}
	for slowdown, fails := range map[float64]bool{1.5: true, 2.5: false} {
		if v, _ := f.run(New(0, Config{Old: shop(1, 1), New: shop(2, 1), Slowdown: slowdown})); (v.Failed != "") != fails {
			t.Errorf("with a margin of %v, the verdict is %+v", slowdown, v)
		}
	}
}

func TestWhatIsExpectedOrNewIsNotCompared(t *testing.T) {
	next := shop(2, 3)
	next.Program.Tables = []schema.Table{{Name: "audit"}, {Name: "@task/mail.Remind"}}
	w := New(0, Config{Old: shop(1, 3), New: next, Expected: []string{"answer:build", "GET /r1/{other} status", "GET /r2/{id}", "signal:sales"}})
	orders := w.Step(1, Facts{PerSecond: []float64{1, 1, 1}}).Orders
	const common = "write:audit send:mail.Remind delay:mail.Remind cancel:mail.Remind answer:build"
	if got, want := fmt.Sprint(orders.Routes), "[{1 0s ["+common+"]} {1 0s ["+common+" status]} {0 0s ["+common+"]}]"; got != want {
		t.Errorf("the orders are %s, and not %s", got, want)
	}
}

func TestTheReportSaysWhyEachRouteWentUntried(t *testing.T) {
	old, next := shop(1, 6), shop(2, 6)
	old.Program.Routes[1].Module, old.Program.Routes[2].Module, next.Program.Routes[2].Module = 1, 1, 1
	f := &fleet{rates: []float64{500, 500, 500, 500, 500, 0}, starting: time.Second, sample: func(route int, tally *control.RouteTally) {
		if route == 3 {
			tally.Compared, tally.Stopped = 0, map[string]int{"module mail is not Contained": tally.Stopped["module mail is not Contained"] + 1}
		}
	}}
	w := New(0, Config{Old: old, New: next, Expected: []string{"GET /r4/{id}"}})
	f.run(w)
	_, untried, _ := strings.Cut(w.Report(), "\n")
	if want := "not tried, since module mail is not Contained in the version that serves: GET /r1/{id}\n" +
		"not tried, since module mail is not Contained: GET /r2/{id}, GET /r3/{id}\n" +
		"not tried, since a change is expected: GET /r4/{id}\n" +
		"not tried, since no request was sampled: GET /r5/{id}"; untried != want {
		t.Errorf("the report is:\n%s", w.Report())
	}
}

func TestABuildThatCannotRunCopiesIsNeitherSampledNorAwaited(t *testing.T) {
	for want, change := range map[string]func(old, next *control.Program){
		"since it is built with v0.9.0":        func(_, next *control.Program) { next.Release, next.Contained = release.Previous, nil },
		"since version 1 is built with v0.9.0": func(old, _ *control.Program) { old.Release, old.Contained = release.Previous, nil },
		"since no module is Contained":         func(_, next *control.Program) { next.Contained = nil },
		"Contained in the version that serves": func(old, _ *control.Program) { old.Contained = nil },
	} {
		old, next := shop(1, 1), shop(2, 1)
		change(&old.Program, &next.Program)
		w := New(0, Config{Old: old, New: next})
		if v := w.Step(1, Facts{}); v != (Verdict{}) || !strings.Contains(w.Report(), want) {
			t.Errorf("%s: the verdict is %+v, and the report %q", want, v, w.Report())
		}
	}
}

func TestANewLeaderDoesNotTakeItsIgnoranceForAnIdleProgram(t *testing.T) {
	w := New(0, Config{Old: shop(1, 1), New: shop(2, 1)})
	if w.Step(1, Facts{Runnable: true}).Waiting == "" || w.Step(clock.Time(settleTime), Facts{Runnable: true}).Waiting != "" {
		t.Error("it should wait just until the gateways have had time to count")
	}
}

func TestTheWatchStandsStillWithoutReplicasAndIsOverOnceItHasPassed(t *testing.T) {
	w, busy := New(0, Config{Old: shop(1, 1), New: shop(2, 1)}), []float64{1000}
	tell := func(r control.RouteTally) {
		w.Tell(1, control.MirrorTally{Version: 2, Elapsed: time.Second, Routes: []control.RouteTally{r}})
	}
	tell(control.RouteTally{Requests: 1000, Waiting: 100})
	w.Step(1, Facts{PerSecond: busy, Runnable: true})
	w.Step(clock.Time(time.Hour), Facts{PerSecond: busy})
	ready := Facts{PerSecond: busy, Runnable: true, Ready: true}
	if w.Step(clock.Time(time.Hour+tick), ready).Waiting == "" {
		t.Error("a lack of replicas has used up the time for copies")
	}
	for _, tally := range []control.RouteTally{{Requests: 1000, Compared: enough}, {Requests: 1000, Compared: enough, Repeating: 1}} {
		tell(tally)
		if v := w.Step(clock.Time(time.Hour+2*tick), ready); v != (Verdict{}) {
			t.Errorf("after %+v, the verdict is %+v", tally, v)
		}
	}
}

func TestACrashIsNamedAsOneAndNoFlagIsAdvised(t *testing.T) {
	lost := func(samples int) control.RouteTally {
		return control.RouteTally{Compared: 20 - samples, Faults: samples, Lost: control.FieldTally{Differed: 3 * samples, Samples: samples}}
	}
	w := New(0, Config{Old: shop(1, 2), New: shop(2, 2)})
	w.Tell(1, control.MirrorTally{Version: 2, Routes: []control.RouteTally{lost(4), lost(19)}})
	said := w.Step(clock.Time(time.Minute), Facts{Runnable: true, Crash: "On m1: panic: on purpose"}).Failed
	if !strings.HasPrefix(said, "it crashes on copies of requests, and gave no answer to GET /r1/{id} in 19 of 20") ||
		!strings.HasSuffix(said, "panic: on purpose") || strings.Contains(said, "--expect-change") {
		t.Errorf("the verdict is %q", said)
	}
}
