package search

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const packAttempts = 200

// Pack returns a legal layout made without regard to traffic, or says why there
// is none. Since any module may turn out to be the busy one, it has few
// kinds, with equal counts. The modules in entries, at which requests
// arrive, go on every machine if that takes no further kind.
func Pack(rules *layout.Rules, entries layout.Set, random *rand.Rand) (layout.Layout, error) {
	if err := diagnose(rules); err != nil {
		return nil, err
	}
	order := rules.LargestFirst(rules.Everything())
	for attempt := 0; ; attempt++ {
		bins, left := fill(rules, order, layout.Set{})
		if left < 0 {
			return spread(rules, order, bins, entries), nil
		}
		if attempt == packAttempts {
			if bins, ok := packExactly(rules); ok {
				return replicate(rules, bins), nil
			}
			module := rules.Modules[left]
			return nil, fmt.Errorf("found no room for module %s (%s) beside the others: the modules need %s of the %s on %d machines; add a machine or memory, or relax a constraint",
				module.Name, mib(module.Memory), mib(rules.Memory(rules.Everything())), mib(rules.Capacity()), rules.Machines())
		}
		// The module that was left over gets an earlier turn, and others are stirred.
		at := slices.Index(order, left)
		order = slices.Insert(slices.Delete(order, at, at+1), random.IntN(at+1), left)
		i, j := random.IntN(len(order)), random.IntN(len(order))
		order[i], order[j] = order[j], order[i]
	}
}

// spread makes a layout of the whole fleet, given an order that packs into bins.
// People tend to list together the modules that work together, so the program's own
// order is used instead if it needs at most one kind more.
func spread(rules *layout.Rules, order []int, bins layout.Layout, entries layout.Set) layout.Layout {
	declared := rules.Everything().List()
	if near, left := fill(rules, declared, layout.Set{}); left < 0 && len(near) <= len(bins)+1 {
		order, bins = declared, near
	}
	if rules.Tight() {
		return replicate(rules, bins) // regrouping will need the spare memory
	}
	if wider, left := fill(rules, order, commonModules(rules, entries)); left < 0 && len(wider) == len(bins) {
		bins = wider
	}
	return replicate(rules, topUp(rules, bins, entries))
}

// diagnose finds the causes of failure that can be named exactly.
func diagnose(rules *layout.Rules) error {
	if rules.Machines() == 0 {
		return fmt.Errorf("no machine is available")
	}
	for m, module := range rules.Modules {
		largest := int64(-1)
		for _, class := range rules.Classes {
			if class.Allowed.Has(m) {
				largest = max(largest, class.Memory)
			}
		}
		if largest < 0 {
			return fmt.Errorf("no machine has the label that module %s requires", module.Name)
		}
		if module.Memory > largest {
			return fmt.Errorf("module %s holds %s, but no machine that may run it gives a version more than %s",
				module.Name, mib(module.Memory), mib(largest))
		}
	}
	if need := rules.Memory(rules.Everything()); need > rules.Capacity() {
		return fmt.Errorf("the modules hold %s in all, but the %d machines give a version only %s; add machines or memory",
			mib(need), rules.Machines(), mib(rules.Capacity()))
	}
	return rules.CheckIsolated()
}

func mib(bytes int64) string { return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20)) }

// copiable reports whether module m may go on any number of machines unasked.
func copiable(rules *layout.Rules, m int) bool {
	module := rules.Modules[m]
	return !module.Keyed && !module.Isolated && module.Limit >= rules.Machines()
}

// commonModules returns as many of the modules as every machine can hold.
func commonModules(rules *layout.Rules, modules layout.Set) (common layout.Set) {
	for _, m := range slices.Backward(rules.LargestFirst(modules)) {
		more, fits := common.Or(layout.SetOf(m)), copiable(rules, m)
		for c := range rules.Classes {
			fits = fits && rules.Fits(c, more)
		}
		if fits {
			common = more
		}
	}
	return common
}

// topUp fills the bins' spare memory with entries, and then with the smallest
// modules, which save the most calls for their size.
func topUp(rules *layout.Rules, bins layout.Layout, entries layout.Set) layout.Layout {
	order := append(rules.LargestFirst(rules.Everything()), rules.LargestFirst(entries)...)
	for b := range bins {
		for _, m := range slices.Backward(order) {
			if more := bins[b].Modules.Or(layout.SetOf(m)); copiable(rules, m) && rules.Fits(bins[b].Class, more) {
				bins[b].Modules = more
			}
		}
	}
	return bins
}

// blindLimit is the most replicas that a module gets before its load is known.
// Every caller connects to all of a keyed module's, and each of an isolated
// module's is a process.
func blindLimit(rules *layout.Rules, m int) int {
	module, root := rules.Modules[m], math.Sqrt(float64(rules.Machines()))
	switch {
	case module.Keyed:
		return min(module.Limit, int(3*root))
	case module.Isolated:
		return min(module.Limit, max(2, int(root*3/4)))
	}
	return module.Limit
}

// fill puts each module on the first machine with room. It returns a kind for
// each machine used, and the module that did not fit, or -1.
func fill(rules *layout.Rules, order []int, common layout.Set) (bins layout.Layout, left int) {
	used := make([]int, len(rules.Classes))
	for _, m := range order {
		one := layout.SetOf(m)
		at := slices.IndexFunc(bins, func(bin layout.Kind) bool { return rules.Fits(bin.Class, bin.Modules.Or(one)) })
		if at < 0 {
			open := -1
			for c, class := range rules.Classes {
				if used[c] < class.Machines && rules.Fits(c, common.Or(one)) && (open < 0 || class.Memory > rules.Classes[open].Memory) {
					open = c
				}
			}
			if open < 0 {
				return nil, m
			}
			used[open]++
			at, bins = len(bins), append(bins, layout.Kind{Class: open, Count: 1, Modules: common})
		}
		bins[at].Modules.Add(m)
	}
	return bins, -1
}

// replicate gives each unused machine a copy of a bin, in turn, without what the
// machine or a limit does not allow.
func replicate(rules *layout.Rules, bins layout.Layout) layout.Layout {
	result, replicas, turn := slices.Clone(bins), rules.Replicas(bins), 0
	for c, class := range rules.Classes {
		spare := class.Machines
		for _, bin := range bins {
			if bin.Class == c {
				spare--
			}
		}
		for ; spare > 0 && len(bins) > 0; spare, turn = spare-1, turn+1 {
			kind := layout.Kind{Class: c, Count: 1}
			room := class.Memory
			for m := range bins[turn%len(bins)].Modules.And(class.Allowed).All() {
				if size := rules.Modules[m].Memory; size <= room && replicas[m] < blindLimit(rules, m) {
					kind.Modules.Add(m)
					replicas[m]++
					room -= size
				}
			}
			result, _ = result.With(kind)
		}
	}
	return result.Merged()
}
