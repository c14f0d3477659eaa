package consensus

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// answersHung delivers a token from each of the seats, whose disks hang.
func (s *script) answersHung(seats ...uint64) {
	for _, seat := range seats {
		s.deliver(s.from(trustedPeer(seat), kindToken, &pb.Message{Index: new(uint64(7)), LogTerm: new(uint64(given.SinceBoot)), Reject: new(true)}))
	}
}

func (s *script) markedWitnesses() Seats {
	mark := s.Mark()
	return mark.Claim.witnesses()
}

func TestAWitnessWhoseDiskHangsIsTheLastResort(t *testing.T) {
	s := asTrusted(t, 3)
	hangs := func() bool {
		return s.answerOf(trustedPeer(3), kindRenew, &pb.Message{Context: []byte(members)}, kindToken).GetReject()
	}
	s.require(!hangs(), "a sound witness reports no hang")
	s.SetTrouble(DiskStalled)
	s.require(hangs(), "an idle witness reports what its probe has found")
	s.SetTrouble("")

	s.renews(2, 3)
	s.answersHung(3)
	s.witnessAnswers(kindToken, Reading{}, 2)
	s.require(s.markedWitnesses() == seatsOf(2), "it is left out while the others are enough")
	s.tick(renewTicks)
	s.answersHung(3)
	s.require(s.markedWitnesses() == seatsOf(2), "to answer first does not bring it back")
	s.answersHung(2)
	s.require(s.markedWitnesses() == seatsOf(2, 3), "a hang of every disk leaves nobody out")
}

func TestANewcomerIsAskedOnceAndItsTokenTakenAtOnce(t *testing.T) {
	s := asTrusted(t, 3)
	s.renews(2)
	asks := func(p sender) bool {
		s.sent = nil
		s.hello(p)
		return s.sends(ofKind(kindRenew))
	}
	returned := restartedPeer(3, 1)
	s.require(!asks(returned), "a suspect has no token to give")
	s.require(asks(returned.trusted()) && !asks(returned.trusted()), "a peer is asked once as it comes to be trusted")
	s.witnessAnswers(kindToken, Reading{}, 3)
	s.require(s.markedWitnesses() == seatsOf(3), "a witness that answers replaces one that has not")
}

func TestALateAnswerDoesNotTakeAMarkBack(t *testing.T) {
	s, later := asTrusted(t, 3), Reading{SinceBoot: time.Second}
	for _, newRound := range []bool{false, true} {
		s.tick(renewTicks)
		if s.witnessAnswers(kindToken, later, 2); newRound {
			s.tick(renewTicks)
		}
		s.witnessAnswers(kindToken, Reading{}, 2)
		s.tick(renewTicks)
		s.require(s.Mark().Claim.Given[2].SinceBoot == given.SinceBoot+later.SinceBoot, "the witness would refuse the earlier time")
	}
}

func TestAnHeirLogsNothingUntilItHasRenewedOrWaited(t *testing.T) {
	for name, end := range map[string]func(*script){
		"its renewal": func(s *script) { s.witnessAnswers(kindToken, Reading{}, 2) },
		"its wait":    func(s *script) { s.tick(holdTicks) },
		"a stop":      func(s *script) { s.Leave(); s.drain() },
	} {
		s := startedFrom(t, crashedWith(3, 2, 3))
		s.require(s.countsAfter(outlast(fullSetLife), Reading{}, 2), "an heir counts")
		s.raiseTerm(9)
		s.require(s.written.Term == 0, "its log waits")
		end(s)
		s.require(s.written.Term == 9, "its log goes on after "+name)
	}
}

// withDisksOfAnySpeed runs a test of what a group survives, over many seeds.
func withDisksOfAnySpeed(t *testing.T, test func(w *world, minority, left []*node)) {
	t.Parallel()
	simulate(t, func(seed uint64, _ disabledRules, trace func(string, ...any)) *world {
		w, _ := settled(seed, 3+2*int(seed%2))
		w.trace, w.slowness = trace, pick(w, 3, 20, 60)
		w.run(2 * second)
		minority := w.minorityBeside(nil)
		test(w, minority, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(minority, n) }))
		return w
	}, *seedCount/40)
}

