package route

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
)

// replicasPerWithdrawal is how many replicas a module needs for each that is left out, beyond the first.
const replicasPerWithdrawal = 4

// leaveOutWithdrawn takes from each machine's list the processes that have asked to be sent no
// work. It keeps them all if they are many of some module's replicas, or its only one, since
// the fault is then not theirs and the rest could not take the load.
func leaveOutWithdrawn(processes map[string][]control.ProcessStatus) {
	withdrawn := map[int]int{}
	count := func(counts map[int]int, all bool) {
		for _, list := range processes {
			for i := range list {
				if all || list[i].Withdrawn {
					for _, running := range list[i].Running {
						counts[running.Module]++
					}
				}
			}
		}
	}
	if count(withdrawn, false); len(withdrawn) == 0 {
		return
	}
	replicas := map[int]int{}
	count(replicas, true)
	spared := func(p control.ProcessStatus) bool {
		return p.Withdrawn && !slices.ContainsFunc(p.Running, func(m control.ModuleStatus) bool {
			n := replicas[m.Module]
			return withdrawn[m.Module] > min(max(1, n/replicasPerWithdrawal), n-1)
		})
	}
	for machine, list := range processes {
		if slices.ContainsFunc(list, spared) {
			processes[machine] = slices.DeleteFunc(slices.Clone(list), spared)
		}
	}
}

// Listed reports whether the router's owner is among its own peers. A process that
// runs its modules is, unless the manager has granted its withdrawal.
func (r *Router) Listed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.links[r.config.Self] != nil
}
