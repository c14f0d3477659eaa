package simulate

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
)

// machineMiB is the module memory of a generated workload's machine.
const machineMiB = 1600

// Spec says what to generate.
type Spec struct {
	Seed    uint64
	Modules int
	// Machines is how many machines' memory the modules fill together.
	Machines float64
	// Plain leaves out keys, isolation and replica limits.
	Plain bool
}

type object = map[string]any

// generator builds a workload. A method calls only methods made before it, so
// methods form no cycle, though modules do.
type generator struct {
	Spec
	*rand.Rand
	modules []object
	methods []generated
	hubs    int
}

type generated struct {
	name string
	// calls is the expected number of runs that one call of it makes.
	calls float64
	// called is set once something calls it.
	called bool
}

// Generate returns a workload file. It has hubs, deep chains, cycles of modules,
// big payloads, rare routes and modules that nothing calls. Its traffic has two
// phases, with different mixes, and a rollout in the first.
func Generate(spec Spec) []byte {
	g := &generator{Spec: spec, Rand: rand.New(rand.NewPCG(spec.Seed, 1)), hubs: max(1, spec.Modules/10)}
	routes := min(max(2, spec.Modules/7), 14)
	g.addModules()
	inner := spec.Modules - routes - spec.Modules/12
	for m := range inner {
		g.addMethod(m, m >= g.hubs && g.IntN(5) < 3, 12)
		if m > g.hubs && g.IntN(7) == 0 {
			g.addMethod(g.hubs+g.IntN(m-g.hubs), true, 12) // an earlier module calls back
		}
	}
	var entries []object
	for r := range routes {
		entry := g.addMethod(inner+r, true, 45)
		entries = append(entries, object{"name": fmt.Sprintf("r%d", r), "entry": entry, "keyed": r%3 == 0})
	}
	for m := inner + routes; m < spec.Modules; m++ {
		g.addMethod(m, false, 0)
	}
	if !spec.Plain {
		g.constrain(inner)
	}
	file, err := json.MarshalIndent(object{
		"name":    fmt.Sprintf("generated_%d_%d", spec.Modules, spec.Seed),
		"machine": object{"cores": 1, "module_memory_mib": machineMiB},
		"modules": g.modules, "routes": entries,
		"traffic": object{"peak_per_machine": 400, "keys": 100000, "zipf": 0.9, "phases": []object{
			{"seconds": 100, "load": 1, "mix": g.mix(routes)},
			{"seconds": 80, "load": 1, "mix": g.mix(routes)},
		}},
		"events": []object{{"at_s": 50, "do": "rollout", "schema": "same"}},
	}, "", " ")
	if err != nil {
		panic(err) // it holds only strings and finite numbers
	}
	return file
}

func (g *generator) addModules() {
	sizes, total := make([]float64, g.Modules), 0.0
	for m := range sizes {
		if sizes[m] = math.Exp(1.1 * g.NormFloat64()); m < g.hubs {
			sizes[m] /= 3
		}
		total += sizes[m]
	}
	for m, size := range sizes {
		mib := min(max(1, math.Floor(size/total*g.Machines*machineMiB)), 0.45*machineMiB)
		g.modules = append(g.modules, object{
			"name": fmt.Sprintf("m%d", m), "memory_mib": mib, "start_ms": min(4000, 6*mib), "methods": []object{},
		})
	}
}

// addMethod adds a method to a module, with calls that make at most budget runs.
func (g *generator) addMethod(module int, calls bool, budget float64) string {
	methods := g.modules[module]["methods"].([]object)
	method := object{
		"name": fmt.Sprintf("f%d", len(methods)), "cpu_us": math.Ceil(math.Exp(2 + 0.9*g.NormFloat64())),
		"request_bytes": 32 * g.IntN(16), "response_bytes": 32 * g.IntN(48),
	}
	if g.IntN(20) == 0 {
		method["response_bytes"] = 16384 << g.IntN(3)
	}
	made := generated{name: fmt.Sprintf("m%d.%s", module, method["name"]), calls: 1}
	var list []object
	for want := 1 + g.IntN(3) + int(budget)/9; calls && want > 0; want-- {
		callee := g.callee()
		times, percent := 1, 100
		if g.IntN(4) == 0 {
			times = 2 + g.IntN(4)
		}
		if g.IntN(5) == 0 {
			percent = 5 + g.IntN(70)
		}
		if runs := callee.calls * float64(times*percent) / 100; made.calls+runs <= budget {
			made.calls += runs
			callee.called = true
			list = append(list, object{"to": callee.name, "times": times, "percent": percent, "parallel": times > 1 && g.IntN(3) == 0})
		}
	}
	if list != nil {
		method["calls"] = list
	}
	g.modules[module]["methods"] = append(methods, method)
	g.methods = append(g.methods, made)
	return made.name
}

// callee picks a hub, the newest method that has no caller, which makes chains, or
// any method.
func (g *generator) callee() *generated {
	switch roll := g.IntN(10); {
	case roll < 2:
		return &g.methods[g.IntN(g.hubs)]
	case roll < 8:
		for i := len(g.methods) - 1; i >= 0; i-- {
			if !g.methods[i].called && g.IntN(3) > 0 {
				return &g.methods[i]
			}
		}
	}
	return &g.methods[g.IntN(len(g.methods))]
}

func (g *generator) constrain(inner int) {
	for _, module := range g.modules[g.hubs:inner] {
		switch g.IntN(30) {
		case 0, 1:
			module["sharded"] = true
		case 2:
			module["isolated"] = true
		case 3, 4:
			module["max_share"] = 0.1 * float64(1+g.IntN(3))
		}
	}
}

func (g *generator) mix(routes int) object {
	mix := object{}
	for r, rank := range g.Perm(routes) {
		mix[fmt.Sprintf("r%d", r)] = math.Ceil(100 / math.Pow(float64(rank+1), 1.5))
	}
	return mix
}
