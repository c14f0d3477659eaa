package consensus

import (
	"fmt"
	"strings"
	"testing"
)

// commitsAgain requires that the group commit within a few seconds, with no operator.
func (w *world) commitsAgain(t *testing.T, what string) {
	t.Helper()
	w.run(5 * second)
	index := w.latest.Index
	if w.run(second); w.latest.Index == index {
		t.Errorf("after %s, the group commits nothing", what)
	}
}

// Only one member dies, at each instant of a move in turn, and the one that is being replaced is in good health.
func TestAGroupOutlivesADeathDuringAMove(t *testing.T) {
	forSeeds(*seedCount/10, func(seed uint64) bool {
		w, leader := settled(seed, 3)
		victim, old := w.nodes[(leader.id+1)%3], w.nodes[(leader.id+2)%3]
		if seed%2 == 0 {
			victim = leader
		}
		w.move(leader, old)
		w.run(w.random.IntN(pick(w, 1, 10, 300)))
		victim.crash()
		victim.dead = true
		w.commitsAgain(t, fmt.Sprint("a death in run ", seed))
		return !t.Failed()
	})
}

// The member that is being replaced is dead already, and the second dies while the new one copies the state.
func TestAGroupOutlivesASecondDeathDuringACopy(t *testing.T) {
	for seed := range max(*seedCount/200, 2) {
		w, leader := settled(seed, 3)
		victim, old := w.nodes[(leader.id+1)%3], w.nodes[(leader.id+2)%3]
		if seed%2 == 0 {
			victim = leader
		}
		old.crash()
		fresh := w.move(leader, old)
		fresh.copiesFrom = w.now + 4*second
		w.run(2 * second)
		victim.crash()
		w.commitsAgain(t, fmt.Sprint("two deaths in run ", seed))
	}
}

// Two of three are dead before the move is committed, so no majority is left.
func TestTheOperatorIsToldHowToEndAMoveThatLostItsMajority(t *testing.T) {
	w, leader := settled(0, 3)
	witness, old := w.nodes[(leader.id+1)%3], w.nodes[(leader.id+2)%3]
	witness.crash()
	old.crash()
	w.move(leader, old)
	w.run(21 * second)
	if waiting := leader.core.Status().Waiting; !strings.Contains(waiting, "start empty replicas") {
		t.Errorf("the operator is told %q", waiting)
	}
	// The remedy in the manual loses nothing, which the simulation checks.
	witness.disk, old.dead = image{}, true
	witness.start()
	(&nemesis{world: w, majorityLoss: true}).heal()
}

// interruptedMove is a run that begins with a move, in the middle of which another member is cut off for a while.
// Then that one returns, and faults of every kind follow.
func interruptedMove(seed uint64, _ disabledRules, trace func(string, ...any)) *world {
	w, leader := settled(seed, 3)
	w.trace, w.loss, w.echo = trace, pick(w, 0, 0.05), pick(w, 0, 0.05)
	absent, old := w.nodes[(leader.id+1)%3], w.nodes[(leader.id+2)%3]
	if w.chance(0.5) {
		absent = leader
	}
	fresh := w.move(leader, old)
	fresh.copiesFrom = w.now + pick(w, 0, 3*second)
	w.run(w.random.IntN(pick(w, 2, 10, 300)))
	w.isolate(absent, true)
	w.run(w.random.IntN(3 * second))
	for range 3 {
		(&nemesis{world: w}).cutLinks(nil)
		w.run(w.random.IntN(2 * second))
	}
	return torment(w)
}

func TestSimulationOfMoves(t *testing.T) { simulate(t, interruptedMove, *seedCount/16) }
