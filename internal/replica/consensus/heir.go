package consensus

import (
	"encoding/binary"
)

// inherit takes the tokens that were left for the disk as it is, if there are any.
func (c *Core) inherit(stored Stored) {
	p, mark := &c.parting, &stored.Mark
	// A copy that was made file by file may have the tokens and an earlier log.
	if stored.Parting.Stamp == c.disk.stamp {
		p.held = stored.Parting.Claim
		p.held.Given[asked] = Reading{} // It may be of another boot.
	}
	if mark.describes(c) {
		c.tokens = mark.Witnessed
		if mark.Claim.witnesses() != 0 {
			p.held = mark.Claim
		}
	}
	if p.held.witnesses() != 0 {
		p.held.extend(c.config.Incarnation)
	}
	p.marked = p.held
	c.noteUnspentTokens()
}

// showTokens runs at a suspect's ticks.
func (c *Core) showTokens() {
	p := &c.parting
	if c.trustIfHonoured(); c.trustState.trusted || c.now%heartbeatTicks != 0 {
		return
	}
	fullSet := c.partial(&p.held) == 0
	for seat := range c.others() {
		if p.held.Tokens[seat] != 0 && (fullSet || !p.honoured.has(seat)) {
			m := p.held.showing(seat)
			m.Context, _ = binary.Append(nil, binary.BigEndian, p.held.Line[:]) // Numbers always encode.
			m.Reject = &fullSet
			c.sendToken(kindReturn, seat, m)
		}
	}
}

// receiveHonour takes a witness's word that no other incarnation has counted. The heir judges the token's
// age, by two readings of the witness's clocks, so no delay of a message can make a token look younger.
func (c *Core) receiveHonour(e Envelope) {
	p, seat, life := &c.parting, uint64(e.From), partialSetLife
	fullSet := c.partial(&p.held) == 0
	if fullSet {
		life = fullSetLife
	}
	given, reading := p.held.Given[seat], readingIn(e.Raft)
	expired := given != Reading{} && reading.since(given) > life
	if c.trustState.trusted || expired {
		return
	}
	if c.lostTime(given, reading) {
		c.dropClaim()
		c.forgetTokens()
		return
	}
	p.honoured = p.honoured.with(seat)
	// This incarnation may crash while it waits. Its own heir waits afresh, and so outlasts these readings too.
	if fullSet && reading.SinceBoot > given.SinceBoot && given != (Reading{}) {
		p.held.Given[seat] = reading
	}
	// A copy of the witness from before this answer would give it again, so that copy must not count.
	c.tokens[seat].note(e.FromIncarnation)
	c.trustIfHonoured()
}

// lostTime reports whether a witness's clock has run further between two readings than the host's can have, within 10% each.
// The host has then gone back to a snapshot of its memory, and the mark's incarnation may have committed more after that.
func (c *Core) lostTime(given, now Reading) bool {
	since := c.parting.held.Given[asked].SinceBoot
	return since != 0 && given != (Reading{}) && now.SinceBoot-given.SinceBoot > (c.config.Clocks().SinceBoot-since)*5/4
}

func (c *Core) trustIfHonoured() {
	p := &c.parting
	copyMayCount := c.partial(&p.held) == 0 && c.now < outlast(fullSetLife)
	if copyMayCount || !c.enough(p.honoured&p.held.witnesses()) {
		return
	}
	// An admission is better where it can be had, since trust then waits for Work.CatchUp.
	mayFindLeader := c.now < recentTicks && c.leaderless()
	hasWorkingLeader := !c.leaderless() && (c.lead == c.seat || !c.peers[c.lead].is(isStalled))
	if mayFindLeader || hasWorkingLeader {
		return
	}
	held, witnessed := p.held, c.tokens
	c.trustWithoutAdmission()
	held.Line = [maxLine]uint64{c.config.Incarnation}
	p.held, p.marked, c.tokens = held, held, witnessed
	c.renewInherited()
}
