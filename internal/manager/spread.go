package manager

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

const (
	// fanOut is the most machines that fetch from one machine at a time. Each costs it about its whole
	// budget for background work. A manager serves no requests, and so takes managerWeight times as many.
	fanOut, managerWeight = 2, 20
	// turnTime is how long a slow fetch keeps its source from the next machine.
	turnTime = 20 * time.Second
)

// binaryDistribution says where each machine fetches one version's binary. Every machine
// that has it becomes a source, so the tree triples in each wave and is
// made only of machines that work. A machine has no sources until its turn.
type binaryDistribution struct{ turns map[string]turn }

type turn struct {
	began  time.Time
	source string
	// sources holds the assigned source, and the managers to fall back on.
	sources []string
}

func (s *binaryDistribution) sources(machine string) []string { return s.turns[machine].sources }

func (s *binaryDistribution) update(now time.Time, version control.Version, nodes []fleet.Node, managers []string) {
	var waiting, holders []string
	busy, via := map[string]int{}, map[string]string{}
	for _, n := range nodes {
		name := n.Machine.Name
		switch t, assigned := s.turns[name]; {
		case !n.Up:
			delete(s.turns, name)
		case n.Find(version).HasBinary:
			holders = append(holders, n.Machine.Address)
		case !assigned:
			waiting, via[name] = append(waiting, name), n.Via
		case now.Sub(t.began) < turnTime:
			busy[t.source]++
		}
	}
	if len(waiting) == 0 {
		return
	}
	if s.turns == nil {
		s.turns = map[string]turn{}
	}
	// One fetch from each of the sources comes before a second from any.
	assign := func(sources []string, most int) {
		for level := range most {
			for _, source := range sources {
				if len(waiting) > 0 && busy[source] == level {
					busy[source]++
					first := rand.N(len(managers))
					sources := slices.Concat([]string{source}, managers[first:], managers[:first])
					s.turns[waiting[0]] = turn{now, source, reachableFirst(sources, via[waiting[0]], managers)}
					waiting = waiting[1:]
				}
			}
		}
	}
	assign(managers, managerWeight*fanOut)
	assign(holders, fanOut)
}

// reachableFirst puts the manager that carries a node's tunnel, if any, before the other
// managers. It is the only one known to be within that node's reach.
func reachableFirst(sources []string, via string, managers []string) []string {
	if via == "" {
		return sources
	}
	return slices.Insert(sources, slices.IndexFunc(sources, func(s string) bool { return slices.Contains(managers, s) }), via)
}
