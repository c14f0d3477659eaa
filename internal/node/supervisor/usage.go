package supervisor

import "github.com/placewell/placewell/internal/cluster/control"

// Usage returns the CPU that the node itself, and each version's present processes, have used so far.
func (s *Supervisor) Usage() control.Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	usage := control.Usage{0: cpuOf(0)}
	for version, v := range s.versions {
		for _, sl := range v.slots {
			for _, p := range sl.processes() {
				usage[version] += p.cpu()
			}
		}
	}
	return usage
}
