package simulate

import (
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Costs is the CPU of all but methods, in microseconds. A Call is at both ends together,
// and a request with an idempotency key costs its gateway Ledger more.
type Costs struct{ Gateway, LocalEntry, Call, Byte, State, Ledger float64 }

// They differ from the planner's assumptions on purpose.
var (
	// Loopback is for machines that share a host.
	Loopback = Costs{Gateway: 130, LocalEntry: 45, Call: 110, Byte: 0.003, State: 40}
	// Packets is for machines on which a packet costs 90 µs at each end.
	Packets = Costs{Gateway: 290, LocalEntry: 80, Call: 380, Byte: 0.01, State: 200, Ledger: 400}
)

const (
	// Methods cost unsampled times what their samples say.
	unsampled = 1.15
	// busyKeys is the part of a route's requests that do not enter at their key's owner.
	busyKeys  = 0.1
	roundTrip = 1000
	samples   = 40 // of latency, each second
)

// Second is what one second's traffic cost.
type Second struct {
	// Remote and RouteHops are for a request of each route. MeanRemote and Hops are
	// over all requests.
	Remote, RouteHops []float64
	MeanRemote, Hops  float64
	// Busiest is the busiest machine's CPU use over the mean, and CPU the
	// microseconds of all machines for a request.
	Busiest, CPU float64
	// Peak is the part of its cores that the busiest machine uses.
	Peak float64
	// Failed is the part of the requests that saturated machines shed.
	Failed float64
}

// fabric is the routing of one second.
type fabric struct {
	*Cluster
	up      []*Machine
	members [][]*Machine // by shape
	holds   [][]bool     // by shape and module
	holders [][]float64  // by module: each shape's part of its replicas
	homes   []int        // by machine of up
	calls   map[[2]int][]control.Share
	cpu     []float64         // by shape, of all its processes
	visits  map[int][]float64 // by route and shape: how often a request comes there
	// routes is by machine of up. edges and costs are by shape, of all its processes.
	routes [][]control.RouteTraffic
	edges  [][]edge
	costs  [][]cost
	// done is each route's part of the requests that were not shed, and steps its edges.
	done  map[int]float64
	steps map[int]int
}

// skew returns the work of a shape's ith member over the mean of them all.
func (f *fabric) skew(shape, i int) float64 {
	all := len(f.members[shape])
	switch hot := all / 10; {
	case !slices.ContainsFunc(f.Plan.Routes.Shapes[shape].Modules, func(m int) bool { return f.Release.Program.Modules[m].Keyed }):
		return 1
	case i < hot:
		return 1 + f.KeySkew
	default:
		return 1 - f.KeySkew*float64(hot)/float64(all-hot)
	}
}

func (c *Cluster) newFabric() *fabric {
	shapes := c.Plan.Routes.Shapes
	f := &fabric{
		Cluster: c, members: make([][]*Machine, len(shapes)),
		cpu: make([]float64, len(shapes)), calls: map[[2]int][]control.Share{},
	}
	f.visits, f.done, f.steps = map[int][]float64{}, map[int]float64{}, map[int]int{}
	f.edges, f.costs = make([][]edge, len(shapes)), make([][]cost, len(shapes))
	for _, m := range c.Machines {
		if m.Down || m.Withheld {
			continue
		}
		home := 0
		if slots := c.Plan.Slots[m.Name]; len(slots) > 0 {
			home = max(slots[0].Shape, 0)
		}
		f.up, f.homes = append(f.up, m), append(f.homes, home)
		for _, shape := range c.shapesOf(m) {
			f.members[shape] = append(f.members[shape], m)
		}
	}
	f.routes = make([][]control.RouteTraffic, len(f.up))
	for range c.Workload.Modules {
		f.holders = append(f.holders, make([]float64, len(shapes)))
	}
	for s, shape := range shapes {
		f.holds = append(f.holds, make([]bool, len(c.Workload.Modules)))
		for _, module := range shape.Modules {
			f.holds[s][module], f.holders[module][s] = true, float64(len(f.members[s]))
		}
	}
	for _, call := range c.Plan.Routes.Calls {
		f.calls[[2]int{call.Route, call.Method}] = call.Shares
	}
	return f
}

// targets returns each shape's part of the remote calls to a module.
func (f *fabric) targets(module int, shares []control.Share) []float64 {
	parts := make([]float64, len(f.members))
	for _, share := range shares {
		if len(f.members[share.Shape]) > 0 && !f.Workload.Modules[module].Sharded {
			if parts[share.Shape] += float64(share.Weight); !f.holds[share.Shape][module] {
				f.violate("calls to %s are sent to a shape without it", f.Workload.Modules[module].Name)
			}
		}
	}
	if floats.Sum(parts) == 0 {
		copy(parts, f.holders[module])
	}
	all := max(floats.Sum(parts), 1e-9)
	for s := range parts {
		parts[s] /= all
	}
	return parts
}

// localPart returns the part of the calls to a module that stay in a shape's process.
func (f *fabric) localPart(shape, module int) float64 {
	switch {
	case !f.holds[shape][module]:
		return 0
	case f.Workload.Modules[module].Sharded:
		return 1 / max(floats.Sum(f.holders[module]), 1)
	}
	return 1
}

// noisy draws a count with about the spread of a Poisson process.
func (c *Cluster) noisy(mean float64) uint64 {
	return uint64(max(0, mean+math.Sqrt(mean)*c.random.NormFloat64()+c.random.Float64()))
}

// serve sends one second's requests through the plan, and reports to the planner.
func (c *Cluster) serve() {
	f := c.newFabric()
	if len(f.up) == 0 || len(f.members) == 0 {
		return
	}
	second := Second{Remote: make([]float64, len(c.Mix)), RouteHops: make([]float64, len(c.Mix))}
	gateways, requests := make([]float64, len(f.up)), 0.0
	for r, weight := range c.Mix {
		if n := float64(c.noisy(c.Rate * weight / floats.Sum(c.Mix))); n > 0 {
			runs, hops := f.enter(r, n, gateways)
			remote := f.follow(r, runs)
			second.Remote[r], second.MeanRemote, second.Hops, requests = remote/n, second.MeanRemote+remote, second.Hops+hops, requests+n
			second.RouteHops[r] = hops / n
		}
	}
	for i, m := range f.up {
		m.starting = min(m.startCPU, m.startCores())
		m.busy, m.startCPU = gateways[i]/1e6/m.Speed+m.starting+c.Idle, m.startCPU-m.starting
	}
	profiles := map[*Machine]*control.Profile{}
	for i, m := range f.up {
		profiles[m] = &control.Profile{Version: c.Release.Version, Routes: f.routes[i]}
	}
	parts := f.shareOut()
	for i := 0; i < len(f.up); i += 7 {
		f.up[i].busy *= 1 + c.Slowness
	}
	failed := f.censor()
	for s, members := range f.members {
		for i, m := range members {
			f.report(profiles[m], s, parts[s][i], i == int(c.Now.Sub(0)/time.Second)%len(members))
		}
	}
	var used, cores float64
	for i, m := range f.up {
		used, cores, second.Busiest = used+m.busy, cores+m.Cores, max(second.Busiest, m.busy/m.Cores)
		// A gateway refuses what would queue for more than a second.
		m.backlog = min(max(0, m.backlog+m.busy/m.Cores-1), 1)
		cpu := min(m.Cores, m.busy*(1+c.Noise*c.random.NormFloat64()))
		if c.Staggered {
			late := cpu * float64(i) / float64(len(f.up))
			cpu, m.unreported = cpu-late+m.unreported, late
		}
		c.Planner.Observe(c.Now, m.Name, control.Report{Elapsed: time.Second, CPU: workload.Seconds(cpu), Profiles: []control.Profile{*profiles[m]}})
	}
	if requests > 0 {
		c.Last = Second{
			second.Remote, second.RouteHops, second.MeanRemote / requests, second.Hops / requests,
			second.Busiest * cores / used, used * 1e6 / requests, second.Busiest, failed / requests,
		}
		for range samples {
			c.Latencies = append(c.Latencies, f.sample()/1000)
		}
	}
}

// enter sends a route's requests from every gateway to its entry. It returns the
// runs on each shape, and the hops.
func (f *fabric) enter(route int, requests float64, gateways []float64) (runs []float64, hops float64) {
	runs = make([]float64, len(f.members))
	byHome, suited := map[int][]float64{}, 0.0
	weight := func(home int) float64 {
		if !f.Steered || byHome[home][home] < 0.5 {
			return 0
		}
		if intake := f.Plan.Routes.Shapes[home].Intake; f.Weighted && route < len(intake) {
			return max(float64(intake[route]), 0.01)
		}
		return 1
	}
	for _, home := range f.homes {
		if byHome[home] == nil {
			byHome[home] = f.entryTargets(home, route)
		}
		suited += weight(home)
	}
	keyed, among := f.Workload.Routes[route].Keyed, f.entersAmong(route)
	var entered float64
	for i, home := range f.homes {
		each := requests / float64(len(f.up))
		if suited > 0 {
			each = requests * weight(home) / suited
		}
		if each == 0 {
			continue
		}
		// The counts add up to the requests, however few those are.
		counts := control.RouteTraffic{Route: route, Requests: uint64(math.Round(entered+each) - math.Round(entered))}
		entered += each
		if gateways[i] += each * f.Costs.Gateway * f.Network; keyed && f.Costs.Ledger > 0 {
			gateways[i], counts.Keyed = gateways[i]+each*f.Costs.Ledger*f.Network, counts.Requests
		}
		before := hops
		for s, part := range byHome[home] {
			runs[s] += each * part
			stays := 0.0
			if s == home {
				stays = f.localPart(s, among)
			}
			hops += each * part * (1 - stays)
			half := each * part * (stays*f.Costs.LocalEntry + (1-stays)*f.Costs.Call) * f.Network / 2
			gateways[i], f.cpu[s] = gateways[i]+half, f.cpu[s]+half
		}
		counts.Hops = min(f.whole(hops-before), counts.Requests)
		f.routes[i] = append(f.routes[i], counts)
	}
	return runs, hops
}

func (f *fabric) entryTargets(home, route int) []float64 {
	return f.targets(f.entersAmong(route), f.Plan.Routes.Shapes[home].Entries[route])
}

// entersAmong returns the module on whose replicas a route's requests begin.
func (f *fabric) entersAmong(r int) int {
	if module, ok := route.EntersAt(&f.Release.Program, f.Plan.Routes, r); ok {
		return module
	}
	return f.Release.Program.Routes[r].Module
}

// follow spreads a route's calls over the shapes, and returns the remote ones.
func (f *fabric) follow(route int, entered []float64) (remote float64) {
	entry := f.Workload.Routes[route].Method
	f.visits[route] = make([]float64, len(f.members))
	runs := map[*workload.Method][]float64{entry: entered}
	arrivals := map[*workload.Method][]float64{entry: entered}
	for _, method := range callersFirst(entry) {
		from := method.Index
		if method == entry {
			from = control.Handler
		}
		for s, n := range runs[method] {
			if n > 0 {
				f.costs[s] = append(f.costs[s], cost{route, from, method, arrivals[method][s]})
			}
			f.cpu[s] += n * f.work(method)
			f.visits[route][s] = max(f.visits[route][s], n/floats.Sum(entered))
		}
		for _, call := range method.Calls {
			module := f.moduleOf[call.Method.Index]
			if runs[call.Method] == nil {
				runs[call.Method], arrivals[call.Method] = make([]float64, len(f.members)), make([]float64, len(f.members))
			}
			var left float64
			f.steps[route]++
			for s, n := range runs[method] {
				n *= float64(call.Times*call.Percent) / 100
				local := n * f.localPart(s, module)
				if method == entry && module == f.entersAmong(route) {
					local = max(local, n*(1-busyKeys)/float64(call.Times))
				}
				runs[call.Method][s] += local
				f.cpu[s] += (n - local) * f.halfCall(call.Method)
				if left += n - local; n > 0 {
					f.edges[s] = append(f.edges[s], edge{route, from, f.steps[route], call, n, n - local})
				}
			}
			for s, part := range f.targets(module, f.calls[[2]int{route, call.Method.Index}]) {
				runs[call.Method][s] += left * part
				arrivals[call.Method][s] += left * part
				f.cpu[s] += left * part * f.halfCall(call.Method)
			}
			remote += left
		}
	}
	return remote
}

func (f *fabric) work(method *workload.Method) float64 {
	if method.State != nil && method.State.MaxAge == 0 {
		return method.CPUMicros*unsampled + f.Costs.State*f.Network
	}
	return method.CPUMicros * unsampled
}

func (f *fabric) halfCall(method *workload.Method) float64 {
	return (f.Costs.Call*f.Network + f.Costs.Byte*float64(method.RequestBytes+method.ResponseBytes)) / 2
}

func callersFirst(entry *workload.Method) (order []*workload.Method) {
	var visit func(*workload.Method)
	visit = func(method *workload.Method) {
		for _, call := range method.Calls {
			if !slices.Contains(order, call.Method) {
				visit(call.Method)
			}
		}
		order = append(order, method)
	}
	visit(entry)
	slices.Reverse(order)
	return order
}
