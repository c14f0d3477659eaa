package profile

import (
	"math"
	"slices"

	"github.com/placewell/placewell/internal/base/floats"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Saved is a Profile by names, so that another version can take what still applies.
type Saved struct {
	Routes []SavedRoute
	// Methods names the indexes that Routes, MethodCPU and MethodOperations use. The last may be empty.
	Methods                     []string
	MethodCPU, MethodOperations []float64
	// Requests is how many the Regimes were taken from.
	Requests float64
	// Assumed is how many more must come before the Regimes are doubted.
	Assumed float64 `cbor:",omitempty" json:",omitempty"`
	// Regimes have a share for each of Routes.
	Regimes []regime
	// Call, Evidence, Idle and Extra are the calibration.
	Call, Evidence, Idle float64
	Extra                map[string]float64
}

// SavedRoute is one route's call graph.
type SavedRoute struct {
	Pattern                                string
	Requests, Done, CPU, Operations, Keyed float64
	// Edges holds from, to, calls, overlapped calls and bytes.
	Edges [][5]float32
}

// inheritedRequests caps the weight of a saved graph, so that what a new version
// does differently soon shows.
const inheritedRequests = 2000

// Save returns what a later Profile can start from.
func (p *Profile) Save() Saved {
	s := Saved{Call: p.costs.call, Evidence: p.costs.evidence, Idle: p.costs.idle, Extra: map[string]float64{}, Requests: p.mixes.requests, Assumed: p.mixes.assumed}
	for m, module := range p.program.Modules {
		s.Extra[module.Name] = p.costs.extra[m]
	}
	for i, method := range p.program.Methods {
		s.Methods = append(s.Methods, method.Name)
		s.MethodCPU = append(s.MethodCPU, p.methods[i].mean())
		s.MethodOperations = append(s.MethodOperations, p.methods[i].operations())
	}
	for r := range p.routes {
		route := &p.routes[r]
		saved := SavedRoute{
			Pattern: p.program.Routes[r].Pattern, Requests: route.requests, Done: route.done,
			CPU: route.handler.mean(), Operations: route.handler.operations(), Keyed: route.keyed,
		}
		for _, key := range route.sortedEdges() {
			c := route.edges[key]
			saved.Edges = append(saved.Edges, [5]float32{
				float32(key.From), float32(key.To), float32(c.Calls), float32(c.Overlapped), float32(c.Bytes),
			})
		}
		s.Routes = append(s.Routes, saved)
	}
	for _, r := range p.mixes.regimes {
		if p.Informed() {
			s.Regimes = append(s.Regimes, regime{slices.Clone(r.Shares), r.Visits, r.Absent})
		}
	}
	return s
}

// Load takes into an empty Profile all of s that its program has names for.
func (p *Profile) Load(s Saved) {
	const weight = 20
	// A manager of v0.5.0 could log a calibration that is not a number. It is then measured again.
	if s.Call > 0 && finite(s.Call+s.Idle+s.Evidence) {
		p.costs.call, p.costs.idle, p.costs.evidence = s.Call, s.Idle, s.Evidence
	}
	for m, module := range p.program.Modules {
		if extra := s.Extra[module.Name]; finite(extra) {
			p.costs.extra[m] = extra
		}
	}
	methods := map[int]int{control.Handler: control.Handler}
	for old, name := range s.Methods {
		if i := slices.IndexFunc(p.program.Methods, func(m control.Method) bool { return m.Name == name }); i >= 0 &&
			within(s.MethodCPU, old) {
			methods[old] = i
			if p.methods[i] = (cpuSample{Runs: weight, Micros: weight * s.MethodCPU[old]}); within(s.MethodOperations, old) {
				p.methods[i].Operations = weight * s.MethodOperations[old]
			}
		}
	}
	routes := make([]int, len(p.routes))
	for r := range p.routes {
		routes[r] = slices.IndexFunc(s.Routes, func(saved SavedRoute) bool { return saved.Pattern == p.program.Routes[r].Pattern })
		if routes[r] >= 0 {
			saved := s.Routes[routes[r]]
			p.routes[r].handler, p.routes[r].keyed = cpuSample{weight, weight * saved.CPU, weight * saved.Operations}, saved.Keyed
			p.loadGraph(r, saved, methods)
		}
	}
	p.mixes.requests, p.mixes.assumed = s.Requests, s.Assumed
	p.loadRegimes(s.Regimes, routes)
}

func finite(x float64) bool { return !math.IsNaN(x) && !math.IsInf(x, 0) }

func (p *Profile) loadGraph(r int, saved SavedRoute, methods map[int]int) {
	scale := inheritedRequests / max(saved.Requests, inheritedRequests)
	p.routes[r].requests, p.routes[r].done = scale*saved.Requests, scale*saved.Done
	for _, edge := range saved.Edges {
		from, hasFrom := methods[int(edge[0])]
		to, hasTo := methods[int(edge[1])]
		if !hasFrom || !hasTo {
			continue
		}
		if counts := p.edge(r, edgeKey{from, to}); counts != nil {
			*counts = edgeCounts{Calls: scale * float64(edge[2]), Overlapped: scale * float64(edge[3]), Bytes: scale * float64(edge[4])}
		}
	}
}

// loadRegimes takes saved regimes, given each route's saved index. The one in
// force also fills the window, so that a burst is not mistaken for the norm.
func (p *Profile) loadRegimes(regimes []regime, routes []int) {
	h := &p.mixes
	for _, saved := range regimes {
		shares := make([]float64, len(routes))
		for r, old := range routes {
			if within(saved.Shares, old) {
				shares[r] = saved.Shares[old]
			}
		}
		if floats.Sum(shares) > 0 {
			h.regimes = append(h.regimes, regime{normalised(shares), saved.Visits, saved.Absent})
		}
	}
	if len(h.regimes) > 0 {
		h.periods = slices.Repeat([][]float64{slices.Clone(h.regimes[0].Shares)}, window)
		h.seconds = patientSeconds
	}
}
