package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
)

func TestRecoverWaitsForASuccessorThatTheBestDiskMissed(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 5, nil)
	c.write(0, 10)
	c.expect(10)
	lagging, old, stale := c.members[3], c.members[4], c.operator()
	c.crash(lagging, old)
	successor := c.newMember()
	c.members[4] = successor
	c.start(successor)
	must.Pass(t, stale.Replace(c.ctx, old.address, successor.address))
	c.write(10, 20)
	current := c.operator()

	c.stop(successor)
	c.members[4] = old // The emptied members start with their usual list.
	c.wipe(c.members[:3]...)
	c.start(lagging)
	wantError(t, current.Recover(c.ctx, append(stale.Members[:3:3], old.address)), successor.address+" does not answer")
}

// The emptied members start with their first list, which names a server that has since joined another group.
func TestRecoverPassesOverAFormerMemberInAnotherGroup(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	former, first, successor := c.members[2], c.operator(), c.newMember()
	c.stop(former)
	c.members[2] = successor
	c.start(successor)
	must.Pass(t, first.Replace(c.ctx, former.address, successor.address))
	c.write(0, 10)
	c.expect(10)

	c.configure = func(config *Config) { config.Members = []string{former.address} }
	former.disk = vfs.NewCrashableMem()
	c.start(former)
	must.Pass(t, Bootstrap(c.ctx, first.Dialer, first.Role, []string{former.address}))

	c.configure = func(config *Config) { config.Members = first.Members }
	c.wipe(c.members[:2]...)
	must.Pass(t, c.operator().Recover(c.ctx, first.Members[:2]))
	c.expect(10)
}
