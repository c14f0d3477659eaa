package replica

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/diskspace"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A copying group has a large state, and an empty member whose copy stops after a given number of bytes.
type copying struct {
	*cluster
	empty            *member
	fetched, allowed atomic.Int64
	keys             int
}

const (
	ballastKeys, ballastSize = 40, 25 << 10
	stateSize                = ballastKeys * ballastSize
)

func newCopying(t *testing.T, size int) *copying {
	c := newLarge(t, size)
	c.empty = c.others(c.leader())[0]
	c.stop(c.empty)
	c.empty.disk = vfs.NewCrashableMem()
	c.start(c.empty)
	c.awaitMost()
	return c
}

func (c *copying) awaitMost() {
	c.await("most of the copy", func() bool { return c.fetched.Load() >= c.allowed.Load() && c.received() > stateSize/2 })
}

// newLarge returns the group before any member is empty.
func newLarge(t *testing.T, size int) *copying {
	t.Parallel()
	c := &copying{cluster: newGroup(t, size, nil)}
	for i := range ballastKeys {
		value := make([]byte, ballastSize)
		rand.Read(value)
		c.await("a commit", func() bool {
			_, err := c.leader().Propose(c.ctx, Proposal{Command: fmt.Appendf(nil, "%s%d=%s", ignoredKeys, i, value)})
			return err == nil
		})
	}
	c.writeMore(10)
	c.allowed.Store(stateSize * 3 / 4)
	t.Cleanup(func() { c.allowed.Store(math.MaxInt64) })
	c.configure = func(config *Config) {
		if config.Address == c.empty.address {
			config.Dialer = &rpc.Dialer{Credential: c.credential, Network: c.dial}
		}
	}
	return c
}

func (c *copying) writeMore(keys int) {
	c.write(c.keys, c.keys+keys)
	c.keys += keys
}

func (c *copying) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return &meteredConn{Conn: conn, of: c}, err
}

// A meteredConn counts what it reads. One that has read more than a greeting's worth carries a copy, and stops at the allowance.
type meteredConn struct {
	net.Conn
	of     *copying
	read   int
	closed atomic.Bool
}

func (m *meteredConn) Read(p []byte) (int, error) {
	for m.read > 16<<10 && m.of.fetched.Load() >= m.of.allowed.Load() && !m.closed.Load() {
		time.Sleep(time.Millisecond)
	}
	n, err := m.Conn.Read(p)
	if m.read += n; m.read > 16<<10 {
		m.of.fetched.Add(int64(n))
	}
	return n, err
}

func (m *meteredConn) Close() error {
	m.closed.Store(true)
	return m.Conn.Close()
}

// received returns how much of its copy the empty member has on disk.
func (c *copying) received() int64 {
	return diskUse(c.empty.disk, "/replica/incoming")
}

func diskUse(disk vfs.FS, path string) (size int64) {
	info, err := disk.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := disk.List(path)
	for _, name := range names {
		size += diskUse(disk, disk.PathJoin(path, name))
	}
	return size
}

// finish lets the copy go on, and requires that the member catch up with no second copy.
func (c *copying) finish() {
	c.Helper()
	id := c.empty.db.Incoming().ID
	c.allowed.Store(math.MaxInt64)
	c.await("the member to be healthy", func() bool {
		if now := c.empty.db.Incoming().ID; now != id && now != "" {
			c.Fatal("the copy began again")
		}
		return c.empty.status().Healthy()
	})
	c.expect(c.keys)
	if fetched := c.fetched.Load(); fetched > stateSize*3/2 {
		c.Errorf("%d bytes were fetched, for a state of %d", fetched, stateSize)
	}
	c.await("the files of the copy to go", func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool {
			return diskUse(m.disk, "/replica/outgoing")+diskUse(m.disk, "/replica/incoming") > 0
		})
	})
}

// longLog is a number of keys whose log is over ten times what stays in memory.
const longLog = 2000

func TestACopyOutlastsTheLogInMemory(t *testing.T) {
	c := newCopying(t, 3)
	c.writeMore(longLog)
	leader := c.leader().status()
	i := slices.Index(addresses(leader.Members), c.empty.address)
	if c.empty.status().Healthy() || leader.Members[i].Waiting == "" {
		t.Errorf("a member is healthy in the middle of its copy: %+v", leader)
	}
	c.finish()
	c.writeMore(longLog)
	for _, m := range c.members {
		c.awaitShortLog(m)
	}
}

func (c *cluster) awaitShortLog(m *member) {
	c.Helper()
	c.await("the log to be trimmed", func() bool { return len(must.Get(m.disk.List("/replica/log"))) <= 11 })
}

