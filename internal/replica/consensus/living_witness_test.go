package consensus

import (
	"regexp"
	"testing"

	"github.com/placewell/placewell/internal/testing/mutant"
)

// leftOutWitness is a run in which a group is recovered without the witness of a replica that has stopped, though the
// witness lives. The replica takes part from another host, or after a reboot. Its disk from the stop then returns, perhaps with the
// memory of its first host, and reaches only the witness.
func leftOutWitness(seed uint64, _ disabledRules, trace func(string, ...any)) *world {
	w, _ := settled(seed, 3)
	w.trace = trace
	holder, witness, third := w.nodes[seed%3], w.nodes[(seed+1)%3], w.nodes[(seed+2)%3]
	if thirdIsDown := seed&1 != 0; thirdIsDown {
		third.crash()
	}
	w.run(2 * second)
	if stopsCleanly := seed&2 != 0; stopsCleanly {
		w.leave(holder)
	}
	holder.crashProcess()
	atStop := holder.snapshot()
	if rebooted := seed&4 != 0; rebooted {
		atStop.memory = &Mark{}
	}

	w.isolate(witness, true)
	witness.dead = true // as the operator believes
	core, paused := witness.core, seed&8 != 0
	if paused { // It misses its ticks, but its clocks run on.
		w.run(tick / 2)
		witness.core = nil
	}
	third.crash()
	third.start()
	holder.crash()
	holder.start()
	w.await("a commit after the recovery", func() bool {
		if w.now/tick%20 == 0 {
			(&nemesis{world: w}).recover()
		}
		return RecoveryEpoch(w.latest.Term) > 0
	})
	w.run(second)

	if witness.core = core; paused {
		witness.startTicker()
	}
	w.cutOnly(third)
	holder.crash()
	holder.disk, holder.memory = atStop, *atStop.memory
	holder.start()
	w.run(heirWait + 5*second)
	return w
}

func TestAWitnessThatARecoveryLeftOutHonoursNoToken(t *testing.T) {
	t.Parallel()
	simulate(t, leftOutWitness, 16)
}

func TestMutantsOfExpiryLoseCommits(t *testing.T) {
	for _, r := range []struct{ rule, file, right, wrong string }{
		{"a token expires", "heir.go", " || expired {", " || expired && false {"},
		{"a recovery outlasts a full set", "expiry.go", "case c.now < outlast(fullSetLife):", "case false:"},
		{"a recovery outlasts the tokens of a clean stop", "expiry.go", " | c.partial(&p.stored.Claim)", ""},
		{"a recovery outlasts the tokens in another host's memory", "expiry.go", "p.stored.Renewing | ", ""},
	} {
		t.Run(r.rule, func(t *testing.T) {
			t.Parallel()
			output := mutant.Test(t, r.file, r.right, r.wrong, "-run", "^TestAWitnessThatARecoveryLeftOut")
			if !regexp.MustCompile(errLostCommit.Error() + "|" + errStaleRead.Error()).Match(output) {
				t.Fatalf("no commit was lost:\n%.2000s", output)
			}
		})
	}
}
