package judge_test

import (
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// This part of the model samples a version's costs as processes do, and adds the noise of real hosts.
// Its figures follow those of a trial of Larkspur on a shared host (journal/sequential-judge.md).
const (
	// A request's modules use moduleCPU seconds, the rest of its processes runtimeCPU, and its node nodeCPU.
	moduleCPU, runtimeCPU, nodeCPU = 0.0005, 0.0004, 0.00035
	// inModules is the part of a route's usual latency that is spent there.
	inModules = 0.6
)

// meter holds a gateway's usage so far, and each route's requests since its last report.
type meter struct {
	usage  [3]float64
	routes [3][][]costly
}

// costly is some requests that each used the same CPU, and spent the same time in modules.
type costly struct{ requests, cpu, took float64 }

func (m *meter) count(version control.Version, e *effect, requests, took float64) {
	cpu := moduleCPU * e.work * e.host
	for len(m.routes[version]) <= e.route {
		m.routes[version] = append(m.routes[version], nil)
	}
	m.routes[version][e.route] = append(m.routes[version][e.route], costly{requests, cpu, took})
	m.usage[0] += requests * nodeCPU * e.node
	m.usage[version] += requests * (cpu + runtimeCPU*e.host)
}

// sample adds one request of each route to a report, for each machine that it stands for, up to four.
func (w *world) sample(m *meter, report *control.Report, machines int) {
	report.Usage = control.Usage{0: time.Second + seconds(m.usage[0]), blue: seconds(m.usage[blue]), green: seconds(m.usage[green])}
	machines = min(machines, 4)
	for i := range report.Profiles {
		p := &report.Profiles[i]
		for route, all := range m.routes[p.Version] {
			var requests float64
			for _, r := range all {
				requests += r.requests
			}
			p.Routes = append(p.Routes, control.RouteTraffic{Route: route, Requests: uint64(requests)})
			for range min(machines, len(all)) {
				r, n := w.pick(all, requests), uint64(max(requests/float64(machines), 1))
				cpu := r.cpu * math.Exp(0.3*w.noise.NormFloat64())
				took := r.took*math.Exp(0.15*w.noise.NormFloat64()) + cpu - r.cpu
				p.Costs = append(p.Costs, control.Cost{Route: route, Method: control.Handler, Samples: 1, Entered: n, CPU: seconds(cpu)})
				p.Times = append(p.Times, control.RouteTime{Route: route, Samples: 1, Requests: n, Parts: []control.TimePart{{Time: seconds(took * float64(n))}}})
			}
		}
	}
	clear(m.routes[:])
}

func (w *world) pick(all []costly, requests float64) costly {
	left := requests * w.noise.Float64()
	for _, r := range all {
		if left -= r.requests; left < 0 {
			return r
		}
	}
	return all[0]
}

// drift returns a factor that wanders around 1, and forgets its past in about a minute. Spread is the deviation of its logarithm.
func (w *world) drift(spread float64) func(at float64) float64 {
	const keeps = 1 - 1.0/60
	logs := []float64{spread * w.noise.NormFloat64()}
	for range 200 {
		logs = append(logs, keeps*logs[len(logs)-1]+spread*math.Sqrt(1-keeps*keeps)*w.noise.NormFloat64())
	}
	return func(at float64) float64 { return math.Exp(logs[int(at+history)]) }
}

// noisy gives all hosts one drift, so that no machine can stand as a control for another. Their nodes follow it only in part, and
// work harder around a cut. Hosts stall, alone or together, and may lose requests then. The new placement adds or saves a hop.
func (w *world) noisy() {
	host, node, store, hop := w.drift(0.15), w.drift(0.05), w.drift(0.4), w.between(-0.0007, 0.0007)
	w.during(-never, never, func(e *effect) {
		e.host *= host(e.at)
		e.node *= math.Pow(host(e.at), 0.7) * node(e.at)
		e.outside += 0.002 * store(e.at)
	})
	w.during(0, never, func(e *effect) { e.outside += hop })
	w.during(-20, 12, func(e *effect) { e.node *= 1.2 })
	type stall struct {
		tick, gateway int
		length, loses float64
	}
	var stalls []stall
	for at := -history; at < 70; at += w.noise.ExpFloat64() {
		loses := []float64{0, 0, 0, 0, 0, 0, 0, 0, 0, 0.2}[w.noise.IntN(10)]
		stalls = append(stalls, stall{int(math.Round(at / tick)), w.noise.IntN(4) - 1, w.between(0.02, 0.1), loses})
	}
	w.during(-never, never, func(e *effect) {
		i, found := slices.BinarySearchFunc(stalls, int(math.Round(e.at/tick)), func(s stall, tick int) int { return s.tick - tick })
		if found && (stalls[i].gateway < 0 || stalls[i].gateway == e.gateway) {
			e.delay, e.queued, e.errors = e.delay+stalls[i].length/4, e.queued+stalls[i].length/4, e.errors+stalls[i].loses
		}
	})
}
