package consensus

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// No message crosses the cut, so each side is run in a world of its own, from the same past.
func TestARecoveryBesideAMajorityThatIsOnlyCutOff(t *testing.T) {
	commits := func(w *world) bool {
		acknowledged := w.acknowledged
		w.runUntil(60*second, func() bool { return w.acknowledged > acknowledged+10 })
		return w.acknowledged > acknowledged+10
	}
	pair, _ := settled(1, 3)
	pair.cutOnly(pair.nodes[0])

	alone, _ := settled(1, 3)
	for _, n := range alone.nodes[1:] {
		n.crash()
	}
	alone.run(2 * second)
	survivor := alone.nodes[0]
	// The operator has accepted the loss of what the survivor lacks, so the oracle starts afresh from what it has.
	alone.recovered, alone.commits, alone.promised = true, nil, nil
	alone.digests, alone.latest = alone.digests[:survivor.state.Index+1], survivor.state.Checkpoint
	for _, n := range alone.nodes[1:] {
		n.disk = image{}
		n.start()
	}
	alone.run(2 * second)
	survivor.input(survivor.core, func() { _ = survivor.core.Recover(nil) }) // It names nobody, so it cannot fail.

	var wrong error
	if commits(pair) && commits(alone) {
		wrong = errors.New("two groups confirm writes, and each lacks the other's")
	}
	knownbug.Expect(t, "two-groups-of-managers-after-recover", wrong)
}
