package consensus

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/base/outcome"
)

// read starts a read, and returns a function that answers its round of heartbeats from seat 2.
func (s *script) read(tag string) (endRound func()) {
	s.sent = nil
	s.Confirm(tag)
	s.drain()
	sent := s.sent
	return func() {
		i := slices.IndexFunc(sent, ofType(pb.MsgHeartbeat))
		s.require(i >= 0, "a read starts a round")
		reply := message(pb.MsgHeartbeatResp, s.hard.Term, Position{})
		reply.Context = sent[i].Raft.Context
		s.deliver(s.from(trustedPeer(2), kindRaft, reply))
	}
}

func (s *script) confirmed(tag string) bool { return s.answered(tag) && s.answers[tag] == nil }

func TestRuleReadNeedsARoundThatBeganLater(t *testing.T) {
	s := asLeader(t, 3)
	endFirst, endSecond := s.read("first"), s.read("second")
	s.require(!s.answered("first"), "a read waits for a quorum")
	endFirst()
	s.require(s.confirmed("first") && !s.answered("second"), "a round confirms only the reads that came before it")
	endSecond()
	s.require(s.confirmed("second"), "the next round confirms the rest")
}

func TestRuleReadWaitsForTheState(t *testing.T) {
	s := asLeader(t, 3)
	s.appliesStall = true
	s.propose("a")
	s.ack(trustedPeer(2))
	s.read("read")()
	s.require(!s.answered("read"), "a read waits until all that was committed is applied")

	s.Hold(true)
	s.propose("b")
	s.read("rider")
	s.Resume()
	s.appliesStall = false
	s.drain()
	s.require(s.confirmed("read") && !s.answered("rider"), "a read that rides on a batch waits for that batch")
	s.ack(trustedPeer(2))
	s.require(s.confirmed("rider"), "the batch's commit confirms it")
}

func TestRuleDeposedLeaderPromisesNothing(t *testing.T) {
	s := asLeader(t, 3)
	s.propose("logged")
	s.read("read")
	s.say(trustedPeer(2), kindRaft, pb.MsgHeartbeat, 4)
	s.require(errors.Is(s.answers["logged"], outcome.ErrUnknown), "a proposal in the log may yet commit")
	s.require(errors.Is(s.answers["read"], outcome.ErrRefused), "a waiting read is refused")
}

func TestRuleProposalKeepsToItsTermAndIndex(t *testing.T) {
	s := asLeader(t, 3)
	s.require(errors.Is(s.Propose(Proposal{Tag: "old", Term: 2}), outcome.ErrRefused), "a proposal for another term is refused")

	s.hello(restartedPeer(3, 1))
	admission := s.last
	s.propose("a")
	s.deliver(s.from(trustedPeer(2), kindRaft, message(pb.MsgAppResp, 3, admission)))
	s.require(s.hard.Commit == admission.Index && !s.answered("a"), "the commit of an earlier entry answers no proposal")
}
