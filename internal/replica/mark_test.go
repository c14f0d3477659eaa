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
	c.awaitLoneWitness(c.members[1], c.members[2])
	c.awaitLoneWitness(c.members[2], c.members[1])
	return c, c.members[1:]
}

// awaitLoneWitness waits until the mark in a member's host has the token of one witness, and no other.
// To count the tokens would not do, since a member that had heard only the dead one has one too.
func (c *cluster) awaitLoneWitness(holder, witness *member) {
	if holder.mark == nil || witness.mark == nil {
		c.Fatal("a member keeps no mark")
	}
	stored := func(m *member) (mark consensus.Mark) {
		m.locked(func() { mark = m.mark.Load() })
		return mark
	}
	c.await("a partial set of tokens", func() bool {
		tokens, seat := stored(holder).Claim.Tokens, stored(witness).Seat
		held := tokens[seat] != 0
		tokens[seat] = 0
		return held && tokens == consensus.Claim{}.Tokens
	})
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
