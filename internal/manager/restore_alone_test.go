package manager_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestRestoredManagersAwaitTheWordOfAMachineThatJoinedAfterTheBackup(t *testing.T) {
	c := startCluster(t, 1, 2, shortLease)
	c.deploy("b1", build(3, ""))
	restore, witness, late := c.backUp(), c.puppets[0], c.addPuppet("late")
	c.eventually("the late machine has version 1", func() bool { return late.stageOf(1) == control.Alone })
	late.stop() // For all that the managers can tell, it is only cut off.
	restore(false)
	var wrong error
	c.eventually("the restored version is alone, or awaits the late machine", func() bool {
		status := c.status()
		if status.Serving > 1 && witness.stageOf(status.Serving) == control.Alone {
			wrong = errors.New("OlderVersionsGone is true, though a machine has not said that version 1 has exited")
		}
		return wrong != nil || slices.ContainsFunc(status.Notices, func(n notice.Notice) bool {
			return n.Kind == "old_version_may_run" && n.Machine == "late"
		})
	})
	knownbug.Expect(t, "restored-managers-overlook-later-machine", wrong)
}
