package replica

import "github.com/placewell/placewell/internal/base/metrics"

// Healthy gives the verdict of Status.Healthy.
func (g *Group) Healthy() bool {
	s, _ := g.Status()
	return s.Healthy()
}

// Measure adds the replica's view of its group to a scrape.
func (g *Group) Measure(p metrics.Page) {
	s, _ := g.Status()
	p.Flag("replica_leading", "Whether this replica leads its group.", s.Leading)
	p.Flag("replica_has_leader", "Whether it knows of a leader.", s.Leader != "")
	p.Flag("replica_healthy", "Whether it keeps up with its leader, its disk works and its group commits.", s.Healthy())
	p.Flag("replica_trusted", "Whether it counts in a quorum, which it does not just after a start.", s.Trusted)
	p.Flag("replica_disk_full", "Whether it refuses writes for lack of space.", s.Waiting == ErrDiskFull.Error())
	p.Gauge("replica_term", "Its Raft term, which rises with each election.", float64(s.Term))
	p.Gauge("replica_applied_index", "The last entry of the log that it has applied.", float64(s.Applied))
	if !s.Leading {
		return
	}
	for _, m := range s.Members {
		p.Flag("replica_member_healthy", "Whether a member is healthy, as the leader sees it.", m.Waiting == "", "member", m.Address)
	}
}
