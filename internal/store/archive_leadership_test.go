package store_test

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestALeaderThatTheManagersCannotReachShipsUnderTheirLeadership(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := c.addShard(3, "")
	a := c.startBackup(c.backupDirectory())
	leader := c.serving(servers).host()
	c.network.block(func(from, to string) bool { return from == clientHost && to == leader })
	a.plan.Leadership = 7
	must.Eventually(t, "the leader takes the plan", func() bool { return c.manager.PlanBackupAtLeader(t.Context(), 0, a.plan) == nil })
	must.Eventually(t, "the shard has shipped under that leadership", func() bool {
		p := c.manager.Inspect(t.Context(), c.shards.Shards[0]).Backup
		return p.Tenure.Leadership == 7 && p.Tenure.Through == p.Instant
	})
}
