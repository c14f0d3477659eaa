package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Any answers that are enough make a safe set of tokens, whenever they are taken. But an heir can use only the tokens
// of witnesses that are left, and a full set only for seconds. So a replica asks a peer as soon as that can give a
// token, takes a better set without waiting for the end of its round, and leaves out those who could not admit an heir.

const (
	// renewTicks is how often tokens are renewed, and so how long a peer has to answer.
	renewTicks = 10
	// holdTicks is the longest that an heir's log waits for its first renewal.
	holdTicks = 2 * renewTicks
)

// A round is one renewal with every peer.
type round struct {
	askedAt int64
	answers Claim
	hung    Seats // those who have answered that their disks hang
}

// tendTokens runs at each tick.
func (c *Core) tendTokens() {
	p := &c.parting
	switch {
	case p.leaving:
		c.askForTokens()
	case !c.trustState.trusted:
		c.showTokens()
	case c.now-p.askedAt >= renewTicks && c.mayRenew():
		if c.takeAnswers(); p.held.Date != 0 && c.ticksSince(p.held.Date) > outlast(partialSetLife) {
			c.dropClaim() // It would only hold up a recovery.
		}
		c.startRenewal()
	}
}

func (c *Core) startRenewal() {
	c.parting.round = round{askedAt: c.now}
	c.askForTokens()
}

// renewInherited runs as an heir comes to count. What made its forebear crash may strike again at the
// first request, and the tokens that it inherited may be about to expire. So it renews them before it serves.
func (c *Core) renewInherited() {
	if c.mayRenew() {
		c.parting.holdsUntil = c.now + holdTicks
		c.startRenewal()
	}
}

// mayRenew waits until the disk has what earned this incarnation its trust, since an heir has only the disk.
func (c *Core) mayRenew() bool {
	earned := c.disk.stamp.Term >= c.trustState.votesAfter && c.disk.stamp.Last.Term >= c.trustState.logTerm
	return earned && c.mayCampaign() && c.membership() != ""
}

func (c *Core) askForTokens() {
	p := &c.parting
	for seat := range c.others() {
		if p.answers.Tokens[seat] == 0 && !p.parted && c.mayRenew() {
			c.askForToken(seat)
		}
	}
}

// askNewcomer runs for each envelope. A peer gives no token until it is trusted, and may by then have forgotten those that it gave before.
func (c *Core) askNewcomer(seat uint64) {
	if p := &c.peers[seat]; !p.asked && p.is(isTrusted) && !c.parting.leaving && c.mayRenew() {
		c.askForToken(seat)
	}
}

func (c *Core) askForToken(seat uint64) {
	c.peers[seat].asked = c.peers[seat].is(isTrusted)
	m := c.parting.marked.showing(seat)
	m.Term, m.Context = new(uint64(c.config.Clocks().SinceBoot)), []byte(c.membership())
	c.sendToken(kindRenew, seat, m)
}

func (c *Core) sendToken(k kind, seat uint64, m *pb.Message) {
	c.work.Send = append(c.work.Send, c.envelope(k, seat, c.addresses[seat-1], m))
}

func (c *Core) receiveToken(seat uint64, m *pb.Message) {
	p := &c.parting
	if p.parted || !c.mayRenew() || p.held.hasLater(seat, m) || p.answers.hasLater(seat, m) {
		return
	}
	if at := &p.answers.Given[asked].SinceBoot; p.answers.witnesses() == 0 || time.Duration(m.GetTerm()) < *at {
		*at = time.Duration(m.GetTerm())
	}
	p.answers.Tokens[seat], p.answers.Given[seat] = m.GetIndex(), readingIn(m)
	if m.GetReject() {
		p.hung = p.hung.with(seat)
	}
	if !p.leaving && (p.answers.witnesses() == c.otherSeats() || c.answersAreBetter()) {
		c.takeAnswers()
	}
}

// hasLater reports whether an answer has been overtaken. Its witness may have been shown the later one, and would then refuse a mark with this.
func (c *Claim) hasLater(seat uint64, answer *pb.Message) bool {
	return c.Tokens[seat] == answer.GetIndex() && c.Given[seat].SinceBoot > readingIn(answer).SinceBoot
}

// answersAreBetter reports whether this round has enough sound witnesses, and a token that the replica lacks or has only inherited.
func (c *Core) answersAreBetter() bool {
	p := &c.parting
	sound := p.answers.witnesses() &^ p.hung
	for seat := range c.others() {
		if sound.has(seat) && (p.honoured != 0 || p.answers.Tokens[seat] != p.held.Tokens[seat]) {
			return c.enough(sound)
		}
	}
	return false
}

// takeAnswers replaces the tokens by those of this round, if they are enough.
func (c *Core) takeAnswers() {
	p := &c.parting
	claim := p.answers
	if !c.enough(claim.witnesses()) {
		return
	}
	for seat := range c.others() {
		if p.hung.has(seat) && c.enough(p.answers.witnesses()&^p.hung) {
			claim.Tokens[seat] = 0 // It could not help to admit an heir, which would then need a set that lasts.
		}
	}
	for seat := range c.others() {
		// A witness of v0.8.0 does not tell the time, which a full set needs.
		if claim.Given[seat] == (Reading{}) && c.partial(&claim) == 0 {
			claim.Tokens[seat] = 0
		}
	}
	claim.Date, claim.Line[0] = c.config.Clocks().Date, c.config.Incarnation
	p.held, p.honoured = claim, 0
}
