package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// stoppedWith returns the disk of a replica that has just stopped cleanly, with tokens from the seats.
func stoppedWith(size int, seats ...uint64) Stored {
	at := genesis(size)
	stored := Stored{Checkpoint: at, Hard: Hard{Term: 4, Vote: 2}, Parting: Parting{Stamp: Stamp{4, 2, at.Position}}}
	stored.Parting.Date = time.Hour
	for _, seat := range seats {
		stored.Parting.Tokens[seat], stored.Parting.Given[seat] = 7, given
	}
	return stored
}

// crashedWith is like stoppedWith, for a replica whose process crashed. It had given the token 9 to seat 2.
func crashedWith(size int, seats ...uint64) Stored {
	stored := stoppedWith(size, seats...)
	stored.Mark = Mark{Group: 1, Seat: 1, Written: stored.Parting.Stamp, Writing: stored.Parting.Stamp, Claim: stored.Parting.Claim}
	stored.Mark.Witnessed[2] = token{value: 9, holder: trustedPeer(2).incarnation}
	if stored.Parting = (Parting{}); len(seats) < size-1 {
		stored.Parting.Renewing = seatsOf(seats...)
	}
	return stored
}

// countsAfter has the seats honour an heir's tokens when they have some age, and reports whether it is trusted some ticks later.
func (s *script) countsAfter(ticks int64, age Reading, seats ...uint64) bool {
	s.witnessAnswers(kindHonoured, age, seats...)
	s.tick(int(ticks))
	return s.Status().Trusted
}

func TestRuleAnHeirNeedsItsOwnDisk(t *testing.T) {
	for _, left := range []func(int, ...uint64) Stored{stoppedWith, crashedWith} {
		counts := func(spoil func(*Stored)) bool {
			stored := left(3, 2)
			spoil(&stored)
			return startedFrom(t, stored).countsAfter(recentTicks, Reading{}, 2)
		}
		for name, wrong := range map[string]bool{
			"with its disk as it was": !counts(func(*Stored) {}),
			"with an earlier term":    counts(func(s *Stored) { s.Hard.Term = 3 }),
			"without its vote":        counts(func(s *Stored) { s.Hard.Vote = 0 }),
			"with another log":        counts(func(s *Stored) { s.Checkpoint.Index++ }),
		} {
			if wrong {
				t.Error("trust is wrong", name)
			}
		}
	}
	for _, spoil := range []func(*Mark){func(m *Mark) { m.Group++ }, func(m *Mark) { m.Seat++ }} {
		stored := crashedWith(3, 2)
		spoil(&stored.Mark)
		s := startedFrom(t, stored)
		s.require(!s.countsAfter(recentTicks, Reading{}, 2), "a mark is of one seat in one group")
	}
}

func TestRuleAnHeirNeedsEnoughWitnessesWhoseTokensAreYoung(t *testing.T) {
	heir := func(size int, seats ...uint64) *script { return startedFrom(t, crashedWith(size, seats...)) }
	wait := outlast(fullSetLife)
	forAnother := heir(3, 2)
	e := forAnother.from(trustedPeer(2), kindHonoured, &pb.Message{})
	e.ToIncarnation--
	forAnother.deliver(e)
	for name, wrong := range map[string]bool{
		"by another incarnation's answer":     forAnother.countsAfter(wait, Reading{}),
		"by one witness of two":               heir(5, 2, 3).countsAfter(wait, Reading{}, 2),
		"by a peer that gave no token":        heir(3, 2).countsAfter(wait, Reading{}, 3),
		"by two witnesses of three":           !heir(5, 2, 3, 4).countsAfter(recentTicks, Reading{}, 2, 4),
		"by a partial set after a reboot":     !heir(3, 2).countsAfter(recentTicks, Reading{partialSetLife, partialSetLife}, 2),
		"by a set that is old since the boot": heir(3, 2).countsAfter(wait, Reading{SinceBoot: partialSetLife + 1}, 2),
		"by a set that is old by the date":    heir(3, 2).countsAfter(wait, Reading{Date: partialSetLife + 1}, 2),
		"by a full set":                       !heir(3, 2, 3).countsAfter(wait, Reading{fullSetLife, fullSetLife}, 2),
		"by a full set, too soon":             heir(3, 2, 3).countsAfter(wait-1, Reading{}, 2),
		"by a full set that is old":           heir(3, 2, 3).countsAfter(wait, Reading{SinceBoot: fullSetLife + 1}, 2),
	} {
		if wrong {
			t.Error("trust is wrong", name)
		}
	}
}

