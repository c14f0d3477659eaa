package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALargeEntryIsNotSentAgainForEachHeartbeat(t *testing.T) {
	s := asSuspect(t, 3)
	s.commit(trustedPeer(2), 2, admitEntry(1, ownIncarnation))
	s.Disconnected("n2")
	s.elect()
	s.ack(trustedPeer(2))
	lagging, holds := trustedPeer(3), s.last
	s.propose(string(make([]byte, 100<<10)))
	s.sent = nil
	for range 20 {
		s.say(lagging, kindRaft, pb.MsgHeartbeatResp, s.hard.Term)
	}
	// It answers only now, as one does whose disk is slower than its heartbeats.
	s.deliver(s.from(lagging, kindRaft, message(pb.MsgAppResp, s.hard.Term, holds)))
	copies := 0
	for _, e := range s.sent {
		if e.To == 3 && entriesBytes(e.Raft.Entries) > 100<<10 {
			copies++
		}
	}
	if copies != 1 {
		t.Errorf("the entry was sent %d times", copies)
	}
}
