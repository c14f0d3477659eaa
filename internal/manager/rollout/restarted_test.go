package rollout

import (
	"testing"
	"time"
)

func TestARollbackIsRememberedThroughARestore(t *testing.T) {
	n := newIncident(t)
	n.busy = nil
	n.deployAndRollBack(false)
	for range 2 {
		restarting := n.state.Restart(0, "a restore", time.Now())
		again := restarting.Active()
		n.state = restarting.start(again, time.Now()).cut(again.Version, "", time.Now())
		if restarting.Undoing().Version != 3 || n.state.Undoing().Version != 3 {
			t.Error("a second rollback would go further back")
		}
		if restarting.Repeat(3, time.Now()).Active().Version != restarting.Active().Version {
			t.Error("a second rollback would leave nothing serving")
		}
	}
}
