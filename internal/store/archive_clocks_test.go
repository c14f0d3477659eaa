package store_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestAShardTellsItsOwnTimeAndDatesByThatOfThePlan(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s, other := c.addShard(1, "")[0], c.addShard(1, "")[0]
	plan, ahead := c.startBackup(c.backupDirectory()).plan, kv.InstantOf(time.Now().Add(time.Hour))
	other.stop()
	plan.Clocks = map[int]kv.Instant{1: ahead}
	var in kv.Inspection
	must.Eventually(t, "the shard dates a commit by the other's clock", func() bool {
		_ = c.manager.PlanBackup(t.Context(), s.config.Address, plan) // It is repeated.
		in = c.manager.Inspect(t.Context(), []string{s.config.Address})
		return in.Backup.Instant >= ahead && in.Time != 0
	})
	if in.Time >= ahead || in.Heard == 0 {
		t.Errorf("the shard gives its own time as %v, which was heard at %d", in.Time, in.Heard)
	}
}
