package fleet

import "time"

// Overdue counts the machines that have just missed a renewal, and all that may still hold a lease.
// One that has not spoken to this leader, or has said that it is leaving, is in neither count.
func (f *Fleet) Overdue(now time.Time) (overdue, leased int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.nodes {
		quiet := now.Sub(n.heard)
		if n.Machine.Incarnation == 0 || n.Leaving || quiet > f.lease {
			continue
		}
		leased++
		if quiet > f.lease*3/10 {
			overdue++
		}
	}
	return overdue, leased
}
