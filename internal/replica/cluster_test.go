package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// patience only bounds a test that hangs. It starts again whenever a wait has succeeded.
// It is counted in ticks, as the replicas count their time, so a host that holds them up does not use it up.
const patience = 40 * time.Second

// A member that a test has stopped refuses connections at once. One that runs
// must not pass for stopped because the machine is busy.
func init() { askLimit = patience }

// setter is a machine whose commands are "key=value". The result is the index.
type setter struct{}

func (setter) Restore(pebble.Reader) error { return nil }

func (setter) Apply(state *pebble.Batch, index uint64, command []byte) (any, error) {
	key, value, _ := bytes.Cut(command, []byte("="))
	return index, state.Set(key, value, nil)
}

// cluster is a group of real replicas on loopback, with TLS and disks in memory.
type cluster struct {
	testing.TB
	ctx        context.Context // ends when patience does
	idleTicks  atomic.Int64    // since the last progress
	waits      atomic.Int32    // under way, one within another
	credential *pki.Credential
	members    []*member
	configure  func(*Config)
	newMachine func() Machine
}

type member struct {
	address  string
	listener net.Listener // held from before the first start
	disk     *vfs.MemFS
	free     atomic.Uint64
	full     atomic.Bool  // writes fail
	stall    sync.RWMutex // held to stall the disk
	server   *rpc.Server
	*Group
}

// loopback gives each member an address of its own, so no other test can take
// its port while it is down.
var loopback atomic.Uint32

// newCluster starts size empty replicas.
func newCluster(tb testing.TB, size int, configure func(*Config)) *cluster {
	authority, err := pki.NewAuthority()
	must.Pass(tb, err)
	credential, err := authority.Issue(pki.Store, "test")
	must.Pass(tb, err)
	ctx, cancel := context.WithCancelCause(context.Background())
	c := &cluster{TB: tb, ctx: ctx, credential: credential, configure: configure, newMachine: func() Machine { return setter{} }}
	go func() {
		for sleep.For(ctx, consensus.TickEvery) {
			if c.idleTicks.Add(1) >= int64(patience/consensus.TickEvery) {
				cancel(fmt.Errorf("no progress for %v", patience))
			}
		}
	}()
	tb.Cleanup(func() { cancel(nil) })
	for range size {
		c.members = append(c.members, c.newMember())
	}
	c.start(c.members...)
	return c
}

// newGroup starts size replicas and bootstraps them.
func newGroup(tb testing.TB, size int, configure func(*Config)) *cluster {
	c := newCluster(tb, size, configure)
	must.Pass(tb, c.bootstrap())
	c.progressed()
	return c
}

func (c *cluster) newMember() *member {
	n := loopback.Add(1)
	listener, err := net.Listen("tcp", fmt.Sprintf("127.77.%d.%d:0", n/250%250, n%250+1))
	must.Pass(c, err)
	m := &member{address: listener.Addr().String(), listener: listener, disk: vfs.NewCrashableMem()}
	m.free.Store(diskSize)
	c.Cleanup(func() { c.stop(m) })
	return m
}

func (c *cluster) operator() Operator {
	o := Operator{Dialer: &rpc.Dialer{Credential: c.credential}, Role: pki.Store}
	for _, m := range c.members {
		o.Members = append(o.Members, m.address)
	}
	return o
}

func (c *cluster) bootstrap() error {
	o := c.operator()
	return Bootstrap(c.ctx, o.Dialer, o.Role, o.Members)
}

// MaybeError makes a member's disk stall or fill.
func (m *member) MaybeError(op errorfs.Op) error {
	switch op.Kind {
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpCreate:
		m.stall.RLock()
		defer m.stall.RUnlock()
		if m.full.Load() {
			return syscall.ENOSPC
		}
	}
	return nil
}

func (m *member) String() string { return m.address }

const diskSize = 1 << 40

// memberFS is a member's disk, with the free space that the test gives it.
type memberFS struct {
	vfs.FS
	m *member
}

func (fs memberFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.m.free.Load(), TotalBytes: diskSize}, nil
}

// close gives up a member that was never started, and returns its address.
func (m *member) close() string {
	m.listener.Close()
	return m.address
}

func (c *cluster) start(members ...*member) {
	for _, m := range members {
		c.startOne(m)
	}
}

