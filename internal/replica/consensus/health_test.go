package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// logFor has a leader log a command at each tick. The prompt members acknowledge it, and the others only say hello.
func (s *script) logFor(ticks int, prompt, late []sender) {
	for range ticks {
		s.propose("command")
		for _, p := range prompt {
			s.ack(p)
		}
		for _, p := range late {
			s.hello(p)
		}
		s.sent = nil
		s.tick(1)
	}
}

func (s *script) tells(seat uint8, flag peerFlags) bool {
	s.tick(heartbeatTicks)
	return s.sends(func(e Envelope) bool { return e.To == seat && e.flags&flag != 0 })
}

func TestALeaderJudgesAMemberThatFallsBehind(t *testing.T) {
	s, second, third := asLeader(t, 3), trustedPeer(2), trustedPeer(3)
	s.logFor(2, []sender{second, third}, nil)
	s.require(s.Status().Healthy() && s.Status().Members[2].Waiting == "" && !s.tells(3, youLag), "all are healthy")
	then := s.last
	s.logFor(2*lagTicks, []sender{second}, []sender{third})
	s.require(s.Status().Members[2].Waiting == Behind && s.tells(3, youLag), "a member that is heard and trusted can be behind")
	s.require(s.Status().Healthy() && s.Status().Members[1].Waiting == "", "the others are healthy without it")

	s.deliver(s.from(third, kindRaft, message(pb.MsgAppResp, s.hard.Term, Position{Index: then.Index + 2})))
	s.logFor(1, []sender{second}, []sender{third})
	s.require(s.Status().Members[2].Waiting == Behind, "to reach what was committed long ago is not to keep up")
	s.logFor(1, []sender{second, third}, nil)
	s.require(s.Status().Members[2].Waiting == "" && !s.tells(3, youLag), "a member that has caught up is healthy again")
}

func TestAGroupThatCannotCommitIsNotHealthy(t *testing.T) {
	s, second := asLeader(t, 3), trustedPeer(2)
	s.logFor(2, []sender{second}, nil)
	s.logFor(2*lagTicks, nil, []sender{second})
	status := s.Status()
	s.require(status.Leading && status.Waiting == CannotCommit, "a leader whose entries wait is not healthy")
	s.require(status.Members[1].Waiting == CannotCommit && s.tells(2, isStalled), "nor are its followers")
	s.logFor(3, []sender{second}, nil)
	s.require(s.Status().Healthy(), "a commit mends it")
}

func TestAFollowerTakesItsLeadersVerdict(t *testing.T) {
	for flags, want := range map[peerFlags]string{0: "", youLag: Behind, isStalled: CannotCommit} {
		s, leader := asTrusted(t, 3), trustedPeer(2)
		leader.flags |= flags
		s.commit(leader, 2, commandData(nil))
		s.tick(2)
		s.require(s.Status().Waiting == want, "the follower says: "+want)
	}
}

// The leader here gives no verdicts.
func TestAFollowerJudgesItsOwnState(t *testing.T) {
	s, leader := asTrusted(t, 3), trustedPeer(2)
	follow := func(ticks int, ahead uint64) {
		for range ticks {
			m := appendOf(2, s.last, commandData(nil))
			m.Commit = new(s.last.Index + 1 + ahead)
			s.deliver(s.from(leader, kindRaft, m))
			s.tick(1)
		}
	}
	follow(2*lagTicks, 5)
	s.require(s.Status().Healthy(), "a short lag is healthy")
	follow(2*lagTicks, 100_000)
	s.require(s.Status().Trusted && s.Status().Waiting == Behind, "a long one is not")
	s.require(s.sends(func(e Envelope) bool { return e.flags&isStalled != 0 }), "the leader is told")

	s = asTrusted(t, 3)
	follow(2, 0)
	s.Copying()
	s.require(s.Status().Waiting == Behind, "a follower that is sent a copy is behind")
	follow(1, 0)
	s.require(s.Status().Healthy(), "an append shows that it no longer is")
}
