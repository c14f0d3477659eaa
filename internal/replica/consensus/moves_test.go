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
	s.Replace(to, from, to)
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
