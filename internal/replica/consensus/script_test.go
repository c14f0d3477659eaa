package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A script drives one core, in seat 1 at address n1, and plays the other members
// by hand. The core's disk and catch-up finish at once unless they are stalled.
type script struct {
	*Core
	t       *testing.T
	sent    []Envelope
	answers map[any]error
	written Hard
	relayed []string
	recall  uint64
	clocks  Reading
	onDisk  Parting

	writesStall, appliesStall, catchUpStalls bool
	partingStalls                            bool
	toStore                                  *Parting
	write                                    *Write
	apply                                    *Apply
}

const ownIncarnation = 10

// sender is an incarnation of another member.
type sender struct {
	seat, incarnation uint64
	flags             peerFlags
}

func trustedPeer(seat uint64) sender { return sender{seat, 10 * seat, isTrusted | isFit} }

// restartedPeer is the suspect that holds seat after its nth restart.
func restartedPeer(seat, n uint64) sender {
	return sender{seat, 10*seat + n, isLeaderless}
}

func (p sender) trusted() sender {
	p.flags |= isTrusted
	return p
}

func genesis(size int) Checkpoint {
	var addresses []string
	for seat := range size {
		addresses = append(addresses, fmt.Sprint("n", seat+1))
	}
	return Genesis(1, 1, addresses)
}

func startedFrom(t *testing.T, stored Stored) *script {
	config := Config{Address: "n1", Incarnation: ownIncarnation, KeepLog: 1 << 20, MaxLog: 1 << 20, Pipeline: 3}
	s := &script{t: t, answers: map[any]error{}, clocks: Reading{time.Second, time.Hour}}
	config.Clocks = func() Reading { return s.clocks }
	s.Core = New(config, stored)
	return s
}

// asSuspect returns a member that has just started, in term 1.
func asSuspect(t *testing.T, size int) *script {
	return startedFrom(t, Stored{Checkpoint: genesis(size)})
}

// asTrusted returns a member that seat 2 admitted in term 2, and has now lost that leader.
func asTrusted(t *testing.T, size int) *script {
	s := asSuspect(t, size)
	s.commit(trustedPeer(2), 2, admitEntry(1, ownIncarnation))
	s.require(s.Status().Trusted, "an admission gives trust")
	s.Disconnected("n2")
	return s
}

// asLeader returns the leader of term 3, whose log every member holds.
func asLeader(t *testing.T, size int) *script {
	s := asTrusted(t, size)
	s.elect()
	for seat := range s.others() {
		s.ack(trustedPeer(seat))
	}
	s.require(s.Status().Leading, "the winner leads")
	s.sent = nil
	return s
}

func (s *script) require(holds bool, rule string) {
	s.t.Helper()
	if !holds {
		s.t.Fatalf("it is not so that %s: %+v", rule, s.Status())
	}
}

// drain does the core's work, until only what is stalled is left.
func (s *script) drain() {
	for {
		work := s.Take()
		s.sent = append(s.sent, work.Send...)
		for _, a := range work.Answers {
			s.answers[a.Tag] = a.Err
		}
		for _, message := range work.Relay {
			s.relayed = append(s.relayed, string(message))
		}
		s.recall = cmp.Or(work.Recall, s.recall)
		if work.Write != nil {
			s.write = work.Write
		}
		if work.Apply != nil {
			s.apply = work.Apply
		}
		s.toStore = cmp.Or(work.Parting, s.toStore)
		switch {
		case s.toStore != nil && !s.partingStalls:
			s.onDisk, s.toStore = *s.toStore, nil
			s.PartingStored()
		case work.CatchUp && !s.catchUpStalls:
			s.CaughtUp()
		case s.write != nil && !s.writesStall:
			s.written, s.write = s.write.Hard, nil
			s.Written()
		case s.apply != nil && !s.appliesStall:
			s.apply = nil
			s.Applied()
		default:
			return
		}
	}
}

func (s *script) tick(ticks int) {
	for range ticks {
		s.Tick()
		s.drain()
	}
}

func (s *script) from(p sender, k kind, m *pb.Message) Envelope {
	return Envelope{
		Address: fmt.Sprint("n", p.seat), Group: s.group, Size: uint8(len(s.addresses)), From: uint8(p.seat), To: 1,
		FromIncarnation: p.incarnation, ToIncarnation: ownIncarnation, Raft: m, kind: k, flags: p.flags,
	}
}

