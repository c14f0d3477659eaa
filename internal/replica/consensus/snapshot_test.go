package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestRuleAnHeirWhoseHostHasLostTimeDoesNotCount(t *testing.T) {
	const askedAt = time.Minute
	heirAfter := func(own time.Duration, left func(int, ...uint64) Stored) *script {
		stored := left(3, 2)
		stored.Mark.Claim.Given[asked].SinceBoot, stored.Parting.Given[asked].SinceBoot = askedAt, askedAt
		s := startedFrom(t, stored)
		s.clocks.SinceBoot = askedAt + own
		return s
	}
	witnesses := Reading{SinceBoot: 11 * time.Second}
	s := heirAfter(9*time.Second, crashedWith)
	s.require(s.countsAfter(recentTicks, witnesses, 2), "each clock may be off by a tenth")
	s = heirAfter(-askedAt/2, stoppedWith)
	s.require(s.countsAfter(recentTicks, witnesses, 2), "a reboot loses no time")
	s = heirAfter(8*time.Second, crashedWith)
	s.require(!s.countsAfter(recentTicks, witnesses, 2), "a host that has lost time has an old mark")
	s.clocks.SinceBoot += time.Minute
	s.require(!s.countsAfter(recentTicks, Reading{SinceBoot: witnesses.SinceBoot + time.Minute}, 2), "the mark stays old as the loss comes to look small")
	s.require(s.Mark().Claim == Claim{}, "and so it does for the next heir")
}

func TestRuleAMarkHasTheTimeOfItsEarliestRequest(t *testing.T) {
	s := asTrusted(t, 3)
	s.tick(renewTicks)
	for seat, at := range []time.Duration{5 * time.Second, 3 * time.Second} {
		answer := &pb.Message{Index: new(uint64(7)), Term: new(uint64(at)), LogTerm: new(uint64(given.SinceBoot))}
		s.deliver(s.from(trustedPeer(uint64(seat+2)), kindToken, answer))
	}
	s.require(s.Mark().Claim.Given[asked].SinceBoot == 3*time.Second, "a late answer must not make the host seem to lose time")
}

// returnToRunningSnapshot snapshots a host while its replica runs, and just then cuts off the minority that has given it tokens.
// The others commit. The host goes back, its replica is restarted, and it is left alone with that minority.
func returnToRunningSnapshot(seed uint64, clockGoesBack bool, trace func(string, ...any)) *world {
	w, _ := settled(seed, 3+2*int(seed%2))
	w.trace = trace
	n := pick(w, w.nodes[:w.size]...)
	witnesses := w.minorityBeside(n)
	rest := slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other == n || slices.Contains(witnesses, other) })
	w.cutOnly(pick(w, rest, rest, nil)...)
	w.run(3*second + w.random.IntN(second))
	disk, memory, taken := n.disk.clone(), n.memory, n.clocks()
	w.cutOnly(witnesses...)
	w.run(pick(w, 2*second, 4*second, 30*second))
	n.crashProcess()
	if n.disk, n.memory = disk, memory; clockGoesBack {
		n.timeLost = n.clocks().SinceBoot - taken.SinceBoot
	}
	w.cutOnly(rest...)
	w.run(w.random.IntN(second))
	n.start()
	w.run(heirWait)
	w.cutOnly()
	w.excused = w.serial
	w.commitsWithin(10*second, "the end of the cut")
	return w
}

func TestSimulationOfRestartsAfterASnapshotOfMemory(t *testing.T) {
	simulate(t, func(seed uint64, _ disabledRules, trace func(string, ...any)) *world {
		return returnToRunningSnapshot(seed, true, trace)
	}, *seedCount/20)
}

// The heir and its witnesses see just what they see after a crash beside a minority's death.
func TestARestartAfterASnapshotOfMemoryThatKeepsTheClock(t *testing.T) {
	var wrong error
	for seed := uint64(0); seed < 20 && wrong == nil; seed++ {
		func() {
			defer func() {
				if failure := recover(); failure != nil {
					switch err, _ := failure.(error); {
					case errors.Is(err, errLostCommit), errors.Is(err, errStaleRead):
						wrong = err
					case !errors.Is(err, errTwoLeaders): // That ends a run before it can lose a commit.
						panic(failure)
					}
				}
			}()
			returnToRunningSnapshot(seed, false, nil)
		}()
	}
	knownbug.Expect(t, "restart-after-memory-snapshot-counts", wrong)
}
