package move

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const capacity = 100

// scatter returns a random placement that holds every module, or nil.
func scatter(rules *layout.Rules, machines int, random *rand.Rand) []layout.Set {
	sets, replicas := make([]layout.Set, machines), make([]int, len(rules.Modules))
	for round := range 1 + random.IntN(3) {
		for _, module := range rules.LargestFirst(rules.Everything()) {
			for _, i := range random.Perm(machines) {
				more := sets[i].Or(layout.SetOf(module))
				if more != sets[i] && replicas[module] < rules.Modules[module].Limit && rules.Fits(0, more) {
					sets[i] = more
					replicas[module]++
					break
				}
			}
			if round == 0 && replicas[module] == 0 {
				return nil
			}
		}
	}
	return sets
}

func running(sets []layout.Set) (machines []*Machine) {
	for _, set := range sets {
		machines = append(machines, &Machine{Memory: capacity, Want: set, Held: set, Serving: set, Running: set, Occupied: set})
	}
	return machines
}

// drawMove returns two placements of random modules. It draws others until both could be packed.
func drawMove(random *rand.Rand) (rules *layout.Rules, from, to []layout.Set) {
	for from == nil || to == nil {
		n := 2 + random.IntN(6)
		rules = &layout.Rules{}
		for left := int64(n) * (30 + random.Int64N(60)); left > 0; {
			size := min(left, 1+random.Int64N(45))
			rules.Modules = append(rules.Modules, layout.Module{Memory: size, Limit: 1 + random.IntN(3*n)})
			left -= size
		}
		rules.Classes = []layout.Class{{Machines: n, Memory: capacity, Allowed: rules.Everything()}}
		from, to = scatter(rules, n, random), scatter(rules, n, random)
	}
	return rules, from, to
}

// Whatever the two placements, and however slowly machines obey, a move keeps every
// rule at every step, and comes to an end. Some arrive, and the others say that they are stuck.
func TestEveryStepIsSafeAndTheMoveEnds(t *testing.T) {
	var moves, stuck int
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		rules, from, to := drawMove(random)
		moves++
		machines := running(from)
		for i, m := range machines {
			m.Aim(to[i])
		}
		pace := Pace{Live: true, Share: 0.3, Staggered: random.IntN(2) == 0}
		routedAt := map[[2]int]clock.Time{}
		for now := clock.Time(time.Hour); slices.ContainsFunc(machines, func(m *Machine) bool { return !m.Arrived() }); now = now.Add(Linger / 3) {
			if now > clock.Time(2*time.Hour) {
				t.Fatal("the move never ends")
			}
			for i, m := range machines {
				for module := range m.Serving.All() {
					routedAt[[2]int{i, module}] = now
				}
			}
			if Advance(rules, machines, pace, now).Stuck {
				stuck++
				return
			}
			checkSafe(t, rules, machines)
			for i, m := range machines {
				for module := range m.Running.Minus(m.Held).All() {
					if now.Sub(routedAt[[2]int{i, module}]) < Linger {
						t.Fatalf("machine %d stops module %d too soon", i, module)
					}
				}
				if random.IntN(3) == 0 {
					m.Running, m.Occupied = m.Held, m.Held
				}
			}
		}
	})
	if t.Logf("%d of %d moves were stuck", stuck, moves); stuck == moves {
		t.Error("no move arrived")
	}
}

func checkSafe(t *rapid.T, rules *layout.Rules, machines []*Machine) {
	var served layout.Set
	copies := make([]int, len(rules.Modules))
	for i, m := range machines {
		served = served.Or(m.Routed())
		count(copies, m.Held.Or(m.Occupied), 1)
		if rules.Memory(m.Held.Or(m.Occupied)) > capacity || !m.Serving.Minus(m.Held).Empty() {
			t.Fatalf("machine %d is overfull, or serves what it does not hold: %+v", i, m)
		}
	}
	for module, spec := range rules.Modules {
		if !served.Has(module) || copies[module] > spec.Limit {
			t.Fatalf("module %d: served is %v, with %d of %d replicas", module, served.Has(module), copies[module], spec.Limit)
		}
	}
}

func TestTwoLargeModulesSwapPastSmallOnes(t *testing.T) {
	rules := &layout.Rules{}
	for _, size := range []int64{45, 45, 30, 30, 70} {
		rules.Modules = append(rules.Modules, layout.Module{Memory: size, Limit: 3})
	}
	rules.Classes = []layout.Class{{Machines: 3, Memory: capacity, Allowed: rules.Everything()}}
	// No machine has room for a large one until a small one has stepped aside.
	from := []layout.Set{layout.SetOf(0, 2), layout.SetOf(1, 3), layout.SetOf(4)}
	to := []layout.Set{layout.SetOf(1, 2), layout.SetOf(0, 3), layout.SetOf(4)}
	if got := Rehearse(rules, running(from), to, Pace{Live: true, Share: 0.5}, func([]*Machine) {}); !slices.Equal(got, to) {
		t.Errorf("the move ended at %v", got)
	}
}
