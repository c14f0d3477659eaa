package search

import (
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// mutate changes the draft at random, and reports whether every kind still fits.
// Most changes move a bundle: a method's module with those that it goes on to
// call. Moving one module of a bundle alone nearly always adds remote calls, so a
// search by single modules is stuck in its first valley.
func (a *annealer) mutate() bool {
	k := a.random.IntN(len(a.draft))
	switch roll := a.random.IntN(100); {
	case roll < 35 && len(a.remotes) > 0:
		edge := a.pickRemote()
		return a.pull(edge.kind, a.bundleOf(edge.to))
	case roll < 42 && len(a.remotes) > 0:
		edge := a.pickRemote()
		return a.pull(a.split(edge.kind), a.bundleOf(edge.to))
	case roll < 50 && len(a.remotes) > 0:
		// Every caller gains if the callee's side grows, or gets a kind to itself.
		return a.found(a.bundleOf(a.pickRemote().to), -1)
	case roll < 55:
		return a.exchange(k, a.random.IntN(len(a.draft)))
	case roll < 64:
		return a.pull(k, a.anyBundle(a.random.IntN(len(a.rules.Modules))))
	case roll < 76:
		bundle := a.bundleIn(k, layout.Set{})
		a.remove(k, bundle)
		if a.random.IntN(2) == 0 {
			return a.rehome(bundle, k)
		}
		return a.pull(a.random.IntN(len(a.draft)), bundle)
	case roll < 80:
		a.remove(k, a.idle(k))
		return true
	case roll < 86:
		return a.dissolve(k)
	}
	to := a.random.IntN(len(a.draft))
	most := min(a.room(k, to), a.draft[k].Count-1)
	if most < 1 {
		return false
	}
	a.transfer(k, to, a.inZones(1+a.random.IntN(1+a.random.IntN(most)), min(a.room(k, to), a.draft[k].Count)))
	return true
}

// exchange swaps a few modules of kind k for a few of kind j, or if those are the
// same kind, for any. It gets past full machines, on which no module can go first.
func (a *annealer) exchange(k, j int) bool {
	mine, theirs := a.draft[k].Modules, a.draft[j].Modules
	if j == k && !a.Disjoint {
		theirs = a.rules.Everything()
	}
	var out, in layout.Set
	for range 1 + a.random.IntN(3) {
		if choices := theirs.Minus(mine); !choices.Empty() {
			in.Add(a.pick(choices))
		}
	}
	for range 1 + a.random.IntN(3) {
		if !mine.Empty() {
			out.Add(a.pick(mine))
		}
	}
	a.remove(k, out)
	if j != k {
		a.remove(j, in)
		a.add(j, out)
	}
	a.add(k, in)
	return a.fits(k, layout.Set{}) && a.fits(j, layout.Set{})
}

// idle returns the modules that get no work in kind k and that it need not hold.
func (a *annealer) idle(k int) (idle layout.Set) {
	if k >= len(a.used) {
		return idle
	}
	for m := range a.current[k].Modules.And(a.draft[k].Modules).Minus(a.used[k]).All() {
		if a.replicas[m]-a.draft[k].Count >= min(2, a.counted[m]) {
			idle.Add(m)
		}
	}
	return idle
}

func (a *annealer) add(k int, modules layout.Set) {
	for m := range modules.Minus(a.draft[k].Modules).All() {
		a.replicas[m] += a.draft[k].Count
	}
	a.draft[k].Modules = a.draft[k].Modules.Or(modules)
}

func (a *annealer) remove(k int, modules layout.Set) {
	for m := range modules.And(a.draft[k].Modules).All() {
		a.replicas[m] -= a.draft[k].Count
	}
	a.draft[k].Modules = a.draft[k].Modules.Minus(modules)
}

func (a *annealer) fits(k int, more layout.Set) bool {
	a.work += 25
	return a.rules.Fits(a.draft[k].Class, a.draft[k].Modules.Or(more))
}

// pull adds a bundle to kind k, and pushes out what it must to make room.
func (a *annealer) pull(k int, bundle layout.Set) bool {
	if k < 0 {
		return false
	}
	bundle = bundle.And(a.rules.Classes[a.draft[k].Class].Allowed)
	if !a.rules.Fits(a.draft[k].Class, bundle) {
		return false
	}
	// A move leaves the bundle's old home, which makes room there for an exchange.
	if move := a.random.IntN(3) == 0; move || a.Disjoint {
		from := a.random.IntN(len(a.draft))
		for j := range a.draft {
			if j != k && (a.Disjoint || j == from) {
				a.remove(j, bundle)
			}
		}
	}
	a.add(k, bundle)
	var evicted layout.Set
	if !a.fits(k, layout.Set{}) {
		a.remove(k, a.idle(k).Minus(bundle))
	}
	for !a.fits(k, layout.Set{}) {
		out := a.bundleIn(k, bundle)
		a.remove(k, out)
		evicted = evicted.Or(out)
	}
	return a.rehome(evicted.Or(bundle), k)
}

// short returns those of the modules that have lost their last or second replica.
func (a *annealer) short(modules layout.Set) (short layout.Set) {
	for m := range modules.All() {
		if a.replicas[m] < min(2, a.counted[m]) {
			short.Add(m)
		}
	}
	return short
}

// rehome finds a place, other than kind from, for those of the modules that need
// one: together if it can, and otherwise one by one.
func (a *annealer) rehome(modules layout.Set, from int) bool {
	needy := a.short(modules)
	if needy.Empty() {
		return true
	}
	if !a.Disjoint && a.random.IntN(2) == 0 && a.lodge(modules.Minus(a.draft[from].Modules).Or(needy), from) {
		return true
	}
	if a.random.IntN(4) == 0 && a.found(needy, from) || a.lodge(needy, from) {
		return true
	}
	for m := range needy.All() {
		if !a.lodge(layout.SetOf(m), from) && !a.lodge(layout.SetOf(m), -1) && a.replicas[m] == 0 {
			return false
		}
	}
	return true
}

// lodge adds the modules to some kind that has room, other than not.
func (a *annealer) lodge(modules layout.Set, not int) bool {
	first := a.random.IntN(len(a.draft))
	for i := range a.draft {
		k := (first + i) % len(a.draft)
		if k == not || a.draft[k].Count == 0 || modules.Minus(a.draft[k].Modules).Empty() {
			continue
		}
		if !a.fits(k, modules) {
			idle := a.idle(k).Minus(modules)
			if idle.Empty() || !a.rules.Fits(a.draft[k].Class, a.draft[k].Modules.Minus(idle).Or(modules)) {
				continue
			}
			a.remove(k, idle)
		}
		a.add(k, modules)
		return true
	}
	return false
}

// split makes some of kind k's machines a kind of their own, and returns it, or -1.
func (a *annealer) split(k int) int {
	kind := a.draft[k]
	if kind.Count < 2 || a.Disjoint {
		return -1
	}
	kind.Count = a.inZones(1+a.random.IntN(kind.Count-1), kind.Count-1)
	a.draft[k].Count -= kind.Count
	a.draft = append(a.draft, kind)
	return len(a.draft) - 1
}

// found makes a new kind of the modules, from another's spare machines.
func (a *annealer) found(modules layout.Set, not int) bool {
	donor := a.random.IntN(len(a.draft))
	if other := a.random.IntN(len(a.draft)); a.draft[other].Count > a.draft[donor].Count {
		donor = other
	}
	class, spare := a.draft[donor].Class, a.spare(donor)
	if spare < 1 || !a.rules.Fits(class, modules) {
		return false
	}
	if a.Disjoint && not < 0 {
		for k := range a.draft {
			a.remove(k, modules)
		}
	}
	a.draft = append(a.draft, layout.Kind{Class: class, Modules: modules})
	a.transfer(donor, len(a.draft)-1, a.inZones(min(spare, 1+a.random.IntN(2+spare/4)), spare))
	return true
}

// dissolve gives kind k's machines to another, and its modules new homes.
func (a *annealer) dissolve(k int) bool {
	to := a.random.IntN(len(a.draft))
	if to == k || a.draft[to].Class != a.draft[k].Class {
		return false
	}
	modules := a.draft[k].Modules
	a.transfer(k, to, a.draft[k].Count)
	a.draft[k].Modules = layout.Set{}
	if a.fits(to, modules) && a.random.IntN(2) == 0 {
		a.add(to, modules)
	}
	return a.rehome(modules, k)
}
