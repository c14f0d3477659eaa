package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

const recoveredTerm uint64 = termsPerRecovery + 2

func TestAReplicaThatOnlyHearsOfARecoveryLeadsOnlyByABallot(t *testing.T) {
	s := asTrusted(t, 3)
	s.raiseTerm(recoveredTerm)
	s.require(!s.campaigns(), "it leaves the lead to the recovered log")
	for _, p := range []sender{restartedPeer(2, 0).trusted(), restartedPeer(3, 1)} {
		s.hello(p)
	}
	obstacle, _ := s.ballotObstacle()
	s.require(obstacle == none, "a recovery that came to nothing leaves the group a ballot")
}

func TestAReplicaThatARecoveryLeftOutAcknowledgesOnlyWhatItShares(t *testing.T) {
	for _, forked := range []bool{false, true} {
		s, leader := asTrusted(t, 3), trustedPeer(3)
		shared := s.last
		s.commit(trustedPeer(2), 2, admitEntry(3, 77))
		s.tick(2) // It applies that.
		next := &pb.Entry{Term: new(s.last.Term), Index: new(s.last.Index)}
		if forked {
			next.Term = new(recoveredTerm)
		}
		probe := func(entries ...*pb.Entry) (acknowledged bool) {
			s.say(leader, kindRaft, pb.MsgHeartbeat, recoveredTerm)
			s.sent = nil
			s.deliver(s.from(leader, kindRaft, &pb.Message{
				Type: pb.MsgApp.Enum(), Term: new(recoveredTerm), LogTerm: new(shared.Term), Index: new(shared.Index), Entries: entries,
			}))
			return s.sends(func(e Envelope) bool { return e.Raft.GetType() == pb.MsgAppResp && e.Raft.GetIndex() > shared.Index })
		}
		s.require(!probe(), "an empty append proves nothing of the later commits")
		s.require(probe(next) != forked, "it acknowledges an entry only if it has that one")
		s.require((s.Status().Waiting == forkedLog) == forked, "its status tells of a fork")
	}
}

func TestARecoveryStaysCommandedWhenItsFirstLeaderDies(t *testing.T) {
	for _, first := range []uint64{recoveredTerm, recoveredTerm + 1} {
		s := asTrusted(t, 3)
		s.raiseTerm(first)
		s.commit(trustedPeer(2), first, nil)
		s.commit(trustedPeer(3), first+1, nil)
		s.tick(2)
		s.require(s.Commanded() == (first == recoveredTerm), "the epoch's first entry decides")
	}
}
