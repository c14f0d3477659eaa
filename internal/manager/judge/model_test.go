package judge_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/judge"
)

// The model is a fleet whose gateways count requests as the real ones do, and report once a
// second, out of step. Times are seconds from the cut.
const (
	blue, green = 1, 2
	tick        = 0.05
	history     = 40.0
)

type route struct {
	// rate is the fleet's requests a second, and latency their median in seconds.
	rate, latency float64
}

// The routes' indexes. Their rates are shares of a world's.
const busy, other, slow, rare = 0, 1, 2, 3

// effect is what befalls the requests that are admitted at some time.
type effect struct {
	// errors and refused are shares, and load and cpu factors that start at 1.
	errors, refused, load, cpu float64
	// delay and queued are added to the latency, and errorAfter is how long an error takes.
	delay, queued, errorAfter float64
}

type world struct {
	random   *rand.Rand
	machines int
	routes   []route
	// causes change what befalls a route's requests, and faults what the leader sees.
	causes []func(at float64, route int, e *effect)
	faults []func(at float64, fleet *judge.Fleet)
	// election, if not 0, is when the leader is lost. Another leads 2 s later.
	election float64
	watch    time.Duration
}

func newWorld(seed uint64, machines int, rate float64) *world {
	return &world{
		random: rand.New(rand.NewPCG(seed, 0)), machines: machines, watch: judge.DefaultWatch,
		routes: []route{busy: {0.6 * rate, 0.02}, other: {0.38 * rate, 0.005}, slow: {0.02 * rate, 2}, rare: {1, 0.05}},
	}
}

func (w *world) between(low, high float64) float64 { return low + (high-low)*w.random.Float64() }

// during adds a cause for a time.
func (w *world) during(from, to float64, cause func(route int, e *effect)) {
	w.causes = append(w.causes, func(at float64, route int, e *effect) {
		if at >= from && at < to {
			cause(route, e)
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

// gateway stands for all those that report at one time within the second.
type gateway struct {
	phase float64
	// due holds what each later report will count, by the report's number and then by version.
	due map[int]*[3]report
}

type report struct {
	routes   [4]control.RouteTraffic
	inFlight int
}

// count adds n requests that are admitted at one time, and end after the same latency.
func (g *gateway) count(at float64, route int, n uint64, latency, queued float64, status int) {
	if n == 0 {
		return
	}
	version := blue
	if at >= 0 {
		version = green
	}
	last := int(math.Ceil(at + latency - g.phase))
	for number := int(math.Ceil(at - g.phase)); number <= last; number++ {
		if g.due[number] == nil {
			g.due[number] = new([3]report)
		}
		if number < last {
			g.due[number][version].inFlight += int(n)
		}
	}
	t := &g.due[last][version].routes[route]
	if t.Requests == 0 {
		t.Route, t.Outcomes, t.Latency = route, map[string]uint64{}, make([]uint64, control.LatencyBuckets)
	}
	t.Requests, t.Queued = t.Requests+n, t.Queued+seconds(float64(n)*queued)
	t.Latency[control.LatencyBucket(seconds(latency))] += n
	t.Statuses[status/100-1] += n
	age := control.Age(seconds(at))
	switch status {
	case 503:
		t.Outcomes["refused"] += n
	case 500:
		t.Runs.Errors[age] += n
		fallthrough
	default:
		t.Runs.All[age] += n
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// admit sends a gateway its share of one tick's requests, and returns the CPU that they take.
func (w *world) admit(at float64, g *gateway, part float64) (cpu float64) {
	for i, r := range w.routes {
		e := effect{load: 1, cpu: 1}
		for _, cause := range w.causes {
			cause(at, i, &e)
		}
		offered := r.rate * e.load * part * tick
		ran, failing := offered*(1-e.refused), min(e.errors, 1)
		latency := r.latency*math.Exp(0.3*w.random.NormFloat64()) + e.delay + e.queued
		g.count(at, i, w.poisson(offered*e.refused), 3, 3, 503)
		g.count(at, i, w.poisson(ran*failing), 0.001+e.errorAfter+e.queued, e.queued, 500)
		g.count(at, i, w.poisson(ran*(1-failing)), latency, e.queued, 200)
		cpu += 0.001 * ran * e.cpu
	}
	return cpu
}

// run returns the verdict and its time.
func (w *world) run() (judge.Verdict, float64) {
	program := &control.Program{Routes: []control.Route{{Pattern: "/busy"}, {Pattern: "/other"}, {Pattern: "/slow"}, {Pattern: "/rare"}}}
	gateways := make([]gateway, min(w.machines, 4))
	for i := range gateways {
		gateways[i] = gateway{phase: w.random.Float64(), due: map[int]*[3]report{}}
	}
	names := make([]judge.Machine, w.machines)
	for i := range names {
		names[i] = judge.Machine{Name: fmt.Sprint("m", i), Up: true}
	}
	j, logged, cpu := new(judge.Judge), judge.Notes{}, make([]float64, len(gateways))
	for step := -int(history / tick); ; step++ {
		at := float64(step) * tick
		now := clock.Time(time.Hour + seconds(at))
		leaderless := w.election != 0 && at >= w.election && at < w.election+2
		for i := range gateways {
			g := &gateways[i]
			cpu[i] += w.admit(at, g, 1/float64(len(gateways)))
			number := int(math.Floor(at - g.phase))
			if reports := g.due[number]; reports != nil && !leaderless {
				for version, r := range reports {
					routes := slices.DeleteFunc(r.routes[:], func(t control.RouteTraffic) bool { return t.Requests == 0 })
					j.Report(now, program, control.Profile{Version: uint64(version), Routes: routes, InFlight: r.inFlight}, seconds(cpu[i]))
				}
				cpu[i] = 0
			}
			delete(g.due, number)
		}
		if leaderless {
			j = &judge.Judge{Inherited: logged}
		}
		if leaderless || at < -10 || step%4 != 0 {
			continue
		}
		fleet := judge.Fleet{Version: green, Machines: slices.Clone(names)}
		for _, fault := range w.faults {
			fault(at, &fleet)
		}
		if j.Observe(now, fleet); step%20 == 0 {
			logged = j.Notes(now, blue, green)
		}
		if at < 0 {
			continue
		}
		if j.Watching() == 0 {
			j.Begin(now, blue, green, w.watch)
		}
		if verdict := j.Decide(now); verdict.Result != "" {
			return verdict, at
		}
	}
}
