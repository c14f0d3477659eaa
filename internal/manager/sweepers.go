package manager

import (
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/fleet"
)

// sweepers says who makes a version's sweeps. It is not changed once it has been published.
type sweepers struct {
	// fit has a process for each sweep that may need its table's own code, if one may run that.
	fit map[string]sweepingProcess
	// machine makes the other sweeps in its first process. That runs no such code unless it may.
	machine string
}

type sweepingProcess struct{ machine, slot string }

func (s sweepers) equal(other sweepers) bool {
	return s.machine == other.machine && maps.Equal(s.fit, other.fit)
}

// next keeps each sweeper while no other is better. It also returns the sweeps that their sweepers have finished.
func (s sweepers) next(version control.Version, sweeps []string, nodes []fleet.Node) (next sweepers, swept []string) {
	next.fit = map[string]sweepingProcess{}
	best, done := map[string]control.Fitness{}, map[string]bool{}
	var ofMachine []control.ProcessStatus
	for _, n := range nodes {
		processes := n.Find(version).Processes
		if !n.Up || !slices.ContainsFunc(processes, func(p control.ProcessStatus) bool { return len(p.Running) > 0 }) {
			continue
		}
		if next.machine == "" || n.Machine.Name == s.machine {
			next.machine, ofMachine = n.Machine.Name, processes
		}
		for _, sweep := range sweeps {
			table, _ := schema.Reindexes(sweep)
			for i := range processes {
				p := &processes[i]
				fitness, place := p.Fitness(table), sweepingProcess{n.Machine.Name, p.Slot}
				if fitness > best[sweep] || fitness == best[sweep] && fitness != control.HasNoUser && place == s.fit[sweep] {
					best[sweep], next.fit[sweep], done[sweep] = fitness, place, slices.Contains(p.Swept, sweep)
				}
			}
		}
	}
	for _, sweep := range sweeps {
		if done[sweep] || slices.ContainsFunc(ofMachine, func(p control.ProcessStatus) bool { return slices.Contains(p.Swept, sweep) }) {
			swept = append(swept, sweep)
		}
	}
	return next, swept
}

// order adds a machine's share of sweeps to its orders.
func (s sweepers) order(orders *control.VersionOrders, machine string, sweeps []string) {
	for _, sweep := range sweeps {
		switch place, isFit := s.fit[sweep]; {
		case isFit && place.machine == machine:
			orders.SweepIn = append(orders.SweepIn, control.SlotSweep{Slot: place.slot, Sweep: sweep})
		case !isFit && s.machine == machine:
			orders.Sweep = append(orders.Sweep, sweep)
		}
	}
}