func TestRuleAnHonourRenewsOnlyAFullSet(t *testing.T) {
	for _, seats := range [][]uint64{{2, 3}, {2}} {
		s := startedFrom(t, crashedWith(3, seats...))
		s.witnessAnswers(kindHonoured, Reading{time.Second, time.Second}, 2)
		renewed := s.Mark().Claim.Given[2] != given
		s.require(renewed == (len(seats) == 2), "a recovery counts on the date of a partial set")
	}
}

func TestRuleAMarkIsGoodForASuspectWitnessOnlyInAGroupOfThree(t *testing.T) {
	heir := restartedPeer(2, 1)
	s := startedFrom(t, crashedWith(3, 2))
	s.require(s.honours(heir, 9), "two that crash with the third down honour each other")
	s = startedFrom(t, crashedWith(3, 2, 3))
	s.require(!s.honours(heir, 9), "a suspect that the third could honour gives no lasting answer")
	fullSet := &pb.Message{Index: new(uint64(9)), Reject: new(true)}
	s.require(s.answerOf(heir, kindReturn, fullSet, kindHonoured) != nil, "it honours a token of a full set")
	s = startedFrom(t, crashedWith(5, 2, 3))
	s.require(s.answerOf(heir, kindReturn, fullSet, kindHonoured) == nil, "in a group of five it honours nothing")

	s = startedFrom(t, crashedWith(3, 2))
	s.require(s.countsAfter(recentTicks, Reading{}, 2) && s.honours(heir, 9), "an heir that counts by its mark keeps the tokens that it gave")
	s = startedFrom(t, crashedWith(3, 2))
	s.commit(trustedPeer(3), 5, admitEntry(1, ownIncarnation))
	s.require(s.Status().Trusted && !s.honours(heir, 9) && s.Mark().Claim == Claim{}, "one that is admitted keeps nothing")

	s = startedFrom(t, crashedWith(3, 2))
	e := s.from(heir, kindHonoured, &pb.Message{})
	s.deliver(e)
	s.require(!s.honours(restartedPeer(2, 2), 9), "a copy of a witness from before its answer does not count")
}

func TestRuleARecoveryOutlastsTheTokensOfThoseItLeavesOut(t *testing.T) {
	votes := func(s *script, leftOut ...uint64) bool {
		canvass := message(pb.MsgVote, recoveredTerm, s.last)
		canvass.Commit = new(uint64(seatsOf(leftOut...)))
		s.deliver(s.from(restartedPeer(2, 1), kindCanvass, canvass))
		return s.sends(ofType(pb.MsgVoteResp))
	}
	after := func(ticks int64, stored Stored) *script {
		s := startedFrom(t, stored)
		s.tick(int(ticks))
		return s
	}
	short, long := outlast(fullSetLife), outlast(partialSetLife)
	moved, longAgo := crashedWith(3, 3), stoppedWith(3, 3)
	moved.Mark, longAgo.Parting.Date = Mark{}, time.Hour-2*partialSetLife
	for name, wrong := range map[string]bool{
		"at a start":                            votes(after(short-1, stoppedWith(3)), 3),
		"that leaves nobody out":                !votes(after(0, stoppedWith(3, 3))),
		"once a full set has expired":           !votes(after(short, stoppedWith(3, 2, 3)), 3),
		"in which the witness takes part":       !votes(after(short, stoppedWith(3, 2)), 3),
		"without the witness of a stop":         votes(after(long-1, stoppedWith(3, 3)), 3),
		"once that token has expired":           !votes(after(long, stoppedWith(3, 3)), 3),
		"long after a stop":                     !votes(after(short, longAgo), 3),
		"without the witness of another host's": votes(after(long-1, moved), 3),
		"without one witness of two":            !votes(after(short, stoppedWith(5, 3, 4)), 4, 5),
		"of a trusted replica":                  !votes(asTrusted(t, 3), 3),
	} {
		if wrong {
			t.Error("the vote is wrong in a ballot", name)
		}
	}

	s := asTrusted(t, 3)
	s.require(s.Recover([]string{"n3"}) == nil, "a minority may be left out")
	for range 4 * leaseTicks {
		hello := message(pb.MsgHup, 1, s.last)
		hello.Commit = new(uint64(seatsOf(3)))
		s.deliver(s.from(restartedPeer(2, 1), kindHello, hello))
		s.tick(1)
	}
	s.require(!s.sends(ofKind(kindCanvass)), "no ballot begins that a member would refuse")
	leavesOutThird := func(e Envelope) bool { return e.kind == kindCanvass && Seats(e.Raft.GetCommit()) == seatsOf(3) }
	for range 4 * leaseTicks {
		s.hello(restartedPeer(2, 1))
		s.tick(1)
	}
	s.require(s.sends(leavesOutThird), "a canvass names those who are left out")
}
