package consensus

// An empty replica takes its seat from the first envelope that it gets, since it may have to elect the only
// member that has a state. But the sender may be a server of a removed shard, or one that was replaced. So a
// seat binds a replica only once it has a state or a leader. Until then it may start again, empty as it is.

// forsakenTicks is how long an unclaimed replica keeps its seat in a group that is silent, or has no leader.
const forsakenTicks = 100

// Unclaimed reports whether the replica has neither a state nor a leader, so that another group may take it.
func (s Status) Unclaimed() bool { return s.Applied == 0 && s.Leader == "" }

// Vacant reports whether the replica may be given a seat.
func (s Status) Vacant() bool { return !s.Bootstrapped || s.Adrift }

func (c *Core) adrift() bool {
	return c.node != nil && c.last.Index == 0 && c.leaderless() && c.now-c.election.hadLeader > forsakenTicks
}

// MayLeaveSeat reports whether the replica has an unclaimed seat and no work under way, so that the caller can replace this Core.
func (c *Core) MayLeaveSeat() bool {
	return c.node != nil && c.last.Index == 0 && c.leaderless() && len(c.disk.writes) == 0 && !c.disk.installing
}

// Forsaken reports whether the caller should replace this Core by an empty one, since its group has fallen silent.
func (c *Core) Forsaken() bool { return c.MayLeaveSeat() && c.now-c.heardGroup > forsakenTicks }

// ClaimedBy reports whether the caller should replace this Core by an empty one, and give e to that. Another group's
// leader claims it at once. A group with no leader may need it for a ballot, and gets its turn once this one has had its own.
func (c *Core) ClaimedBy(e Envelope) bool {
	return e.Group != c.group && c.MayLeaveSeat() && (c.adrift() || e.kind == kindRaft && isFromLeader(e.Raft.GetType()))
}
