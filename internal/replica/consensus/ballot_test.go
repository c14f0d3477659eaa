package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

var voter2, voter3 = restartedPeer(2, 1), restartedPeer(3, 1)

// asCandidate returns a suspect that has begun a ballot in a group of three.
func asCandidate(t *testing.T) *script {
	s := asSuspect(t, 3)
	s.require(s.canvasses(s.last, 2, 3), "a group of suspects holds a ballot")
	return s
}

// asVoter returns a suspect that has voted for seat 2 in a ballot of term 5.
func asVoter(t *testing.T) *script {
	s := asSuspect(t, 3)
	s.say(voter2, kindCanvass, pb.MsgVote, 5)
	s.require(s.sends(ofType(pb.MsgVoteResp)), "a suspect votes in a ballot")
	return s
}

func (s *script) confirms(candidate sender, term uint64) bool {
	s.say(candidate, kindConfirm, pb.MsgHup, term)
	return s.sends(ofKind(kindConfirmed))
}

func TestRuleBallotNeedsEveryVoteAndThenEveryConfirmation(t *testing.T) {
	s := asCandidate(t)
	s.vote(voter2.trusted())
	s.require(!s.sends(ofKind(kindConfirm)), "nobody is asked to confirm before all have voted")
	s.vote(voter3.trusted())
	s.require(s.sends(ofKind(kindConfirm)) && !s.won(), "votes alone elect nobody")
	s.confirm(voter2)
	s.require(!s.won(), "a majority of confirmations elects nobody")
	s.confirm(voter3)
	s.require(s.won() && s.Status().Trusted, "both rounds elect")
}

func TestRuleRefusalIsNoVote(t *testing.T) {
	s := asCandidate(t)
	s.vote(voter2)
	refusal := message(pb.MsgVoteResp, s.hard.Term, Position{})
	refusal.Reject = new(true)
	s.deliver(s.from(voter3, kindRaft, refusal))
	s.require(!s.sends(ofKind(kindConfirm)), "a refusal is no vote")
}

func TestRuleOnlyTheVoterConfirmsItsVote(t *testing.T) {
	s := asCandidate(t)
	s.vote(voter2, voter3)
	s.confirm(voter2, restartedPeer(3, 2))
	s.require(!s.won(), "a later incarnation cannot confirm")
	s.vote(restartedPeer(3, 2))
	s.confirm(restartedPeer(3, 2))
	s.require(!s.won(), "nobody votes once the second round has begun")

	s = asCandidate(t)
	s.vote(voter2, voter3)
	s.say(voter2, kindConfirmed, pb.MsgHup, s.hard.Term-1)
	s.confirm(voter3)
	s.require(!s.won(), "a confirmation of an earlier ballot does not count")
}

// A former incarnation may have voted in any term that this one has seen.
func TestRuleCanvassNeedsALaterTerm(t *testing.T) {
	s := asSuspect(t, 3)
	s.raiseTerm(5)
	s.say(voter2, kindCanvass, pb.MsgVote, 5)
	s.require(!s.sends(ofType(pb.MsgVoteResp)), "a member gives no ballot a vote in its present term")
}

func TestRuleVoterConfirmsOnlyItsPledge(t *testing.T) {
	s := asSuspect(t, 3)
	s.raiseTerm(5)
	s.require(!s.confirms(voter3, 5), "it does not confirm a vote that it refused")

	s = asVoter(t)
	s.require(!s.confirms(voter3, 5), "it confirms to no other candidate")
	s.require(!s.confirms(restartedPeer(2, 2), 5), "it confirms to no other incarnation of the candidate")
	s.require(s.confirms(voter2, 5), "it confirms its vote")
	s.raiseTerm(7)
	s.require(!s.confirms(voter2, 5), "it does not confirm once it has seen a later term")
	s.require(!s.confirms(voter2, 7), "it does not confirm a term in which it did not vote")
}

func TestRuleVoterIsTrustedOnlyWithTheWinnersLog(t *testing.T) {
	s := asVoter(t)
	s.append(voter2, 5, nil)
	s.require(!s.Status().Trusted, "a voter that did not confirm stays suspect")

	confirmed := func() *script {
		s := asVoter(t)
		s.require(s.confirms(voter2, 5), "it confirms its vote")
		return s
	}
	s = confirmed()
	s.append(trustedPeer(3), 5, nil)
	s.require(!s.Status().Trusted, "it stays suspect if another won the term")

	s = confirmed()
	late := appendOf(5, s.last, nil)
	late.Term = new(uint64(7))
	s.deliver(s.from(voter2, kindRaft, late))
	s.require(s.last.Term == 5 && !s.Status().Trusted, "it stays suspect once a later term may have commits")

	s = confirmed()
	s.say(voter2, kindRaft, pb.MsgHeartbeat, 5)
	s.require(!s.Status().Trusted, "it stays suspect without the winner's log")
	s.append(voter2, 5, nil)
	s.require(s.Status().Trusted, "it is trusted with the winner's log")
}

func TestRuleNewHolderLeavesItsMoveToTheOthers(t *testing.T) {
	at := Genesis(1, 1, []string{"former", "n2", "n3"})
	s := startedFrom(t, Stored{Checkpoint: at, Entries: appendOf(1, at.Position, moveEntry(1, "n1")).Entries})
	s.require(s.canvasses(at.Position, 2, 3), "the longest log stands in a ballot")
	s.vote(voter2, voter3)
	s.confirm(voter2, voter3)
	s.ack(voter2.trusted())
	s.require(s.won() && s.hard.Commit == at.Index, "the new holder does not help to commit its move")
	s.ack(voter3.trusted())
	s.require(s.Status().Trusted, "it is trusted once the others have")
}

func TestRuleEmptyMajorityWaitsForTheOperator(t *testing.T) {
	s := asTrusted(t, 3)
	s.require(!s.canvasses(Position{}, 2, 3), "the only disk left starts no ballot")
	s.require(s.Recover(nil) == nil && s.canvasses(Position{}, 2, 3), "a recovery starts one")
	s.require(RecoveryEpoch(s.hard.Term) == 1, "a recovery begins an era")
}

func TestRuleRecoveryLeavesOutOnlyTheNamedAndSilent(t *testing.T) {
	recovering := func() *script {
		s := asSuspect(t, 5)
		s.require(s.Recover([]string{"n5"}) == nil, "a minority may be left out")
		return s
	}
	s := recovering()
	s.require(s.Recover([]string{"n3", "n4", "n5"}) != nil, "a majority may not be left out")
	s.require(!s.canvasses(s.last, 2, 3), "a member that was not named is waited for")
	s.require(s.canvasses(s.last, 2, 3, 4), "the named member is not")

	s = recovering()
	s.require(s.canvasses(s.last, 2, 3, 4, 5), "all hold a ballot")
	s.vote(voter2, voter3, restartedPeer(4, 1))
	s.require(!s.sends(ofKind(kindConfirm)), "a named member that is heard must vote")

	s = recovering()
	s.tick(excuseTicks)
	s.require(!s.canvasses(s.last, 2, 3, 4), "a recovery expires")

	s = recovering()
	s.append(trustedPeer(2), 2, nil)
	s.require(!s.canvasses(s.last, 2, 3, 4), "a recovery ends when there is a leader")
}
