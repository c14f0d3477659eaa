package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestRuleNothingIsPromisedBeforeItIsDurable(t *testing.T) {
	s := asTrusted(t, 3)
	s.sent, s.writesStall = nil, true
	s.append(trustedPeer(2), 2, nil)
	s.require(!s.sends(ofType(pb.MsgAppResp)), "a follower's acknowledgement waits for its disk")
	s.writesStall = false
	s.drain()
	s.require(s.sends(ofType(pb.MsgAppResp)), "it follows the write")

	s = asLeader(t, 3)
	s.writesStall = true
	committed := s.propose("a")
	s.ack(trustedPeer(2))
	s.require(!committed(), "a leader counts itself only after its own write")
	s.writesStall = false
	s.drain()
	s.require(committed(), "its write completes the majority")
}

func TestRuleTermAndVoteAreDurable(t *testing.T) {
	s := asTrusted(t, 3)
	s.raiseTerm(5)
	s.require(s.written.Term == 5, "a new term is written")
	s.say(trustedPeer(2), kindRaft, pb.MsgVote, 5)
	s.require(s.written.Vote == 2, "a vote is written")
}

// A crash while a snapshot is installed can leave a state that is newer than the stored term.
func TestRuleTermIsAtLeastTheLogs(t *testing.T) {
	at := genesis(3)
	at.Position = Position{5, 9}
	s := startedFrom(t, Stored{Checkpoint: at, Hard: Hard{Term: 2}})
	s.require(s.Status().Term == 5, "it starts in the term of its state")
}

// offer hands the core a snapshot of the given group, which is far ahead of its log.
func (s *script) offer(group uint64) {
	at := genesis(len(s.addresses))
	at.Position, at.Roster.Group = Position{3, 100}, group
	s.Offer(s.from(trustedPeer(2), kindRaft, message(pb.MsgSnap, 3, Position{})), at)
	s.drain()
}

func TestRuleSnapshotIsOfThisGroupAndWaitsForApplies(t *testing.T) {
	s := asSuspect(t, 3)
	s.appliesStall = true
	s.commit(trustedPeer(2), 2, commandData(nil))
	s.writesStall = true
	s.offer(s.group + 1)
	s.require(!s.Installing(), "another group's snapshot is ignored")
	s.offer(s.group)
	s.require(s.Installing() && s.write == nil, "the state is not replaced under a running apply")
	s.appliesStall = false
	s.drain()
	s.require(s.write != nil && s.write.Install != nil, "it is replaced afterwards")
}
