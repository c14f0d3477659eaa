// Package layout states the placement problem: which layouts are legal, what
// one costs under some traffic, and how that traffic is best routed through it.
//
// A layout names no machine. It is a few kinds of machine and a count of each,
// so nothing here grows with the fleet.
package layout

import (
	"cmp"
	"fmt"
	"slices"
)

// MaxIsolated is the most isolated modules on one machine. A node has 32 ports
// for the processes of two versions.
const MaxIsolated = 15

// Module is what placement needs to know of a module.
type Module struct {
	Name   string
	Memory int64
	// Start is the seconds that a replica takes to start.
	Start           float64
	Keyed, Isolated bool
	// Limit is the most machines that may run it.
	Limit int
	// Apart holds the modules with which it may not share a process.
	Apart Set
}

// Class is a group of interchangeable machines.
type Class struct {
	Machines int
	Memory   int64
	Cores    float64
	// Allowed holds the modules whose label these machines have.
	Allowed Set
}

// Kind is some machines of one class that run the same modules: each isolated
// one in a process of its own, and the rest in one process.
type Kind struct {
	Class, Count int
	Modules      Set
	// Speed is the mean of its machines' speeds, where the fleet's mean is 1. It is 0 if
	// the machines have not been chosen, which counts as 1.
	Speed float64
}

func (k *Kind) speed() float64 { return cmp.Or(k.Speed, 1) }

// Power returns the work that all of a kind's machines can do, in mean cores.
func (r *Rules) Power(k *Kind) float64 {
	return float64(k.Count) * r.Classes[k.Class].Cores * k.speed()
}

// Alike returns l as it would be on machines of one speed.
func (l Layout) Alike() Layout {
	l = slices.Clone(l)
	for k := range l {
		l[k].Speed = 0
	}
	return l
}

// Layout accounts for every machine of every class.
type Layout []Kind

// Rules holds the constraints on a layout.
type Rules struct {
	Modules []Module
	Classes []Class
	// Zones is the number of equal parts into which each kind should divide. Below 2 it asks for nothing.
	Zones int
}

// Machines returns the size of the fleet.
func (r *Rules) Machines() (n int) {
	for _, class := range r.Classes {
		n += class.Machines
	}
	return n
}

// Everything returns the set of all modules.
func (r *Rules) Everything() (all Set) {
	for m := range r.Modules {
		all.Add(m)
	}
	return all
}

// Memory returns what the modules hold together.
func (r *Rules) Memory(modules Set) (total int64) {
	for m := range modules.All() {
		total += r.Modules[m].Memory
	}
	return total
}

// Capacity returns the module memory of the whole fleet.
func (r *Rules) Capacity() (total int64) {
	for _, class := range r.Classes {
		total += class.Memory * int64(class.Machines)
	}
	return total
}

// Fits reports whether one machine of a class may run all of the modules.
func (r *Rules) Fits(class int, modules Set) bool {
	c := &r.Classes[class]
	if r.Memory(modules) > c.Memory || !modules.Minus(c.Allowed).Empty() {
		return false
	}
	isolated := 0
	for m := range modules.All() {
		module := &r.Modules[m]
		if module.Isolated {
			isolated++
		}
		if !module.Apart.Empty() && !module.Apart.And(modules).Empty() {
			return false
		}
	}
	return isolated <= MaxIsolated
}

// CheckIsolated returns an error if some isolated modules are too many for the machines that may run them.
func (r *Rules) CheckIsolated() error {
	var isolated Set
	for m, module := range r.Modules {
		if module.Isolated {
			isolated.Add(m)
		}
	}
	for m := range isolated.All() {
		// The rivals are those that may run nowhere that m may not.
		rivals, machines := isolated, 0
		for _, class := range r.Classes {
			if class.Allowed.Has(m) {
				machines += class.Machines
			} else if class.Machines > 0 {
				rivals = rivals.Minus(class.Allowed)
			}
		}
		if need := (rivals.Len() + MaxIsolated - 1) / MaxIsolated; machines > 0 && need > machines {
			return fmt.Errorf("a machine runs at most %d isolated modules, so these %d need %d machines, and only %d may run them; add a machine, or isolate fewer",
				MaxIsolated, rivals.Len(), need, machines)
		}
	}
	return nil
}

// Replicas returns the number of machines that run each module.
func (r *Rules) Replicas(l Layout) []int {
	replicas := make([]int, len(r.Modules))
	for _, kind := range l {
		for m := range kind.Modules.All() {
			replicas[m] += kind.Count
		}
	}
	return replicas
}

// Check returns the first rule that l breaks, or nil.
func (r *Rules) Check(l Layout) error {
	for _, kind := range l {
		if !r.Fits(kind.Class, kind.Modules) {
			return fmt.Errorf("one machine cannot run all of %v", r.Names(kind.Modules))
		}
	}
	for m, n := range r.Replicas(l) {
		if module := r.Modules[m]; n < 1 || n > module.Limit {
			return fmt.Errorf("module %s has %d replicas, and must have 1 to %d", module.Name, n, module.Limit)
		}
	}
	return nil
}

// LargestFirst lists the modules by their memory.
func (r *Rules) LargestFirst(modules Set) []int {
	order := modules.List()
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(r.Modules[b].Memory, r.Modules[a].Memory) })
	return order
}

// Tight reports whether there is too little memory for two replicas of everything.
func (r *Rules) Tight() bool {
	const packable = 0.92
	return 2*float64(r.Memory(r.Everything())) > packable*float64(r.Capacity())
}

// Names returns the names of the modules.
func (r *Rules) Names(modules Set) []string {
	names := make([]string, 0, modules.Len())
	for m := range modules.All() {
		names = append(names, r.Modules[m].Name)
	}
	return names
}

// Merged returns l with equal kinds joined and those without machines left out.
func (l Layout) Merged() Layout {
	var merged Layout
	for _, kind := range l {
		merged, _ = merged.With(kind)
	}
	return merged
}

// With adds kind's machines to l, in place, and returns the index of their kind,
// or -1 if there are none.
func (l Layout) With(kind Kind) (Layout, int) {
	if kind.Count == 0 {
		return l, -1
	}
	for k := range l {
		if l[k].Class == kind.Class && l[k].Modules == kind.Modules {
			if l[k].Count += kind.Count; l[k].Speed != kind.Speed {
				l[k].Speed = l[k].speed() + (kind.speed()-l[k].speed())*float64(kind.Count)/float64(l[k].Count)
			}
			return l, k
		}
	}
	return append(l, kind), len(l)
}

// A changing machine is out of routing for changeSeconds, and waits for its
// slowest module. The others start meanwhile, but each takes some of its CPU.
const (
	changeSeconds = 2
	startSeconds  = 0.05
	startOverlap  = 0.2
)

// ChangeCost returns the seconds of one machine's time that it takes to turn one
// set of modules into another.
func (r *Rules) ChangeCost(from, to Set) float64 {
	if from == to {
		return 0
	}
	var slowest, total float64
	for m := range to.Minus(from).All() {
		slowest = max(slowest, r.Modules[m].Start)
		total += r.Modules[m].Start*startOverlap + startSeconds
	}
	return changeSeconds + slowest + total
}
