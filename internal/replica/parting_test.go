package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
)

func TestCleanRestartsWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.crash(c.members[0])
	for round, m := range []*member{c.members[1], c.members[2], c.members[2], c.members[1]} {
		c.write(round*10, round*10+10)
		c.stop(m)
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{}) // as after a reboot
		c.start(m)
		must.Pass(t, c.operator().AwaitHealthy(c.ctx, m.address))
	}
	c.expect(40)
}

func TestADiskFromACleanStopCountsOnce(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	down, twice, witness := c.members[0], c.members[1], c.members[2]
	c.crash(down)
	c.write(0, 10)
	c.stop(twice)
	atStop := twice.disk.CrashClone(vfs.CrashCloneCfg{})
	c.start(twice)
	c.write(10, 20)

	c.crash(twice)
	twice.disk = atStop
	c.start(twice)
	// The advice comes after 10 s with no leader, in which the token has been shown many times.
	c.awaitWaiting(witness, "no trusted majority")
	if s := twice.status(); s.Trusted || s.Healthy() || witness.status().Healthy() {
		t.Fatalf("an old disk counts, or a group that cannot commit is healthy: %+v", s)
	}
	c.start(down)
	c.expect(20)
}

func TestASecondCleanStopBeforeTheFirstOnesTokenIsHonoured(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	followers := c.others(c.leader())
	c.crash(followers[0])
	c.write(0, 10)
	for range 2 {
		c.stop(followers[1])
		c.start(followers[1])
		// The leader logs its admission as soon as it hears of it.
		c.await("a leader", func() bool { return followers[1].status().Leader != "" })
	}
	c.write(10, 20)
}
