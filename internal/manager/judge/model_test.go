package judge_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
)

// The model is a fleet whose gateways keep accounts as the real ones do, and report once a
// second, out of step. Times are seconds from the cut.
const (
	blue, green = 1, 2
	tick        = 0.1
	history     = 40.0
)

// TestMain spares the collector, which otherwise takes most of the time on the model's small heap.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	m.Run()
}

var never = math.Inf(1)

type route struct {
	pattern string
	// rate is the fleet's requests a second, and latency their median in seconds.
	rate, latency float64
}

// The routes' indexes. Their rates are shares of a world's.
const busy, other, slow, rare = 0, 1, 2, 3

// effect is what befalls the requests that reach a gateway at some time.
type effect struct {
	at             float64
	route, gateway int
	// These are shares: shed of all requests, and the others of the rest. Misses take missDelay longer.
	shed, errors, rejected, redirected, unrouted, hangs, misses float64
	// load, cpu and signals are factors that start at 1.
	load, cpu, signals float64
	// So are these: the time that a host and its node need for any work, the modules' CPU, and the usual latency.
	host, node, work, slowdown float64
	// A miss costs missWork times the usual CPU more. Outside is the time in the network and the store.
	missWork, outside float64
	// delay and queued are added to the latency, and errorAfter is how long an error takes.
	delay, missDelay, queued, errorAfter float64
	// saturated says that the machine's cores have no time to spare.
	saturated bool
	noStore   bool
	pattern   string
}

type world struct {
	// random draws the requests and the faults, and noise the hosts' whims.
	random, noise *rand.Rand
	machines      int
	routes        []route
	// causes change what befalls requests, and faults what the leader sees.
	causes []func(e *effect)
	faults []func(at float64, fleet *judge.Fleet)
	// clientTimeout is when a client gives up.
	clientTimeout float64
	// election, if not 0, is when the leader is lost. Another leads 2 s later.
	election float64
	// deaf holds the times between which no report reaches the leader.
	deaf  [2]float64
	watch judge.Watch
	// recheckUntil, if not 0, is how long the model goes on after a verdict, for a regression.
	recheckUntil float64
}

func newWorld(seed uint64, machines int, rate float64) *world {
	return &world{
		random: rand.New(rand.NewPCG(seed, 0)), noise: rand.New(rand.NewPCG(seed, 1)), machines: machines, clientTimeout: never,
		watch: judge.Watch{Blue: blue, Green: green, Length: judge.DefaultWatch, Routes: []string{"/busy/{id}", "/other", "/slow", "/rare"}},
		routes: []route{
			busy: {"/busy/{id}", 0.6 * rate, 0.02}, other: {"/other", 0.38 * rate, 0.005}, slow: {"/slow", 0.02 * rate, 2}, rare: {"/rare", min(1, rate/20), 0.05},
		},
	}
}

func (w *world) between(low, high float64) float64 { return low + (high-low)*w.random.Float64() }

// during adds a cause for a time, on the given routes or on all.
func (w *world) during(from, to float64, cause func(e *effect), routes ...int) {
	w.causes = append(w.causes, func(e *effect) {
		if e.at >= from && e.at < to && (routes == nil || slices.Contains(routes, e.route)) {
			cause(e)
		}
	})
}

func (w *world) seen(from, to float64, fault func(*judge.Fleet)) {
	w.faults = append(w.faults, func(at float64, fleet *judge.Fleet) {
		if at >= from && at < to {
			fault(fleet)
		}
	})
}

func (w *world) poisson(mean float64) (n uint64) {
	if mean > 30 {
		return uint64(max(0, math.Round(mean+math.Sqrt(mean)*w.random.NormFloat64())))
	}
	for sum := w.random.ExpFloat64(); sum < mean; sum += w.random.ExpFloat64() {
		n++
	}
	return n
}

// gateway stands for its share of the fleet's machines, of which at most ten are modelled.
type gateway struct {
	reported, due      float64
	open               []batch
	cpu                float64
	saturated, noStore bool
	// signals holds what its processes have counted by version, for the next report and the one after.
	signals [2][3]uint64
	meter   meter
}

