package replica

import (
	"crypto/rand"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/hostmem"
)

// groupWithOneDown returns a group of three that keeps marks, and the two members that are left. Their hosts stay up when they crash.
func groupWithOneDown(t *testing.T) (c *cluster, left []*member) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has /dev/shm")
	}
	dir := "/" + rand.Text() // The disks are in memory, but it also names the marks.
	t.Cleanup(func() { must.Pass(t, hostmem.Forget(dir)) })
	c = newGroup(t, 3, func(config *Config) { config.Dir, config.KeepMark = dir, true })
	c.crash(c.members[0])
	c.awaitLoneWitnesses(c.members[1:]...)
	return c, c.members[1:]
}

// awaitLoneWitnesses waits until the members have dropped the tokens of the one that is down.
func (c *cluster) awaitLoneWitnesses(members ...*member) {
	for _, m := range members {
		c.await("a partial set of tokens", func() bool {
			tokens := 0
			must.Pass(c, m.with(func(core *consensus.Core) {
				for _, value := range core.Mark().Claim.Tokens {
					tokens += int(min(value, 1))
				}
			}))
			return tokens == 1
		})
	}
}

func TestCrashesWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	c, left := groupWithOneDown(t)
	for round, victims := range [][]*member{left[:1], left[1:], left[1:], left} {
		c.write(round*10, round*10+10)
		c.crash(victims...)
		c.start(victims...)
	}
	c.expect(40)
}

func TestAMarkIsNoProofOfAnOldDisk(t *testing.T) {
	t.Parallel()
	c, left := groupWithOneDown(t)
	c.write(0, 10)
	old := left[0].disk.CrashClone(vfs.CrashCloneCfg{})
	c.write(10, 20)
	c.crash(left[0])
	left[0].disk = old
	c.start(left[0])
	// The advice comes after 10 s with no leader, in which a token would have been shown many times.
	c.awaitWaiting(left[1], "no trusted majority")
	if s := left[0].status(); s.Trusted {
		t.Fatalf("an old disk counts: %+v", s)
	}
	c.start(c.members[0])
	c.expect(20)
}
