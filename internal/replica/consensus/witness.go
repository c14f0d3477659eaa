package consensus

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A witness honours a token only if no incarnation outside the heir's line can have counted since it gave it.
// Every way to count needs one of the heir's witnesses: it logs the admission or the move, votes in the ballot, or
// honours the token. A recovery that leaves them all out waits until the tokens have expired (expiry.go).
//
// Witnesses keep tokens only in memory, so their own old disks cannot bring one back. They also make the
// tokens, so a request that arrives twice cannot.

// A token is what a witness remembers of a peer.
type token struct {
	value  uint64
	holder uint64    // the incarnation that was first given it
	heirs  [4]uint64 // the others that may have counted since
	// renewed is the latest renewal that the holder is known to have in its mark. A copy of that mark from before is not its heir's.
	renewed uint64
}

// note adds an incarnation that may come to count. A token that has too many ends.
func (t *token) note(incarnation uint64) {
	if t.value == 0 || incarnation == t.holder || slices.Contains(t.heirs[:], incarnation) {
		return
	}
	if i := slices.Index(t.heirs[:], 0); i >= 0 {
		t.heirs[i] = incarnation
	} else {
		*t = token{}
	}
}

// heirsWithin reports whether the line has every incarnation that may have counted.
func (t *token) heirsWithin(line ...uint64) bool {
	return !slices.ContainsFunc(t.heirs[:], func(heir uint64) bool { return heir != 0 && !slices.Contains(line, heir) })
}

// membership is the same at two replicas only if both have the same members, and no move under way. A
// witness must be sure of that, or a group that it is no part of could admit the holder's successors.
// A suspect cannot be sure, since its disk may be from before a move.
func (c *Core) membership() string {
	if len(c.moves) > 0 || !c.trustState.trusted {
		return ""
	}
	return strings.Join(c.addresses, ",")
}

// askedForToken keeps a token's value where it can, since the holder may crash before it has a new one.
func (c *Core) askedForToken(e Envelope) {
	if string(e.Raft.Context) != c.membership() {
		return
	}
	t := &c.tokens[e.From]
	holdsIt := t.value != 0 && (t.holder == e.FromIncarnation || t.value == e.Raft.GetIndex())
	if !holdsIt || !t.heirsWithin(e.FromIncarnation) {
		*t = token{value: c.random.Uint64() | 1, holder: e.FromIncarnation}
	} else if t.value == e.Raft.GetIndex() {
		t.renewed = max(t.renewed, e.Raft.GetLogTerm())
	}
	c.answerAsWitness(kindToken, e)
}

func (c *Core) shownToken(e Envelope) {
	seat, line := uint64(e.From), [maxLine + 1]uint64{maxLine: e.FromIncarnation}
	_, _ = binary.Decode(e.Raft.Context, binary.BigEndian, line[:maxLine]) // An heir of v0.8.0 sends no line.
	t := &c.tokens[seat]
	outdated := len(e.Raft.Context) > 0 && e.Raft.GetLogTerm() < t.renewed
	if e.Raft.GetIndex() == t.value && !outdated && t.heirsWithin(line[:]...) && c.mayHonour(seat, e.Raft.GetReject()) {
		t.heirs = [len(t.heirs)]uint64{e.FromIncarnation}
		c.answerAsWitness(kindHonoured, e)
	}
}

// mayHonour reports whether this replica's word is good. A suspect's tokens come from its mark, which may be old. In a
// group of three that is harmless, since the heir's disk is then not old too. But the answer must not be forgotten
// when this replica counts again. So either the token is about to expire, or the heir is this replica's only witness.
func (c *Core) mayHonour(seat uint64, fullSet bool) bool {
	return c.trustState.trusted || c.majority() == 2 && (fullSet || c.parting.held.witnesses() == Seats(0).with(seat))
}

func (c *Core) answerAsWitness(k kind, request Envelope) {
	now := c.config.Clocks()
	c.sendToken(k, uint64(request.From), &pb.Message{
		Index: new(c.tokens[request.From].value), Term: request.Raft.Term, LogTerm: new(uint64(now.SinceBoot)), Commit: new(uint64(now.Date)),
		Reject: new(c.disk.waited(c.now) >= namedStallTicks || c.disk.trouble == DiskStalled),
	})
}

func readingIn(m *pb.Message) Reading {
	return Reading{time.Duration(m.GetLogTerm()), time.Duration(m.GetCommit())}
}

// receiveAboutToken takes an envelope from a seat's holder.
func (c *Core) receiveAboutToken(e Envelope) {
	switch {
	case e.kind == kindRenew:
		c.askedForToken(e)
	case e.kind == kindReturn:
		c.shownToken(e)
	case e.ToIncarnation != c.config.Incarnation:
	case e.kind == kindToken:
		c.noteRoundTrip(uint64(e.From), e.Raft)
		c.receiveToken(uint64(e.From), e.Raft)
	default:
		c.receiveHonour(e)
	}
	c.keepParting()
}

// witness notes an entry that has joined the log, by which an incarnation may come to count.
func (c *Core) witness(e *pb.Entry) {
	if hasKind(e, entryMove) {
		c.forgetTokens()
		c.dropClaim()
	}
	if seat, incarnation := admission(e.Data); seat != 0 {
		c.tokens[seat].note(incarnation)
	}
}

// forgetTokens is for when any incarnation may come to count, unseen.
func (c *Core) forgetTokens() { clear(c.tokens[:]) }