// batch is some requests that arrived together, and end together.
type batch struct {
	version      control.Version
	pattern      string
	arrived, end float64
	ended        control.Tally
	count        uint64
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// admit sends a gateway its share of one tick's requests.
func (w *world) admit(at float64, g *gateway, index int, part float64) {
	for i, r := range w.routes {
		e := effect{at: at, route: i, gateway: index, load: 1, cpu: 1, signals: 1, host: 1, node: 1, work: 1, slowdown: 1, pattern: r.pattern}
		for _, cause := range w.causes {
			cause(&e)
		}
		left, version := r.rate*e.load*part*tick, control.Version(blue)
		if at >= 0 {
			version = green
		}
		take := func(share float64, fate control.Fate, took float64) {
			b := batch{version: version, pattern: e.pattern, arrived: at, count: w.poisson(left * min(share, 1))}
			left *= 1 - min(share, 1)
			if b.count == 0 {
				return
			}
			if took > w.clientTimeout && fate != control.Shed {
				fate = control.Abandoned
			}
			n := float64(b.count)
			b.end, b.ended.Count[fate] = at+min(took, w.clientTimeout), b.count
			if fate == control.Answered {
				b.ended.Count[control.Redirected] = uint64(n * e.redirected)
				b.ended.Took, b.ended.Squares, b.ended.Fastest = n*took, n*took*took, took
				g.meter.count(version, &e, n, took-e.queued-e.outside-(1-inModules)*r.latency)
				g.signals[1][version] += w.poisson(n * e.signals / 2)
			}
			if fate != control.Shed {
				b.ended.Timed, b.ended.Queued = b.count, n*e.queued
				g.cpu += 0.001 * n * e.cpu
			}
			g.open = append(g.open, b)
		}
		// The mean of many requests varies less than one request does.
		latency := r.latency*e.slowdown*math.Exp(0.3*w.random.NormFloat64()/math.Sqrt(max(left, 1))) + e.delay + e.queued
		latency += e.outside + moduleCPU*(e.work*e.host-1)
		take(e.shed, control.Shed, 3)
		take(e.unrouted, control.Unrouted, 0)
		take(e.errors, control.Failed, 0.001+e.errorAfter+e.queued)
		take(e.rejected, control.Rejected, 0.001)
		take(e.hangs, control.Failed, 180)
		e.work += e.missWork
		take(e.misses, control.Answered, latency+e.missDelay)
		e.work -= e.missWork
		take(1, control.Answered, latency)
		g.saturated, g.noStore = e.saturated, e.noStore
	}
}

func (g *gateway) report(at float64) control.Report {
	report := control.Report{Elapsed: seconds(at - g.reported), OwnCPU: seconds(g.cpu), Busy: 0.5, NoStore: g.noStore}
	if g.saturated {
		report.Busy = 1
	}
	if report.Elapsed > 2*time.Second { // the processes have caught up
		g.signals = [2][3]uint64{{0, g.signals[0][blue] + g.signals[1][blue], g.signals[0][green] + g.signals[1][green]}}
	}
	for version := control.Version(blue); version <= green; version++ {
		profile := control.Profile{Version: version}
		if n := g.signals[0][version]; n > 0 {
			profile.Signals = []control.Signal{{Name: "bookings", Count: n}}
		}
		for _, b := range g.open {
			if b.version != version {
				continue
			}
			i := slices.IndexFunc(profile.Accounts, func(a control.Account) bool { return a.Pattern == b.pattern })
			if i < 0 {
				i, profile.Accounts = len(profile.Accounts), append(profile.Accounts, control.Account{Pattern: b.pattern})
			}
			a, age := &profile.Accounts[i], seconds(at-b.arrived)
			if len(a.Cohorts) == 0 || a.Cohorts[len(a.Cohorts)-1].Oldest-age > 450*time.Millisecond {
				a.Cohorts = append(a.Cohorts, control.Cohort{Oldest: age})
			}
			c := &a.Cohorts[len(a.Cohorts)-1]
			c.Youngest = age
			if b.end <= at {
				c.Ended.Add(&b.ended)
			} else {
				c.Waiting += b.count
			}
		}
		report.Profiles = append(report.Profiles, profile)
	}
	g.open = slices.DeleteFunc(g.open, func(b batch) bool { return b.end <= at })
	g.reported, g.due, g.cpu, g.signals = at, at+1-tick/2, 0, [2][3]uint64{g.signals[1]}
	return report
}

// run returns the verdict and its time. With recheckUntil, the text and the time are those of any regression after it.
func (w *world) run() (verdict judge.Verdict, _ float64) {
	gateways := make([]gateway, min(w.machines, 10))
	for i := range gateways {
		gateways[i] = gateway{reported: -history, due: -history + w.random.Float64()}
	}
	machines := make([]judge.Machine, w.machines)
	for i := range machines {
		machines[i] = judge.Machine{Name: fmt.Sprint("m", i), Up: true}
	}
	var patterns []string
	for _, r := range w.routes {
		patterns = append(patterns, r.pattern)
	}
	j, logged := new(judge.Judge), judge.Notes{}
	for step := -int(history / tick); ; step++ {
		at := float64(step) * tick
		now := clock.Time(time.Hour + seconds(at))
		leaderless := w.election != 0 && at >= w.election && at < w.election+2
		for i := range gateways {
			g := &gateways[i]
			w.admit(at, g, i, 1/float64(len(gateways)))
			if at < g.due || leaderless || at >= w.deaf[0] && at < w.deaf[1] {
				continue
			}
			report := g.report(at)
			w.sample(&g.meter, &report, w.machines/len(gateways))
			j.Describe(blue, patterns)
			j.Describe(green, w.watch.Routes)
			for m := i; m < w.machines; m += len(gateways) {
				j.Report(now, machines[m].Name, report)
				report = control.Report{Elapsed: report.Elapsed, Busy: report.Busy}
			}
		}
		if leaderless {
			j = &judge.Judge{Inherited: logged}
		}
		// To save time, the model's leader looks only once a second during overtime.
		if leaderless || at < -10 || step%2 != 0 || at > 15 && step%10 != 0 {
			continue
		}
		fleet := judge.Fleet{Machines: slices.Clone(machines)}
		for _, fault := range w.faults {
			fault(at, &fleet)
		}
		j.Follow(w.watch)
		if at >= 0 {
			j.Cut(now)
		}
		j.Observe(now, fleet)
		if step%20 == 0 {
			logged = j.Notes(now)
		}
		switch {
		case at < 0:
		case verdict.Result == "":
			verdict = j.Decide(now)
			if verdict.Result != "" && w.recheckUntil == 0 {
				return verdict, at
			}
		case step%10 == 0:
			verdict.Text = j.Recheck(now)
			if verdict.Text != "" || at >= w.recheckUntil {
				return verdict, at
			}
		}
	}
}
