package replica

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/diskspace"
	"github.com/placewell/placewell/internal/base/must"
)

func TestACopyThatDoesNotFitIsDeclinedUntilThereIsRoom(t *testing.T) {
	c := newCopying(t, 3)
	c.empty.free.Store(1)
	c.allowed.Store(math.MaxInt64)
	c.awaitWaiting(c.empty, "no room for a copy")
	c.await("the part of the copy to go", func() bool { return c.received() == 0 && c.empty.status().Full })
	c.empty.free.Store(diskSize)
	c.expect(c.keys)
}

func TestAGroupWhoseDisksAreAllFullMovesToLargerOnes(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 10)
	for _, m := range c.members {
		m.free.Store(diskspace.MaxReserve / 2)
		c.awaitWaiting(m, ErrDiskFull.Error())
	}
	for i, old := range c.members {
		before := c.operator()
		c.members[i] = c.newMember()
		c.start(c.members[i])
		must.Pass(t, before.Replace(c.ctx, old.address, c.members[i].address))
		c.progressed()
		c.stop(old)
	}
	c.write(10, 20)
	c.expect(20)
}

func TestALeaderWhoseFilesDoNotOpenGivesWay(t *testing.T) {
	t.Parallel()
	for _, damaged := range []string{"OPTIONS-", "MANIFEST-"} {
		t.Run(damaged, func(t *testing.T) {
			t.Parallel()
			c, dir := newGroup(t, 3, nil), "/replica/state/"
			c.write(0, 10)
			source := c.leader()
			for _, name := range must.Get(source.disk.List(dir)) {
				if strings.HasPrefix(name, damaged) {
					file := must.Get(source.disk.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified))
					must.Get(file.WriteAt([]byte("\nrot\n"), 12))
					must.Pass(t, file.Close())
				}
			}
			empty := c.others(source)[0]
			if _, err := source.listCopy(c.ctx, copyRequest{For: empty.address}); err == nil {
				t.Fatal("it offers its damaged files")
			}
			c.awaitWaiting(source, "damaged")
			c.wipe(empty)
			c.members = c.others(source)
			c.expect(10)
		})
	}
}
