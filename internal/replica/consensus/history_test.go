package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// withHistory returns a leader that keeps no applied entry in memory. Seat 3 has lost the last ten,
// so Raft wants them back. It also returns what the disk holds of them.
func withHistory(t *testing.T) (s *script, stored []*pb.Entry) {
	s = asLeader(t, 3)
	held := s.last
	for range 10 {
		s.propose("command")
		s.ack(trustedPeer(2))
	}
	stored = slices.Clone(s.log.entries[held.Index-s.log.base.Index:])
	s.log.trim(0)
	refusal := message(pb.MsgAppResp, s.hard.Term, Position{held.Term, s.last.Index})
	refusal.Reject, refusal.RejectHint = new(true), new(held.Index)
	s.deliver(s.from(trustedPeer(3), kindRaft, refusal))
	s.deliver(s.from(trustedPeer(3), kindRaft, message(pb.MsgAppResp, s.hard.Term, held)))
	s.require(s.recall == held.Index+1 && !s.sends(Envelope.IsSnapshot), "the disk is asked for what has left memory")
	return s, stored
}

func TestRuleOldLogIsReadBack(t *testing.T) {
	s, stored := withHistory(t)
	replaced := &pb.Entry{Term: new(uint64(1)), Index: new(s.last.Index + 1)}
	s.propose("later")
	s.Recalled(s.recall, append(slices.Clone(stored), replaced))
	s.drain()
	sent := func(entry *pb.Entry) bool {
		return slices.ContainsFunc(s.sent, func(e Envelope) bool { return e.To == 3 && slices.Contains(e.Raft.Entries, entry) })
	}
	s.require(sent(stored[0]) && sent(stored[9]), "the follower is sent what was read")
	s.require(!sent(replaced), "an entry that was not applied when it was read is not sent")
	s.tick(1)
	s.require(len(s.log.history.runs) == 0, "what was sent leaves memory again")
}

func TestAFollowerGetsFromDiskToMemoryWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	s := asLeader(t, 3)
	held := s.last
	var disk []*pb.Entry // what comes after held
	write := func() {
		s.propose("command")
		disk = append(disk, s.log.entries[len(s.log.entries)-1])
		s.ack(trustedPeer(2))
	}
	s.node.ReportUnreachable(3)
	write()
	s.config.KeepLog = 5 * entryBytes(disk[0])
	for range 20 {
		write()
	}
	s.deliver(s.from(trustedPeer(3), kindRaft, message(pb.MsgAppResp, s.hard.Term, held)))
	s.require(s.recall == held.Index+1, "the disk is asked for what has left memory")

	read := slices.Clone(disk)
	write() // Another entry leaves memory during the read.
	s.recall = 0
	s.Recalled(held.Index+1, read)
	s.drain()
	sent := Position{s.hard.Term, s.progress()[3].Next - 1}
	s.deliver(s.from(trustedPeer(3), kindRaft, message(pb.MsgAppResp, s.hard.Term, sent)))
	s.require(s.recall == 0, "the disk is not asked again for what it has just given")
	s.require(s.progress()[3].Next == s.last.Index+1, "the follower is sent the whole log")
}

func TestLogThatTheDiskLacksGivesACopy(t *testing.T) {
	s, _ := withHistory(t)
	s.Recalled(s.recall, nil)
	s.drain()
	s.require(s.sends(Envelope.IsSnapshot), "the follower is sent a copy")
}

func TestTheLogIsKeptForAMemberUntilItsSilenceIsLong(t *testing.T) {
	s, _ := withHistory(t)
	held := s.recall - 1
	s.tick(heartbeatTicks)
	told := func(e Envelope) bool {
		return e.To == 2 && e.Raft.GetType() == pb.MsgHeartbeat && e.Raft.GetIndex() == held
	}
	s.require(s.KeepAfter() == held && s.sends(told), "every replica keeps what one lacks")
	for range keepTicks {
		s.hello(trustedPeer(2))
		s.tick(1)
	}
	s.require(s.KeepAfter() == s.last.Index, "no log is kept for a dead member")
}

func TestRuleCopyFitsItsInvitation(t *testing.T) {
	const term = termsPerRecovery + 5
	for sourceTerm, want := range map[uint64]bool{term - 1: true, term: true, term + 1: false, 5: false} {
		if Admits(term, sourceTerm) != want {
			t.Errorf("a copy from term %d is admitted: %v", sourceTerm, !want)
		}
	}
}
