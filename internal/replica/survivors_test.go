package replica

import (
	"testing"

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