func (c *cluster) startOne(m *member) {
	c.Helper()
	var err error
	if m.listener == nil {
		m.listener, err = net.Listen("tcp", m.address)
		must.Pass(c, err)
	}
	o := c.operator()
	m.server = &rpc.Server{Credential: c.credential}
	config := Config{
		Dir: "/replica", Address: m.address, Members: o.Members, Role: o.Role, Dialer: o.Dialer, Server: m.server,
		FS: memberFS{errorfs.Wrap(m.disk, m), m}, LogBytes: 32 << 10, MemtableBytes: 256 << 10, Logger: slog.New(slog.DiscardHandler),
	}
	if c.configure != nil {
		c.configure(&config)
	}
	m.Group, err = Open(config, c.newMachine())
	must.Pass(c, err)
	go m.server.Serve(m.listener) //nolint:errcheck // it ends when the test closes it
}

// stop shuts a member down cleanly.
func (c *cluster) stop(m *member) {
	if m.Group != nil {
		if err := m.Close(); !m.full.Load() || !errors.Is(err, syscall.ENOSPC) {
			must.Pass(c, err)
		}
		m.server.Close()
		m.listener.Close()
		m.Group, m.listener = nil, nil
	}
}

// crash cuts the power of members: they say no more, and lose what was not synced.
func (c *cluster) crash(members ...*member) {
	for _, m := range members {
		m.stop(errClosed)
	}
	for _, m := range members {
		disk := m.disk.CrashClone(vfs.CrashCloneCfg{})
		c.stop(m)
		m.disk = disk
	}
}

// progressed starts patience again, unless the step is part of a wait, which could then go on for ever.
func (c *cluster) progressed() {
	if c.waits.Load() == 0 {
		c.idleTicks.Store(0)
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	c.waits.Add(1)
	for !done() {
		if !sleep.For(c.ctx, 5*time.Millisecond) {
			c.Fatalf("still waiting for %s: %+v", what, c.operator().Statuses(context.Background()))
		}
	}
	c.waits.Add(-1)
	c.progressed()
}

func (m *member) status() (s Status) {
	if m.Group != nil {
		s, _ = m.Status()
	}
	return s
}

func (c *cluster) leader() (leader *member) {
	c.Helper()
	c.await("a leader", func() bool {
		i := slices.IndexFunc(c.members, func(m *member) bool { return m.status().Leading })
		leader = c.members[max(i, 0)]
		return i >= 0
	})
	return leader
}

func (c *cluster) others(m *member) []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(o *member) bool { return o == m })
}

func (c *cluster) awaitTrust() {
	c.Helper()
	must.Pass(c, c.operator().AwaitHealthy(c.ctx, c.operator().Members...))
	c.progressed()
}

func command(i int) []byte { return fmt.Appendf(nil, "key%06d=%0200d", i, i) }

// write commits keys from up to to, whoever leads.
func (c *cluster) write(from, to int) {
	c.Helper()
	for ; from < to; from += 50 {
		c.await("a commit", func() bool {
			var last *Pending
			var err error
			leader := c.leader()
			term := leader.status().Term
			for i := from; i < min(from+50, to) && err == nil; i++ {
				last, err = leader.Submit(Proposal{Command: command(i), Term: term})
			}
			if err == nil {
				_, err = last.Wait(c.ctx)
			}
			if err != nil && !errors.Is(err, outcome.ErrRefused) && !errors.Is(err, outcome.ErrUnknown) {
				c.Fatalf("an error with no outcome: %v", err)
			}
			return err == nil
		})
	}
}

// ignoredKeys is the prefix of keys that expect does not see.
const ignoredKeys = "~"

// expect checks that every running member comes to hold exactly the first n keys.
func (c *cluster) expect(n int) {
	c.Helper()
	c.await("a confirmation", func() bool { _, err := c.leader().Confirm(c.ctx); return err == nil })
	applied := c.leader().status().Applied
	for _, m := range c.members {
		if m.Group == nil {
			continue
		}
		c.await("a member to catch up", func() bool { return m.status().Applied >= applied })
		must.Pass(c, m.storeHeld())
		state, release, err := m.Pin()
		must.Pass(c, err)
		iter, err := state.NewIter(&pebble.IterOptions{UpperBound: []byte(ignoredKeys)})
		must.Pass(c, err)
		var got, want []string
		for iter.First(); iter.Valid(); iter.Next() {
			got = append(got, string(iter.Key())+"="+string(iter.Value()))
		}
		must.Pass(c, iter.Close())
		release()
		for i := range n {
			want = append(want, string(command(i)))
		}
		if !slices.Equal(got, want) {
			c.Fatalf("%s holds %d keys that are not the %d written", m.address, len(got), n)
		}
	}
}
