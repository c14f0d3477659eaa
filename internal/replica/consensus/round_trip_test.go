package consensus

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestTheRoundTripIsThatOfTheFastestMajority(t *testing.T) {
	s, witness := asTrusted(t, 5), asTrusted(t, 5)
	s.tick(renewTicks)
	request := s.sent[slices.IndexFunc(s.sent, ofKind(kindRenew))].Raft
	answer := witness.answerOf(trustedPeer(2), kindRenew, request, kindToken)
	for i, want := range []time.Duration{0, 20 * time.Millisecond, 20 * time.Millisecond} {
		s.clocks.SinceBoot += 10 * time.Millisecond
		s.deliver(s.from(trustedPeer(uint64(i+2)), kindToken, &pb.Message{Index: answer.Index, Term: answer.Term}))
		s.require(s.Status().RoundTrip == want, "the second answer of four completes a majority")
	}
	s.tick(roundTripTicks + 1)
	s.require(s.Status().RoundTrip == 0, "old measurements do not count")
}