func (s *script) deliver(e Envelope) {
	s.Receive(e)
	s.drain()
}

// message returns a message whose sender's log ends at, or whose entries follow, the given position.
func message(t pb.MessageType, term uint64, at Position) *pb.Message {
	return &pb.Message{Type: t.Enum(), Term: new(term), LogTerm: new(at.Term), Index: new(at.Index)}
}

// say delivers a message from a member whose log is like the core's.
func (s *script) say(p sender, k kind, t pb.MessageType, term uint64) {
	s.deliver(s.from(p, k, message(t, term, s.last)))
}

func (s *script) hello(p sender) { s.say(p, kindHello, pb.MsgHup, s.hard.Term) }

func (s *script) ack(p sender) { s.say(p, kindRaft, pb.MsgAppResp, s.hard.Term) }

// appendOf returns a leader's message that puts one entry of its term after a position.
func appendOf(term uint64, after Position, data []byte) *pb.Message {
	m := message(pb.MsgApp, term, after)
	m.Entries = []*pb.Entry{{Term: new(term), Index: new(after.Index + 1), Data: data}}
	return m
}

func (s *script) append(leader sender, term uint64, data []byte) {
	s.deliver(s.from(leader, kindRaft, appendOf(term, s.last, data)))
}

func (s *script) commit(leader sender, term uint64, data []byte) {
	m := appendOf(term, s.last, data)
	m.Commit = m.Entries[0].Index
	s.deliver(s.from(leader, kindRaft, m))
}

// raiseTerm moves the core to term with no vote and no leader, by a canvass that it must refuse.
func (s *script) raiseTerm(term uint64) {
	s.deliver(s.from(restartedPeer(3, 1), kindCanvass, message(pb.MsgVote, term, Position{})))
}

// sends reports whether the core has sent an envelope that matches, and forgets all that it sent.
func (s *script) sends(match func(Envelope) bool) bool {
	defer func() { s.sent = nil }()
	return slices.ContainsFunc(s.sent, match)
}

func ofKind(k kind) func(Envelope) bool { return func(e Envelope) bool { return e.kind == k } }

// ofType matches Raft's messages of a type, other than refusals.
func ofType(t pb.MessageType) func(Envelope) bool {
	return func(e Envelope) bool { return e.kind == kindRaft && e.Raft.GetType() == t && !e.Raft.GetReject() }
}

// campaigns lets time pass, and reports whether the core asks for pre-votes.
func (s *script) campaigns() bool {
	s.tick(4 * leaseTicks)
	return s.sends(ofType(pb.MsgPreVote))
}

// elect has the seats from 2 on give the core just enough votes.
func (s *script) elect() {
	s.require(s.campaigns(), "a trusted member with no leader campaigns")
	term := s.hard.Term + 1
	for _, t := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for seat := 2; seat <= s.majority(); seat++ {
			s.say(trustedPeer(uint64(seat)), kindRaft, t, term)
		}
	}
	s.require(s.won(), "a trusted majority elects")
}

func (s *script) won() bool { return s.role == raft.StateLeader }

// canvasses has suspects whose logs end at last greet the core, and reports whether it starts a ballot.
func (s *script) canvasses(last Position, seats ...uint64) bool {
	for range 4 * leaseTicks {
		for _, seat := range seats {
			s.deliver(s.from(restartedPeer(seat, 1), kindHello, message(pb.MsgHup, 1, last)))
		}
		if s.tick(1); s.sends(ofKind(kindCanvass)) {
			return true
		}
	}
	return false
}

func (s *script) vote(voters ...sender) {
	for _, p := range voters {
		s.say(p, kindRaft, pb.MsgVoteResp, s.hard.Term)
	}
}

func (s *script) confirm(voters ...sender) {
	for _, p := range voters {
		s.say(p, kindConfirmed, pb.MsgHup, s.hard.Term)
	}
}

// propose logs a command at a leader, and returns a test of whether it has committed.
func (s *script) propose(tag string) (committed func() bool) {
	s.require(s.Propose(Proposal{Tag: tag, Command: []byte(tag), Relay: []byte(tag)}) == nil, "a leader takes a proposal")
	s.drain()
	index := s.last.Index
	return func() bool { return s.hard.Commit >= index }
}

func (s *script) answered(tag any) bool {
	_, ok := s.answers[tag]
	return ok
}
