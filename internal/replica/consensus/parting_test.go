package consensus

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/testing/knownbug"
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
	return s.answerOf(leaver, kindRenew, &pb.Message{Context: []byte(members)}, kindToken).GetIndex()
}

func (s *script) honours(heir sender, value uint64, forebears ...sender) bool {
	line := make([]byte, 8*maxLine)
	for i, p := range forebears {
		binary.BigEndian.PutUint64(line[8*i:], p.incarnation)
	}
	return s.answerOf(heir, kindReturn, &pb.Message{Index: new(value), Context: line}, kindHonoured) != nil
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

func TestRuleAnHeirsLineCountsAsOne(t *testing.T) {
	s, first, second, stranger := asTrusted(t, 3), restartedPeer(3, 1), restartedPeer(3, 2), restartedPeer(3, 3)
	value := s.tokenFor(trustedPeer(3), members)
	s.append(trustedPeer(2), 2, admitEntry(3, first.incarnation))
	s.require(s.honours(second, value, first), "an heir may follow one that crashed before it counted")
	s.require(!s.honours(stranger, value, first), "a copy of that one's mark may not")
	renewed := s.answerOf(second.trusted(), kindRenew, &pb.Message{Index: new(value), Context: []byte(members)}, kindToken)
	s.require(renewed.GetIndex() == value, "a token keeps its value for the heir that it was honoured for")

	var line []sender
	for n := range uint64(len(token{}.heirs)) {
		line = append(line, restartedPeer(3, 10+n))
		s.append(trustedPeer(2), 2, admitEntry(3, line[n].incarnation))
	}
	s.require(!s.honours(stranger, value, append(line[:len(line)-1], second)...), "a witness that has no room for an admission forgets the token")
}

func TestRuleALateRequestRenewsNoTokenThatAnHeirHasUsed(t *testing.T) {
	s := asTrusted(t, 3)
	value := s.tokenFor(trustedPeer(3), members)
	s.require(s.honours(restartedPeer(3, 1), value), "a token is honoured")
	s.require(s.tokenFor(trustedPeer(3), members) != value, "its first holder is told another value")
}

func TestRuleAMarkFromBeforeALaterRenewalIsNotHonoured(t *testing.T) {
	holder, witness := asTrusted(t, 3), asTrusted(t, 3)
	renew := func() Mark {
		holder.sent = nil
		holder.tick(renewTicks)
		witness.clocks.SinceBoot += time.Second
		request := holder.sent[slices.IndexFunc(holder.sent, ofKind(kindRenew))].Raft
		answer := witness.answerOf(trustedPeer(3), kindRenew, request, kindToken)
		for seat := range holder.others() {
			holder.deliver(holder.from(trustedPeer(seat), kindToken, answer))
		}
		return holder.Mark()
	}
	honoured := func(mark Mark) bool {
		m := mark.Claim.showing(2)
		m.Context = make([]byte, 8*maxLine)
		return witness.answerOf(restartedPeer(3, 1), kindReturn, m, kindHonoured) != nil
	}
	snapshot, beforeLastAnswer, _ := renew(), renew(), renew()
	witness.require(!honoured(snapshot), "a snapshot of a replica that ran on is refused")
	witness.require(honoured(beforeLastAnswer), "a replica may crash before the last answer reaches it")
}

// given is a witness's clocks as it gives a token.
var given = Reading{time.Minute, time.Hour}

// witnessAnswers delivers an answer from each of the seats, whose clocks have run for some time since given.
func (s *script) witnessAnswers(k kind, later Reading, seats ...uint64) {
	for _, seat := range seats {
		at := Reading{given.SinceBoot + later.SinceBoot, given.Date + later.Date}
		s.deliver(s.from(trustedPeer(seat), k, &pb.Message{Index: new(uint64(7)), LogTerm: new(uint64(at.SinceBoot)), Commit: new(uint64(at.Date))}))
	}
}

// renews runs a round that the seats answer, and returns the witnesses that the mark then has.
func (s *script) renews(seats ...uint64) Seats {
	s.tick(renewTicks)
	s.witnessAnswers(kindToken, Reading{}, seats...)
	s.tick(renewTicks)
	mark := s.Mark()
	return mark.Claim.witnesses()
}

func seatsOf(seats ...uint64) (set Seats) {
	for _, seat := range seats {
		set = set.with(seat)
	}
	return set
}

func TestRuleAMarkHasTheTokensOfThoseWhoAnswer(t *testing.T) {
	s := asTrusted(t, 3)
	s.require(s.renews(2, 3) == seatsOf(2, 3) && s.onDisk == Parting{}, "a full set is only in the mark")
	s.partingStalls = true
	s.require(s.renews(2) == seatsOf(2, 3), "a partial set waits for the disk")
	s.partingStalls = false
	s.require(s.renews(2) == seatsOf(2) && s.onDisk.Renewing == seatsOf(2), "a silent peer is dropped")
	s.require(s.renews() == seatsOf(2), "too few answers change nothing")
	s.clocks.Date += 2 * partialSetLife
	s.require(s.renews() == 0 && s.onDisk == Parting{}, "tokens that have expired are dropped")

	s.require(asSuspect(t, 3).renews(2, 3) == 0, "a suspect takes no token")
	s = asTrusted(t, 3)
	s.tick(renewTicks)
	s.witnessAnswers(kindToken, Reading{}, 2)
	s.witnessAnswers(kindToken, Reading{-given.SinceBoot, -given.Date}, 3)
	s.require(s.renews() == seatsOf(2), "a witness that tells no time is in no full set")
}

func TestRuleAMoveEndsAReplicasOwnTokens(t *testing.T) {
	for name, happen := range map[string]func(*script){
		"a move":     func(s *script) { s.append(trustedPeer(2), 2, moveEntry(3, "new")) },
		"a snapshot": func(s *script) { s.offer(s.group) },
	} {
		s := asTrusted(t, 3)
		s.renews(2, 3)
		happen(s)
		s.require(s.Mark().Claim == Claim{}, "a mark has no token after "+name)
	}
}

func TestRuleNoTokenUntilTheDiskHasWhatEarnedTheTrust(t *testing.T) {
	s := asSuspect(t, 3)
	s.say(voter2, kindCanvass, pb.MsgVote, 5)
	s.say(voter2, kindConfirm, pb.MsgHup, 5)
	s.writesStall = true
	s.append(voter2, 5, nil)
	s.require(s.Status().Trusted && s.renews(2, 3) == 0, "the winner's log must be durable")

	s = asSuspect(t, 3)
	s.catchUpStalls = true
	s.commit(trustedPeer(2), 2, admitEntry(1, ownIncarnation))
	s.Disconnected("n2")
	s.writesStall = true
	s.raiseTerm(5)
	s.CaughtUp()
	s.require(s.Status().Trusted && s.renews(2, 3) == 0, "the term in which it may not vote must be durable")
}

func TestRuleOnlyATrustedReplicaWhoseDiskIsDoneParts(t *testing.T) {
	parts := func(s *script) bool {
		s.Leave()
		s.witnessAnswers(kindToken, Reading{}, 2)
		s.tick(leaveTicks)
		return s.onDisk.Tokens[2] == 7
	}
	s := asTrusted(t, 3)
	s.require(parts(s) && s.Left() && s.onDisk.Last == s.last, "one witness of three is enough")
	s.append(trustedPeer(2), 2, nil)
	s.require(s.onDisk.Last == s.last && !s.campaigns(), "a replica that leaves takes no more part")
	s.require(!parts(asTrusted(t, 5)), "one witness of five is not")
	s.require(!parts(asSuspect(t, 3)), "a suspect does not part")

	s = asTrusted(t, 3)
	s.writesStall = true
	s.append(trustedPeer(2), 2, nil)
	s.require(!parts(s), "a parting waits for the disk")

	s = asTrusted(t, 3)
	s.renews(2, 3)
	s.partingStalls = true
	parts(s)
	s.require(s.Mark().Claim == Claim{}, "the mark has no other witnesses than the disk may have")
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

func TestARebootDuringWhichAnotherMemberDies(t *testing.T) {
	w, _ := settled(1, 3)
	w.stopCleanly(w.nodes[0])
	w.run(20 * second)
	w.nodes[1].crash()
	w.run(20 * second)
	w.nodes[0].start()
	index := w.latest.Index
	var wrong error
	if w.run(60 * second); w.latest.Index == index {
		wrong = errors.New("two members of three run with whole disks, and commit nothing")
	}
	knownbug.Expect(t, "reboot-beside-a-death-stops-group", wrong)
}
