package consensus

import (
	"errors"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// leftOutWitness is a run in which a group is recovered without the witness of a clean stop.
// The disk from that stop then returns, and reaches only the witness.
func leftOutWitness(lives bool) scenario {
	return func(seed uint64, _ disabledRules, _ func(string, ...any)) *world {
		w, _ := settled(seed, 3)
		leaver := w.nodes[0]
		atStop := w.stopCleanly(leaver)[1]
		i := slices.IndexFunc(w.nodes, func(n *node) bool { return atStop.parting.Tokens[n.seat] != 0 })
		witness, third := w.nodes[i], w.nodes[3-i]

		w.isolate(witness, true)
		witness.dead = true // as the operator believes
		if !lives {
			witness.crash()
		}
		third.crash()
		third.start()
		leaver.start()
		(&nemesis{world: w}).recover()
		w.await("a commit after the recovery", func() bool { return RecoveryEpoch(w.latest.Term) > 0 })
		w.run(second)

		clear(w.cut[:])
		w.isolate(third, true)
		leaver.crash()
		leaver.disk = atStop
		leaver.start()
		w.run(10 * second)
		return w
	}
}

func TestAWitnessThatARecoveryLeftOutHonoursNoToken(t *testing.T) {
	t.Parallel()
	must.Have(try(leftOutWitness(false), 0, disabledRules{}, nil))(t)
	_, wrong := try(leftOutWitness(true), 0, disabledRules{}, nil)
	if !errors.Is(wrong, errLostCommit) && !errors.Is(wrong, errStaleRead) {
		must.Pass(t, wrong)
	}
	knownbug.Expect(t, "recover-misses-living-witness", wrong)
}
