package replica

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
)

// greetedSpare returns an empty replica that has heard from a stranger, the last of a group which it was in before.
func (c *cluster) greetedSpare() (spare, stranger *member) {
	own := c.members
	defer func() { c.members = own }()
	c.members = []*member{c.newMember(), c.newMember(), c.newMember()}
	spare, stranger = c.members[0], c.members[1]
	c.start(c.members...)
	must.Pass(c, c.bootstrap())
	c.crash(c.members...)
	spare.disk = vfs.NewCrashableMem()
	c.start(spare, stranger)
	c.await("the stranger's hello", func() bool { return spare.status().Bootstrapped })
	return spare, stranger
}

func TestASpareThatAStrangerGreetsStillTakesASeat(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 10)
	spare, _ := c.greetedSpare()
	c.await("the spare to give up on the stranger", func() bool { return spare.status().Vacant() })
	old := c.others(c.leader())[0]
	must.Pass(t, c.operator().Replace(c.ctx, old.address, spare.address))
	c.members[slices.Index(c.members, old)] = spare
	c.expect(10)

	t.Log("it restarts empty, and the stranger is the first to reach it")
	c.crash(c.members...)
	spare.disk = vfs.NewCrashableMem()
	c.start(spare)
	c.await("the stranger's hello", func() bool { return spare.status().Bootstrapped })
	c.start(c.others(spare)...)
	c.expect(10)
}

func TestAnEmptyReplicaForgetsAStrangerThatFallsSilent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, nil)
	spare, stranger := c.greetedSpare()
	c.stop(stranger)
	c.await("the spare to be free", func() bool { return !spare.status().Bootstrapped })
}
