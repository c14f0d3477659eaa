package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAFormerMemberIsGreetedOnlyJustAfterItsHello(t *testing.T) {
	for silence, want := range map[int]bool{0: true, 1000: false} {
		s := asTrusted(t, 3)
		s.say(trustedPeer(2), kindRaft, pb.MsgHeartbeat, 2)
		hello := s.from(trustedPeer(3), kindHello, message(pb.MsgHup, 2, s.last))
		hello.Address = "former"
		s.deliver(hello)
		for range silence {
			s.say(trustedPeer(2), kindRaft, pb.MsgHeartbeat, 2)
			s.tick(1)
		}
		s.Disconnected("n2")
		s.tick(2 * leaseTicks)
		if got := slices.ContainsFunc(s.sent, func(e Envelope) bool { return e.Address == "former" }); got != want {
			t.Errorf("after %d ticks of silence, greeted is %v", silence, got)
		}
	}
}
