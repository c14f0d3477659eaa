package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// answerOf delivers an envelope about a token, and returns the answer of the given kind, or nil.
func (s *script) answerOf(p sender, k kind, m *pb.Message, answer kind) *pb.Message {
	s.sent = nil
	s.deliver(s.from(p, k, m))
	if i := slices.IndexFunc(s.sent, ofKind(answer)); i >= 0 {
		return s.sent[i].Raft
	}
	return nil
}

// tokenFor has seat 3 stop, and returns the token that it is given, or zero.
func (s *script) tokenFor(leaver sender, members string) uint64 {
	return s.answerOf(leaver, kindLeave, &pb.Message{Context: []byte(members)}, kindToken).GetIndex()
}

func (s *script) honours(heir sender, value uint64) bool {
	return s.answerOf(heir, kindReturn, &pb.Message{Index: new(value)}, kindHonoured) != nil
}

const members = "n1,n2,n3"

func TestRuleWitnessHonoursATokenOnce(t *testing.T) {
	s := asTrusted(t, 3)
	s.require(s.tokenFor(trustedPeer(3), "n1,former,n3") == 0, "a replica with other members gets no token")
	s.require(asSuspect(t, 3).tokenFor(trustedPeer(3), members) == 0, "a suspect gives no token")
	value := s.tokenFor(trustedPeer(3), members)
	s.require(s.tokenFor(trustedPeer(3), members) == value, "a request that is repeated gets the same token")
	s.require(!s.honours(restartedPeer(3, 1), value+2), "another token is not honoured")
	for range 2 {
		s.require(s.honours(restartedPeer(3, 1), value), "one incarnation may show it, and again")
	}
	s.require(!s.honours(restartedPeer(3, 2), value), "a second may not")
	s.tokenFor(restartedPeer(3, 1).trusted(), members)
	s.tokenFor(trustedPeer(3), members)
	s.require(!s.honours(restartedPeer(3, 2), value), "an old request does not bring the token back")
}

func TestRuleTokenEndsWhenAnotherIncarnationMayCount(t *testing.T) {
	for name, happen := range map[string]func(*script){
		"an admission":       func(s *script) { s.append(trustedPeer(2), 2, admitEntry(3, restartedPeer(3, 1).incarnation)) },
		"a move":             func(s *script) { s.append(trustedPeer(2), 2, moveEntry(2, "new")) },
		"a snapshot":         func(s *script) { s.offer(s.group) },
		"a vote in a ballot": func(s *script) { s.say(voter2, kindCanvass, pb.MsgVote, 5) },
		"its own ballot":     func(s *script) { s.require(s.canvasses(s.last, 2, 3), "suspects hold a ballot") },
	} {
		s := asTrusted(t, 3)
		value := s.tokenFor(trustedPeer(3), members)
		happen(s)
		s.require(!s.honours(restartedPeer(3, 2), value), "no token outlives "+name)
	}
	s := asTrusted(t, 3)
	s.append(trustedPeer(2), 2, moveEntry(2, "new"))
	s.require(s.tokenFor(trustedPeer(3), "n1,new,n3") == 0, "no token is given during a move")
}

func TestRuleOnlyATrustedReplicaWhoseDiskIsDoneParts(t *testing.T) {
	leave := func(s *script) *Parting {
		s.Leave()
		s.deliver(s.from(trustedPeer(2), kindToken, &pb.Message{Index: new(uint64(7))}))
		p, _ := s.Parting()
		return p
	}
	s := asTrusted(t, 3)
	p := leave(s)
	s.require(p != nil && p.Tokens[2] == 7 && p.Last == s.last, "one witness of three is enough")
	s.append(trustedPeer(2), 2, nil)
	s.require(p.Last == s.last && !s.campaigns(), "a replica that leaves takes no more part")
	s.require(leave(asTrusted(t, 5)) == nil, "one witness of five is not")
	s.require(leave(asSuspect(t, 3)) == nil, "a suspect does not part")

	s = asTrusted(t, 3)
	s.writesStall = true
	s.append(trustedPeer(2), 2, nil)
	s.require(leave(s) == nil, "a parting waits for the disk")
}

func TestRuleReturnNeedsItsOwnDiskAndEveryWitness(t *testing.T) {
	returns := func(size int, spoil func(*Stored), honour func(*script)) bool {
		at := genesis(size)
		stored := Stored{Checkpoint: at, Hard: Hard{Term: 4, Vote: 2}, Parting: Parting{Term: 4, Vote: 2, Last: at.Position}}
		for seat := 2; seat <= size/2+1; seat++ {
			stored.Parting.Tokens[seat] = 7
		}
		spoil(&stored)
		s := startedFrom(t, stored)
		honour(s)
		return s.Status().Trusted
	}
	asStored := func(*Stored) {}
	honoured := func(s *script) { s.deliver(s.from(trustedPeer(2), kindHonoured, &pb.Message{})) }
	forAnother := func(s *script) {
		e := s.from(trustedPeer(2), kindHonoured, &pb.Message{})
		e.ToIncarnation--
		s.deliver(e)
	}
	for name, trusted := range map[string]bool{
		"without a token that is honoured": !returns(3, asStored, honoured),
		"with an earlier term":             returns(3, func(s *Stored) { s.Hard.Term = 3 }, honoured),
		"without its vote":                 returns(3, func(s *Stored) { s.Hard.Vote = 0 }, honoured),
		"with an earlier log":              returns(3, func(s *Stored) { s.Parting.Last.Index++ }, honoured),
		"by another incarnation's answer":  returns(3, asStored, forAnother),
		"by one witness of two":            returns(5, asStored, honoured),
	} {
		if trusted {
			t.Error("trust is wrong", name)
		}
	}
}

// A zone is lost, and both members that are left are then restarted in turn, twice.
func TestCleanRestartsWithAMinorityDown(t *testing.T) {
	for seed := range max(*seedCount/100, 2) {
		size := 3 + 2*int(seed%2)
		w, _ := settled(seed, size)
		for _, n := range w.nodes[:size/2] {
			n.crash()
		}
		for _, n := range slices.Repeat(w.nodes[size/2:], 2) {
			w.commitsAgain(t, "a clean restart")
			w.stopCleanly(n)
			w.run(w.random.IntN(2 * second))
			n.start()
		}
		w.commitsAgain(t, "the last clean restart")
	}
}