func TestACopyResumesAfterAPowerCut(t *testing.T) {
	c := newCopying(t, 3)
	c.await("the broken copy to be synced", func() bool {
		return diskUse(c.empty.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 0}), "/replica/incoming") > stateSize/2
	})
	c.crash(c.empty)
	c.writeMore(longLog)
	c.start(c.empty)
	c.finish()
}

// In a group of three, the leader could not hand over while a member is missing.
func TestACopyOutlivesAChangeOfLeader(t *testing.T) {
	c := newCopying(t, 5)
	c.writeMore(longLog)
	source := c.leader()
	c.await("another leader", func() bool {
		source.Resign()
		return c.leader() != source
	})
	c.writeMore(100)
	c.finish()
}

func TestTheLogForAMemberThatGetsNowhereIsBounded(t *testing.T) {
	for name, strain := range map[string]func(*copying){
		"by the state's size": func(c *copying) {
			c.await("the log to be dropped, or to pass its bound", func() bool {
				c.write(0, 600) // The same keys, so the log grows and the state does not.
				first, size := c.leader().log.Extent()
				return first > 100 || size > 8*stateSize
			})
			c.keys = 600
		},
		"by the disk's room": func(c *copying) {
			c.writeMore(longLog)
			c.leader().free.Store(diskspace.MaxReserve * 3 / 2)
			c.awaitShortLog(c.leader())
			c.leader().free.Store(diskSize)
		},
		"and so is its copy": func(c *copying) {
			// A member that waits long asks for a new copy, which costs no room and rightly stays.
			c.crash(c.empty)
			defer c.start(c.empty)
			c.writeMore(longLog)
			c.leader().free.Store(diskspace.MaxReserve * 3 / 2)
			c.awaitShortLog(c.leader())
			// The copy costs room once the state has other files.
			must.Pass(c, c.leader().db.Compact(c.ctx, []byte{0}, []byte{Reserved, Reserved}, false))
			c.leader().free.Store(1 << 10)
			c.await("the copy to be dropped", func() bool { return diskUse(c.leader().disk, "/replica/outgoing") == 0 })
			c.leader().free.Store(diskSize)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCopying(t, 3)
			strain(c)
			c.await("the oldest log to go", func() bool { first, _ := c.leader().log.Extent(); return first > 100 })
			c.allowed.Store(math.MaxInt64)
			c.awaitTrust()
			c.expect(c.keys)
		})
	}
}

// This is how a shard moves to larger disks.
func TestADiskThatIsShortOfRoomStillGivesACopy(t *testing.T) {
	c := newCopying(t, 3)
	source := c.leader()
	source.free.Store(diskspace.MaxReserve / 2)
	c.awaitWaiting(source, ErrDiskFull.Error())
	source.dropUnwantedExports()
	if diskUse(source.disk, "/replica/outgoing") == 0 {
		t.Fatal("a copy that takes next to no room was dropped")
	}
	source.free.Store(diskSize)
	c.finish()
}

func TestADamagedTableIsNotCopied(t *testing.T) {
	c := newCopying(t, 3)
	source, dir := c.leader(), "/replica/state/"
	c.stop(c.empty)
	c.empty.disk = vfs.NewCrashableMem()
	must.Pass(t, source.db.Compact(c.ctx, []byte{0}, []byte{Reserved, Reserved}, false)) // so that no compaction meets the damage first
	for _, name := range must.Get(source.disk.List(dir)) {
		if file, err := source.disk.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified); err == nil && strings.HasSuffix(name, ".sst") {
			must.Get(file.WriteAt([]byte("rot"), 100))
		}
	}
	c.allowed.Store(math.MaxInt64)
	c.start(c.empty)
	c.await("the source to name its fault", func() bool { return strings.Contains(source.status().Waiting, "damaged") })
	// The source must give way, although the other follower cannot be elected without its vote.
	c.await("a copy from the other follower", func() bool { return c.empty.status().Healthy() })
	c.members = c.others(source)
	c.expect(c.keys)
}

// A member's word that it has ended its copy may be lost, and it gives none for a copy that it did not need.
func TestALeaderDropsTheCopyOfAMemberThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	source := c.leader()
	must.Have(source.listCopy(c.ctx, copyRequest{For: c.others(source)[0].address}))(t)
	c.await("the files of the copy to go", func() bool {
		if leader := c.leader(); leader != source {
			_ = leader.HandOver(source.address)
		}
		return diskUse(source.disk, "/replica/outgoing") == 0
	})
}