// restartsSlowly keeps n's process down for longer than a full set lasts, and requires the group to serve once it is back.
func (w *world) restartsSlowly(n *node) {
	n.crashProcess()
	w.run(pick(w, 10*second, 30*second))
	n.start()
	w.excused = w.serial
	w.commitsWithin(5*second, "a slow restart")
}

func TestARestartBesideAHungDiskNeedsNoOperator(t *testing.T) {
	withDisksOfAnySpeed(t, func(w *world, minority, left []*node) {
		for i, n := range minority {
			if n.stalledUntil = n.now + 3600*second; i > 0 && w.chance(0.5) {
				n.crash()
			}
		}
		w.run(10 * second)
		w.commitsWithin(5*second, "a minority's fault")
		restarted := pick(w, left...)
		if w.chance(0.5) {
			w.leave(restarted)
			pick(w, restarted.crash, restarted.crashProcess)()
		}
		w.restartsSlowly(restarted)
	})
}

func TestASecondCrashJustAfterCountingAgainNeedsNoOperator(t *testing.T) {
	withDisksOfAnySpeed(t, func(w *world, minority, left []*node) {
		for _, n := range minority {
			n.crash()
		}
		victim := pick(w, left...)
		victim.crashProcess()
		w.run(second)
		victim.start()
		w.commitsWithin(heirWait, "the first crash")
		w.run(pick(w, 0, 0, w.random.IntN(3*second)))
		w.restartsSlowly(victim)
	})
}

// runRenewal leaves time for a request, its answer, a write that is under way, and the write that names the witness.
// A member that has counted all along does not hold up its log for those.
func (w *world) runRenewal() { w.run(4 * w.slowness) }

// A reboot forgets the tokens that a member has given.
func TestACrashJustAfterAnothersRebootNeedsNoOperator(t *testing.T) {
	withDisksOfAnySpeed(t, func(w *world, minority, left []*node) {
		for _, n := range minority {
			n.crash()
		}
		w.run(3 * second)
		w.random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
		w.leave(left[0])
		left[0].crash()
		w.run(pick(w, 100, 3*second))
		left[0].start()
		w.commitsWithin(5*second, "a reboot")
		w.runRenewal()
		w.restartsSlowly(left[1])
	})
}

// The members that were up hold no tokens of those that have just returned, and then lose the witnesses that they have.
func TestACrashAfterOneMinorityHasRelievedAnotherNeedsNoOperator(t *testing.T) {
	withDisksOfAnySpeed(t, func(w *world, minority, left []*node) {
		for _, n := range minority {
			n.crash()
		}
		w.run(3*second + w.random.IntN(second))
		for _, n := range minority {
			n.start()
		}
		renewed := 0
		w.tap = func(p packet) {
			if p.envelope.IsSnapshot() && p.to.trusted() {
				renewed = w.now + 2*second // A copy of the state ends the tokens that it has given, which only the next round shows.
			}
		}
		w.await("the minority's return", func() bool { return w.whole(0) })
		w.random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
		for _, n := range left[1:] {
			n.crash()
		}
		w.commitsWithin(5*second, "the second minority's death")
		w.runRenewal()
		w.await("a round after the last copy", func() bool { return w.now >= renewed })
		left[0].crashProcess()
		w.run(w.random.IntN(2 * second))
		left[0].start()
		w.commitsWithin(heirWait, "a crash")
	})
}

// A witness whose disk hangs is left out of some sets and not of others, so copies of one replica may hold either kind.
func TestSimulationOfCrashesBesideHungDisks(t *testing.T) {
	simulate(t, func(seed uint64, f disabledRules, trace func(string, ...any)) *world {
		w := newWorld(seed, []int{3, 3, 3, 5}[seed%4], f, trace)
		w.loss, w.lateness, w.echo, w.slowness = pick(w, 0, 0, 0.05), pick(w, 0, 0.01), pick(w, 0, 0.2), pick(w, 3, 20, 120)
		w.await("the first election", func() bool { return w.whole(3) })
		m := &nemesis{world: w}
		for range 3 {
			for range 1 + w.random.IntN(w.size-1) {
				pick(w, w.nodes...).stalledUntil = w.now + 2*second + w.random.IntN(15*second)
			}
			w.run(second + w.random.IntN(3*second))
			pick(w, m.goBack, m.goBack, m.returnTwice)(pick(w, w.nodes...))
			w.excused = w.serial
		}
		m.heal()
		return w
	}, *seedCount/16)
}
