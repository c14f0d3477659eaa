package consensus

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/base/outcome"
)

// A move gives a seat to another address. It is two entries, logged together: the move itself, and the
// admission of the new holder. Whoever holds the first stops counting the former holder, and the new one
// counts only once the second is committed. So in a group of three, both other members must commit them.
//
// If one of those dies first, the other completes the move with the former holder, as completeMove says.
// If one dies later, while the new holder is still catching up, its admission lets it vote (trust.go).

// Replace asks for a seat to move to the empty replica at another address, which must have had the given
// incarnation before the call. If that is not known it is zero, and the admission follows the move.
func (c *Core) Replace(tag any, from, to string, incarnation uint64) {
	seat := uint64(slices.Index(c.addresses, from) + 1)
	support := 1
	for other, p := range c.others() {
		// One that is unfit for any reason but space may be unable to store the move.
		if other != seat && c.present(other, recentTicks) && p.is(isTrusted) && (p.is(isFit) || p.is(isFull)) {
			support++
		}
	}
	switch {
	case !c.leading():
		c.answer(tag, c.notLeader())
	case seat == 0:
		c.answer(tag, fmt.Errorf("%s is not one of the members %v", from, c.addresses))
	case CheckAddresses([]string{to}) != nil || slices.Contains(c.addresses, to):
		c.answer(tag, fmt.Errorf("%q cannot be a new member of %v", to, c.addresses))
	case len(c.addresses) == 1:
		c.answer(tag, errors.New("the only member cannot be replaced: use a backup"))
	case seat == c.seat:
		c.Resign()
		c.answer(tag, outcome.Refused("%s must first stop leading", from))
	case support < c.majority() || len(c.moves) > 0 || slices.ContainsFunc(c.requests.queued, isMove):
		c.answer(tag, outcome.Refused("replacing %s needs a trusted majority with working disks without it, and no other replacement under way", from))
	default:
		c.queue(tag, moveEntry(seat, to), nil)
		if incarnation != 0 {
			c.queue(nil, admitEntry(seat, incarnation), nil)
		}
		c.settle()
	}
}

func isMove(p proposed) bool { return hasKind(p.entry, entryMove) }

// appended notes entries that joined the log. A move takes effect at once, not
// when committed: whoever holds it stops counting the seat's former holder, so
// two holders of one seat are never both counted.
func (c *Core) appended(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	c.last = PositionOf(entries[len(entries)-1])
	changed := len(c.moves) > 0
	c.moves = slices.DeleteFunc(c.moves, func(e *pb.Entry) bool { return e.GetIndex() >= entries[0].GetIndex() })
	for _, e := range entries {
		c.witness(e)
		if hasKind(e, entryMove) {
			c.moves, changed = append(c.moves, e), true
		}
	}
	if changed {
		c.reseat()
	}
}

func (c *Core) reseat() {
	roster := c.roster
	for _, e := range c.moves {
		roster = roster.after(e.Data)
	}
	if !slices.Equal(c.addresses, roster.Addresses) {
		c.addresses = roster.Addresses
		c.seating++
	}
}

// holds reports whether this replica's log puts address in seat.
func (c *Core) holds(seat uint64, address string) bool {
	return seat <= uint64(len(c.addresses)) && c.addresses[seat-1] == address
}

// moving reports whether the log has a move of seat that is not known to be committed.
func (c *Core) moving(seat uint64) bool {
	return slices.ContainsFunc(c.moves, func(e *pb.Entry) bool { return isFor(e, entryMove, seat) })
}

// completeMove takes an envelope from a replica that the log here does not seat. That may be the former
// holder in a move which this replica holds and, with no leader, cannot commit.
//
// This replica then passes it the log through the admission, just as the last leader could have. Once both hold
// that in the leader's term, they are a majority of the group as it was, and the move is committed by Raft's own
// rule. The former holder is never counted for a later entry: it knows now that it has lost its seat.
func (c *Core) completeMove(e Envelope) {
	admit, m := c.pendingAdmission(uint64(e.From)), e.Raft
	if admit == nil || !c.leaderless() || !c.trustState.trusted || c.majority() != 2 {
		return
	}
	if e.Address != c.roster.Addresses[e.From-1] || e.flags&isTrusted == 0 {
		return
	}
	acknowledges := e.kind == kindRaft && isAck(m) && m.GetTerm() == c.hard.Term
	switch {
	case acknowledges && m.GetIndex() >= admit.GetIndex():
		c.hear(e)
		c.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(e.From)), Term: new(c.hard.Term), Commit: admit.Index})
		c.settle()
	case acknowledges || e.kind == kindHello:
		c.passLog(e, min(m.GetIndex(), admit.GetIndex()), admit.GetIndex())
	}
}

// pendingAdmission returns the admission that follows an uncommitted move of seat, if it is durable here and of the present term.
func (c *Core) pendingAdmission(seat uint64) *pb.Entry {
	if len(c.moves) != 1 || !c.moving(seat) || len(c.disk.writes) > 0 || c.moves[0].GetIndex() == c.last.Index {
		return nil
	}
	next := c.log.entries[c.moves[0].GetIndex()-c.log.base.Index]
	if !isFor(next, entryAdmit, seat) || next.GetTerm() != c.hard.Term {
		return nil
	}
	return next
}

// passLog sends the sender of e some of the entries after one index, and none after another.
func (c *Core) passLog(e Envelope, after, through uint64) {
	if after < c.log.base.Index {
		return // It was too far behind to stand in for anyone.
	}
	term, _ := c.log.Term(after)
	entries, _ := c.log.Entries(after+1, through+1, maxAppendBytes)
	m := &pb.Message{Type: pb.MsgApp.Enum(), Term: new(c.hard.Term), LogTerm: new(term), Index: new(after), Entries: entries}
	passed := c.envelope(kindRaft, uint64(e.From), e.Address, m)
	passed.ToIncarnation = e.FromIncarnation
	c.work.Send = append(c.work.Send, passed)
}
