package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestRuleSuspectTakesNoPartInElections(t *testing.T) {
	s := asSuspect(t, 3)
	s.say(trustedPeer(2), kindRaft, pb.MsgVote, 5)
	s.require(!s.sends(ofType(pb.MsgVoteResp)), "a suspect does not vote")
	s.require(!s.campaigns(), "a suspect does not campaign")
	s.say(trustedPeer(2), kindRaft, pb.MsgTimeoutNow, 5)
	s.require(!s.sends(ofType(pb.MsgVote)), "a suspect takes no hand-over")
}

// A former incarnation may have voted in a term that this one saw as a suspect,
// and a second vote could give that term two leaders.
func TestRuleNoVoteInTheTermOfTheAdmission(t *testing.T) {
	s := asSuspect(t, 3)
	s.catchUpStalls = true
	s.commit(trustedPeer(2), 2, admitEntry(1, ownIncarnation))
	s.Disconnected("n2")

	// Raft itself refuses a vote in a term whose leader it knows, so the case
	// that needs the rule is a term that began during the catch-up.
	s.raiseTerm(3)
	s.CaughtUp()
	s.require(s.Status().Trusted, "a catch-up ends in trust")
	s.say(trustedPeer(3), kindRaft, pb.MsgVote, 3)
	s.require(!s.sends(ofType(pb.MsgVoteResp)), "it gives no vote in a term that it saw as a suspect")
	s.say(trustedPeer(3), kindRaft, pb.MsgVote, 4)
	s.require(s.sends(ofType(pb.MsgVoteResp)), "it votes in a later term")
}

func TestRuleTrustNeedsAnAppliedAdmissionAndACatchUp(t *testing.T) {
	s := asSuspect(t, 3)
	s.commit(trustedPeer(2), 2, admitEntry(1, ownIncarnation-1))
	s.CaughtUp()
	s.require(!s.Status().Trusted, "a former incarnation's admission gives no trust")

	s.appliesStall, s.catchUpStalls = true, true
	s.commit(trustedPeer(2), 2, commandData(nil))
	s.commit(trustedPeer(2), 2, admitEntry(1, ownIncarnation))
	s.apply = nil
	s.Applied()
	s.CaughtUp()
	s.require(!s.Status().Trusted, "an admission that is not yet applied gives no trust")

	s.appliesStall = false
	s.drain()
	s.require(!s.Status().Trusted, "trust waits for the catch-up")
	s.CaughtUp()
	s.require(s.Status().Trusted, "a catch-up ends in trust")
}

func TestRuleSuspectIsInNoQuorum(t *testing.T) {
	s := asLeader(t, 3)
	committed := s.propose("a")
	s.ack(restartedPeer(3, 1))
	s.require(!committed(), "a suspect's acknowledgement commits nothing")
	s.ack(restartedPeer(3, 1).trusted())
	s.require(committed(), "it counts once it is trusted")
}

func TestRuleAcknowledgementsDieWithTheirIncarnation(t *testing.T) {
	s := asLeader(t, 3)
	learn := func(learner sender) (committed func() bool) {
		s.hello(learner)
		s.ack(trustedPeer(2))
		committed = s.propose("a")
		s.ack(learner)
		s.require(s.Status().Members[2].Match == s.last.Index && !committed(), "a learner's progress is known, and commits nothing")
		return committed
	}
	learn(restartedPeer(3, 1))
	s.hello(restartedPeer(3, 2))
	s.require(s.Status().Members[2].Match == 0, "the next incarnation starts from nothing")

	committed := learn(restartedPeer(3, 2))
	s.hello(restartedPeer(3, 3).trusted())
	s.require(!committed(), "a seat is not credited with another incarnation's log")
}

// A heartbeat makes a follower commit up to what the leader believes it holds.
// That belief may be about a former incarnation, whose log was another.
func TestRuleSuspectIsNotToldWhatItsSeatHeld(t *testing.T) {
	s := asLeader(t, 3)
	s.hello(restartedPeer(3, 1))
	s.tick(heartbeatTicks)
	s.require(!s.sends(func(e Envelope) bool {
		return e.To == 3 && e.Raft.GetType() == pb.MsgHeartbeat && e.Raft.GetCommit() > 0
	}), "only its learner's heartbeats go to a suspect")

	s = asTrusted(t, 3)
	s.hello(restartedPeer(3, 1))
	s.elect()
	s.require(!s.sends(func(e Envelope) bool {
		return e.To == 3 && isFromLeader(e.Raft.GetType()) && e.ToIncarnation != 0
	}), "a suspect that has no learner yet is told to ignore its seat's messages")
}

func TestRuleMisdirectedEnvelopesAreIgnored(t *testing.T) {
	for name, misdirect := range map[string]func(*Envelope){
		"group":       func(e *Envelope) { e.Group++ },
		"seat":        func(e *Envelope) { e.To = 3 },
		"incarnation": func(e *Envelope) { e.ToIncarnation-- },
	} {
		s := asTrusted(t, 3)
		last := s.last
		e := s.from(trustedPeer(2), kindRaft, appendOf(2, last, nil))
		misdirect(&e)
		s.deliver(e)
		s.require(s.last == last, "an append for another "+name+" is ignored")
	}
}

// The others may have gone on without this leader, and then lost their disks. If it
// filled those, a ballot would see no empty majority, and accept the loss by itself.
func TestRuleSuspectIsFedOnlyOnceItsAdmissionHasCommitted(t *testing.T) {
	s := asLeader(t, 3)
	empty := restartedPeer(3, 1)
	fed := func() bool {
		s.tick(heartbeatTicks)
		s.say(empty, kindRaft, pb.MsgHeartbeatResp, 3)
		refusal := message(pb.MsgAppResp, 3, Position{Index: s.progress()[3].Next - 1})
		refusal.Reject = new(true)
		s.deliver(s.from(empty, kindRaft, refusal))
		return s.sends(Envelope.IsSnapshot)
	}
	s.hello(empty)
	s.require(!fed(), "a leader that may be deposed sends no snapshot")
	s.ack(trustedPeer(2))
	s.require(fed(), "it sends one once a majority has committed the admission")
}

func TestRuleAdmittedSuspectOnlyVotes(t *testing.T) {
	for named, want := range map[uint64]bool{ownIncarnation: true, ownIncarnation - 1: false} {
		s, request := asSuspect(t, 3), message(pb.MsgVote, 5, Position{4, 9})
		request.Vote = new(named)
		s.deliver(s.from(trustedPeer(2), kindRaft, request))
		s.require(s.sends(ofType(pb.MsgVoteResp)) == want, "a suspect votes exactly for a candidate that names it as admitted")
	}

	s, admitted := asTrusted(t, 3), restartedPeer(3, 1)
	s.commit(trustedPeer(2), 2, admitEntry(3, admitted.incarnation))
	s.require(s.campaigns(), "a trusted member with no leader campaigns")
	s.say(restartedPeer(3, 2), kindRaft, pb.MsgPreVoteResp, 3)
	s.require(s.hard.Term == 2, "the vote of another incarnation does not count")
	s.say(admitted, kindRaft, pb.MsgPreVoteResp, 3)
	s.say(admitted, kindRaft, pb.MsgVoteResp, 3)
	s.require(s.won(), "the admitted one's does")
	committed := s.propose("a")
	s.ack(admitted)
	s.require(!committed(), "its acknowledgements do not")
}
