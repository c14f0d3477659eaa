package consensus

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/base/outcome"
)

// replace asks a leader to move a seat, and reports whether it refuses.
func (s *script) replace(from, to string) (refused bool) {
	s.Replace(to, from, to, 0)
	s.drain()
	return errors.Is(s.answers[to], outcome.ErrRefused)
}

func TestRuleFormerHolderIsNotCounted(t *testing.T) {
	t.Parallel()
	s := asLeader(t, 3)
	s.require(!s.replace("n3", "new"), "a seat can move")
	s.ack(trustedPeer(3))
	s.require(!s.answered("new"), "the former holder does not commit its move")
	s.ack(trustedPeer(2))
	s.require(s.answered("new"), "the others do")

	s = asTrusted(t, 3)
	s.append(trustedPeer(2), 2, moveEntry(3, "new"))
	s.require(s.campaigns(), "a trusted member with no leader campaigns")
	s.say(trustedPeer(3), kindRaft, pb.MsgPreVoteResp, 3)
	s.require(s.role == raft.StatePreCandidate, "the former holder's vote does not count")
}

func TestRuleFormerHolderDoesNotCampaign(t *testing.T) {
	t.Parallel()
	s := asTrusted(t, 3)
	s.append(trustedPeer(2), 2, moveEntry(1, "new"))
	s.say(trustedPeer(2), kindRaft, pb.MsgTimeoutNow, 2)
	s.require(!s.sends(ofType(pb.MsgVote)) && !s.campaigns(), "a member that has lost its seat does not stand")
}

func TestRuleMoveFollowsTheLog(t *testing.T) {
	t.Parallel()
	for name, undo := range map[string]func(*script, Position){
		"a later leader's entry": func(s *script, before Position) {
			s.deliver(s.from(trustedPeer(2), kindRaft, appendOf(3, before, nil)))
		},
		"a snapshot": func(s *script, _ Position) { s.offer(s.group) },
	} {
		s := asTrusted(t, 3)
		before := s.last
		s.append(trustedPeer(2), 2, moveEntry(3, "new"))
		s.require(s.holds(3, "new"), "a move takes effect when it is logged")
		undo(s, before)
		s.require(s.holds(3, "n3"), name+" undoes a move that it overwrites")
	}
}

func TestRuleCommitOfAMoveIsDurable(t *testing.T) {
	t.Parallel()
	s := asTrusted(t, 3)
	s.append(trustedPeer(2), 2, moveEntry(3, "new"))
	beat := message(pb.MsgHeartbeat, 2, Position{})
	beat.Commit = new(s.last.Index)
	s.deliver(s.from(trustedPeer(2), kindRaft, beat))
	s.require(s.written.Commit == s.last.Index, "the commit of a move is written")
}

func TestRuleUnsafeMovesAreRefused(t *testing.T) {
	t.Parallel()
	s := asLeader(t, 3)
	s.require(s.replace("n1", "new"), "a leader does not move its own seat")

	s = asLeader(t, 3)
	s.hello(restartedPeer(2, 1))
	s.require(s.replace("n3", "new"), "a move needs a trusted majority without its seat")

	for _, held := range []bool{false, true} {
		s = asLeader(t, 5)
		s.Hold(held)
		s.require(!s.replace("n4", "first") && s.replace("n5", "second"), "one move is under way at a time, logged or queued")
	}
}

// strandedIn returns a trusted member of a group of the given size, and the position of a move's admission. Its leader, in seat 2,
// has died after it logged the move of seat 3 and one more command.
func strandedIn(t *testing.T, size int) (*script, Position) {
	s := asTrusted(t, size)
	s.append(trustedPeer(2), 2, moveEntry(3, "new"))
	s.append(trustedPeer(2), 2, admitEntry(3, 77))
	admission := s.last
	s.append(trustedPeer(2), 2, commandData(nil))
	s.Disconnected("n2")
	return s, admission
}

func TestRuleFormerHolderCompletesAMoveAndNoMore(t *testing.T) {
	s, admission := strandedIn(t, 3)
	s.deliver(s.from(trustedPeer(3), kindHello, message(pb.MsgHup, 2, Position{2, admission.Index - 2})))
	s.require(s.sends(func(e Envelope) bool { return e.Address == "n3" && len(e.Raft.Entries) == 2 }), "the former holder is passed the move")
	s.deliver(s.from(trustedPeer(3), kindRaft, message(pb.MsgAppResp, 2, admission)))
	s.require(s.hard.Commit == admission.Index && s.written.Commit == admission.Index, "the two commit the move, and nothing after it")

	for name, spoil := range map[string]func(*script, *Envelope){
		"with a leader":         func(s *script, _ *Envelope) { s.append(trustedPeer(2), 2, nil) },
		"by a suspect":          func(s *script, _ *Envelope) { s.trustState.trusted = false },
		"with a stranger":       func(_ *script, e *Envelope) { e.Address = "other" },
		"with a suspect":        func(_ *script, e *Envelope) { e.flags &^= isTrusted },
		"in another's term":     func(_ *script, e *Envelope) { e.Raft.Term = new(uint64(3)) },
		"without a part":        func(_ *script, e *Envelope) { e.Raft.Index = new(admission.Index - 1) },
		"after the move's term": func(s *script, e *Envelope) { s.raiseTerm(3); e.Raft.Term = new(uint64(3)) },
	} {
		s, _ := strandedIn(t, 3)
		ack := s.from(trustedPeer(3), kindRaft, message(pb.MsgAppResp, 2, admission))
		spoil(s, &ack)
		s.deliver(ack)
		s.require(s.moving(3), "no move is completed "+name)
	}
	s, _ = strandedIn(t, 5)
	s.deliver(s.from(trustedPeer(3), kindRaft, message(pb.MsgAppResp, 2, admission)))
	s.require(s.moving(3), "two of five complete no move")
}
