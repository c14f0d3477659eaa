package consensus

// A replica with PreferLead asks for the lead in every envelope, once it has followed the
// present leader for a while. A leader that has no such preference then hands over. Each
// loss of the lead doubles that while, so a sick machine takes it back ever more seldom.

const (
	preferTicks = 200
	// mostDoublings bounds the wait, to about ten minutes. Leading for that long forgives every loss.
	mostDoublings = 6
	// nearEntries is how far behind a follower may be, for a hand-over to it to be short.
	nearEntries = 64
)

func (c *Core) asksForLead() bool {
	e := &c.election
	return c.config.PreferLead && c.trustState.trusted && c.fit() && c.now-e.followedSince >= preferTicks<<e.leadsLost
}

func (c *Core) noteLeadLost() {
	e := &c.election
	if c.now-e.ledSince >= preferTicks<<mostDoublings {
		e.leadsLost = 0
	}
	e.leadsLost, e.followedSince = min(e.leadsLost+1, mostDoublings), c.now
}

// askedForLead reports whether a leader should give way to a follower that prefers to lead.
func (c *Core) askedForLead() bool {
	for seat, p := range c.others() {
		if p.is(wantsLead) && !c.config.PreferLead && c.successor() == seat && c.progress()[seat].Match+nearEntries >= c.last.Index {
			return true
		}
	}
	return false
}
