package consensus

import (
	"errors"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

// Only one member dies, and the one that is being replaced is in good health.
func TestAGroupOutlivesADeathDuringAMove(t *testing.T) {
	w, leader := settled(0, 3)
	witness, old := w.nodes[(leader.id+1)%3], w.nodes[(leader.id+2)%3]
	fresh := w.addNode(old.seat)
	fresh.start()
	witness.crash()
	leader.input(leader.core, func() { leader.core.Replace("replace", old.address, fresh.address) })
	w.run(second)
	index := w.latest.Index
	w.run(20 * second)
	var stranded error
	if w.latest.Index == index {
		stranded = errors.New("the group commits nothing")
	}
	knownbug.Expect(t, "death-during-replace-strands-group", stranded)

	if waiting := leader.core.Status().Waiting; !strings.Contains(waiting, "start empty replicas") {
		t.Errorf("the operator is told %q", waiting)
	}
	// The remedy in the manual loses nothing, which the simulation checks.
	witness.disk = image{}
	witness.start()
	(&nemesis{world: w, majorityLoss: true}).heal()
}
