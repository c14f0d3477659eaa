package planner

import (
	"math"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const (
	// maxClasses is the number of classes above which sizes are rounded more coarsely.
	maxClasses = 12
	// unlimited stands for the memory of a machine that declares none.
	unlimited = 1 << 48
)

func moduleMemory(m control.Machine) int64 {
	if m.ModuleMemory <= 0 {
		return unlimited
	}
	return min(m.ModuleMemory, unlimited)
}

func cores(m control.Machine) float64 {
	if m.Cores > 0 && !math.IsInf(m.Cores, 0) {
		return m.Cores
	}
	return 1
}

// deriveRules works out the constraints from the program, fleet and controls.
func (p *Planner) deriveRules() {
	p.rules.Zones = p.equalZones()
	size := len(p.present) + p.expected
	for m, declared := range p.program.Modules {
		limit := size
		if declared.MaxShare > 0 {
			limit = min(limit, max(2, int(declared.MaxShare*float64(size)+1e-9)))
		}
		if declared.MaxReplicas > 0 {
			limit = min(limit, declared.MaxReplicas)
		}
		p.rules.Modules[m].Limit, p.rules.Modules[m].Apart = max(limit, 1), layout.Set{}
	}
	for _, pair := range p.controls.Apart {
		a, b := p.moduleNamed(pair[0]), p.moduleNamed(pair[1])
		if a >= 0 && b >= 0 && a != b && !p.isolated.Has(a) && !p.isolated.Has(b) {
			p.rules.Modules[a].Apart.Add(b)
			p.rules.Modules[b].Apart.Add(a)
		}
	}
	for grain := 0.02; ; grain *= 2 {
		if p.classify(grain); len(p.rules.Classes) <= maxClasses || grain > 2 {
			return
		}
	}
}

// classify groups the members that have the same labels, as far as the program
// cares, and about the same size. A class has the memory of its smallest machine.
func (p *Planner) classify(grain float64) {
	type key struct {
		memory, cores int
		allowed       layout.Set
	}
	index := map[key]int{}
	p.rules.Classes = nil
	unlabelled, labelled := p.rules.Everything(), []int{}
	for module, declared := range p.program.Modules {
		if declared.Label != "" {
			unlabelled.Remove(module)
			labelled = append(labelled, module)
		}
	}
	for _, m := range p.members {
		k := key{int(math.Floor(math.Log(float64(m.Memory)) / grain)), int(math.Floor(math.Log(cores(m.info)) / grain)), unlabelled}
		for _, module := range labelled {
			if p.hasLabelFor(m, module) {
				k.allowed.Add(module)
			}
		}
		k.allowed = k.allowed.Minus(m.barred)
		at, ok := index[k]
		if !ok {
			at, index[k] = len(index), len(index)
			p.rules.Classes = append(p.rules.Classes, layout.Class{Memory: m.Memory, Allowed: k.allowed})
		}
		class := &p.rules.Classes[at]
		class.Machines++
		class.Memory = min(class.Memory, m.Memory)
		class.Cores += (cores(m.info) - class.Cores) / float64(class.Machines)
		m.Class = at
	}
}
