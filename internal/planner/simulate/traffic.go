package simulate

import (
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/trial/workload"
)

// The simulated machines' costs, in microseconds. They differ from the planner's
// assumptions on purpose, and methods cost more than their samples say.
const (
	gatewayCPU    = 130
	localEntryCPU = 45
	callCPU       = 110 // at both ends together
	byteCPU       = 0.003
	stateCPU      = 40
	unsampled     = 1.15
	roundTrip     = 1000
	samples       = 40 // of latency, each second
)

// Second is what one second's traffic cost.
type Second struct {
	// Remote is each route's remote calls for a request. MeanRemote and Hops are
	// over all requests.
	Remote           []float64
	MeanRemote, Hops float64
	// Busiest is the busiest machine's CPU use over the mean, and CPU the
	// microseconds of all machines for a request.
	Busiest, CPU float64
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
	profile control.Profile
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
	f.visits = map[int][]float64{}
	f.profile.Version = c.Release.Version
	for _, m := range c.Machines {
		if m.Down {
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
	if total(parts) == 0 {
		copy(parts, f.holders[module])
	}
	all := max(total(parts), 1e-9)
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
		return 1 / max(total(f.holders[module]), 1)
	}
	return 1
}

func total(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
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
	second, gateways, requests := Second{Remote: make([]float64, len(c.Mix))}, make([]float64, len(f.up)), 0.0
	for r, weight := range c.Mix {
		if n := float64(c.noisy(c.Rate * weight / total(c.Mix))); n > 0 {
			runs, hops := f.enter(r, n, gateways)
			remote := f.follow(r, runs)
			second.Remote[r], second.MeanRemote, second.Hops, requests = remote/n, second.MeanRemote+remote, second.Hops+hops, requests+n
		}
	}
	for i, m := range f.up {
		starting := min(m.startCPU, m.startCores())
		m.busy, m.startCPU = gateways[i]/1e6+starting+c.Idle, m.startCPU-starting
	}
	for s, members := range f.members {
		for i, m := range members {
			m.busy += f.cpu[s] / 1e6 / float64(len(members)) * f.skew(s, i)
		}
	}
	for i := 0; i < len(f.up); i += 7 {
		f.up[i].busy *= 1 + c.Slowness
	}
	failed := f.censor()
	var used, cores float64
	for i, m := range f.up {
		used, cores, second.Busiest = used+m.busy, cores+m.Cores, max(second.Busiest, m.busy/m.Cores)
		// A gateway refuses what would queue for more than a second.
		m.backlog = min(max(0, m.backlog+m.busy/m.Cores-1), 1)
		cpu := min(m.Cores, m.busy*(1+0.03*c.random.NormFloat64()))
		if c.Staggered {
			late := cpu * float64(i) / float64(len(f.up))
			cpu, m.unreported = cpu-late+m.unreported, late
		}
		report := control.Report{Elapsed: time.Second, CPU: workload.Seconds(cpu)}
		if i == 0 {
			report.Profiles = []control.Profile{f.profile}
		}
		c.Planner.Observe(c.Now, m.Name, report)
	}
	if requests > 0 {
		c.Last = Second{
			second.Remote, second.MeanRemote / requests, second.Hops / requests,
			second.Busiest * cores / used, used * 1e6 / requests, failed / requests,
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
	byHome, each := map[int][]float64{}, requests/float64(len(f.up))
	for i, home := range f.homes {
		if byHome[home] == nil {
			byHome[home] = f.entryTargets(home, route)
		}
		gateways[i] += each * gatewayCPU * f.Network
		for s, part := range byHome[home] {
			runs[s] += each * part
			stays := 0.0
			if s == home {
				stays = f.localPart(s, f.Release.Program.Routes[route].Module)
			}
			hops += each * part * (1 - stays)
			half := each * part * (stays*localEntryCPU + (1-stays)*callCPU) * f.Network / 2
			gateways[i], f.cpu[s] = gateways[i]+half, f.cpu[s]+half
		}
	}
	f.profile.Routes = append(f.profile.Routes, control.RouteTraffic{Route: route, Requests: uint64(requests), Hops: uint64(hops)})
	return runs, hops
}

func (f *fabric) entryTargets(home, route int) []float64 {
	return f.targets(f.Release.Program.Routes[route].Module, f.Plan.Routes.Shapes[home].Entries[route])
}

// follow spreads a route's calls over the shapes, and returns the remote ones.
func (f *fabric) follow(route int, entered []float64) (remote float64) {
	entry := f.Workload.Routes[route].Method
	f.visits[route] = make([]float64, len(f.members))
	runs := map[*workload.Method][]float64{entry: entered}
	for _, method := range callersFirst(entry) {
		from := method.Index
		if method == entry {
			from = control.Handler
		}
		f.profile.Costs = append(f.profile.Costs, control.Cost{
			Route: route, Method: from, Samples: 1,
			CPU: workload.Millis(method.CPUMicros * (0.5 + f.random.Float64()) / 1000),
		})
		for s, n := range runs[method] {
			f.cpu[s] += n * f.work(method)
			f.visits[route][s] = max(f.visits[route][s], n/total(entered))
		}
		for _, call := range method.Calls {
			module := f.moduleOf[call.Method.Index]
			if runs[call.Method] == nil {
				runs[call.Method] = make([]float64, len(f.members))
			}
			var made, left float64
			for s, n := range runs[method] {
				n *= float64(call.Times*call.Percent) / 100
				local := n * f.localPart(s, module)
				runs[call.Method][s] += local
				f.cpu[s] += (n - local) * f.halfCall(call.Method)
				made, left = made+n, left+n-local
			}
			for s, part := range f.targets(module, f.calls[[2]int{route, call.Method.Index}]) {
				runs[call.Method][s] += left * part
				f.cpu[s] += left * part * f.halfCall(call.Method)
			}
			remote += left
			edge := control.Edge{
				Route: route, From: from, To: call.Method.Index,
				Calls: uint64(made + f.random.Float64()), Remote: uint64(left + f.random.Float64()),
			}
			if edge.Bytes = edge.Calls * uint64(call.Method.RequestBytes+call.Method.ResponseBytes); call.Parallel {
				edge.Overlapped = edge.Calls * uint64(call.Times-1) / uint64(call.Times)
			}
			f.profile.Edges = append(f.profile.Edges, edge)
		}
	}
	return remote
}

func (f *fabric) work(method *workload.Method) float64 {
	if method.State != nil {
		return method.CPUMicros*unsampled + stateCPU*f.Network
	}
	return method.CPUMicros * unsampled
}

func (f *fabric) halfCall(method *workload.Method) float64 {
	return (callCPU*f.Network + byteCPU*float64(method.RequestBytes+method.ResponseBytes)) / 2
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
