package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/replica/consensus"
)

// ailing is a group of three, in which the test can give one member's disk a fault.
type ailing struct {
	*cluster
	fault atomic.Pointer[func(address string, op errorfs.Op) error]
}

func newAiling(t *testing.T) *ailing {
	t.Parallel()
	a := new(ailing)
	a.cluster = newGroup(t, 3, func(config *Config) {
		address, inner := config.Address, config.FS.(memberFS)
		inner.FS = errorfs.Wrap(inner.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if fault := a.fault.Load(); fault != nil {
				return (*fault)(address, op)
			}
			return nil
		}))
		config.FS = inner
	})
	a.awaitTrust()
	a.write(0, 100)
	return a
}

// strike makes effect the result of a member's operations of one kind, on files whose path has part in it.
func (a *ailing) strike(m *member, kind errorfs.OpKind, part string, effect func() error) {
	a.fault.Store(new(func(address string, op errorfs.Op) error {
		if address == m.address && op.Kind == kind && strings.Contains(op.Path, part) {
			return effect()
		}
		return nil
	}))
}

// stall returns an effect that lasts until the test ends.
func (a *ailing) stall() func() error {
	released := make(chan struct{})
	a.Cleanup(func() { close(released) })
	return func() error { <-released; return nil }
}

func (a *ailing) wantStop(m *member, cause error) {
	a.Helper()
	a.await("the replica to stop", func() bool { return m.ctx.Err() != nil })
	a.fault.Store(nil)
	if err := m.Close(); !errors.Is(err, cause) {
		a.Errorf("it stopped with %v", err)
	}
	m.server.Close()
	m.Group = nil
	a.write(100, 200)
}

func (a *ailing) wantToGiveWay(m *member, says string) {
	a.Helper()
	a.await("the replica to name its fault", func() bool { return strings.Contains(m.status().Waiting, says) })
	a.await("another leader", func() bool { return a.leader() != m })
	a.write(100, 200)
}

func readFromDisk(m *member) {
	if _, closer, err := m.State().Get([]byte("key000050")); err == nil {
		closer.Close()
	}
}

func TestALeaderWhoseReadFailsGivesWay(t *testing.T) {
	t.Parallel()
	for says, fault := range map[string]error{"input/output error": syscall.EIO, "cut short": io.EOF} {
		t.Run(says, func(t *testing.T) {
			a := newAiling(t)
			leader := a.leader()
			must.Pass(t, leader.db.Flush(a.ctx))
			a.strike(leader, errorfs.OpFileReadAt, ".sst", func() error { return fault })
			readFromDisk(leader)
			a.fault.Store(nil)
			a.wantToGiveWay(leader, says)
		})
	}
}

func TestAFailedFlushStopsTheReplica(t *testing.T) {
	a := newAiling(t)
	follower := a.others(a.leader())[0]
	a.expect(100)
	a.strike(follower, errorfs.OpCreate, ".sst", func() error { return syscall.EACCES })
	_ = follower.use(func() error { _, err := follower.db.AsyncFlush(); return err })
	a.wantStop(follower, syscall.EACCES)
}

func TestALeaderWhoseReadStallsGivesWay(t *testing.T) {
	a := newAiling(t)
	leader := a.leader()
	must.Pass(t, leader.db.Flush(a.ctx))
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	a.strike(leader, errorfs.OpFileReadAt, ".sst", a.stall())
	reading.Go(func() { readFromDisk(leader) })
	a.wantToGiveWay(leader, consensus.DiskStalled)
}

func TestAnIdleLeaderWhoseSyncsStallGivesWay(t *testing.T) {
	a := newAiling(t)
	leader := a.leader()
	a.strike(leader, errorfs.OpFileSyncData, "", a.stall())
	a.wantToGiveWay(leader, consensus.DiskStalled)
}

func TestALeaderWithoutDescriptorsGivesWay(t *testing.T) {
	a := newAiling(t)
	leader := a.leader()
	a.strike(leader, errorfs.OpOpen, "", func() error { return syscall.EMFILE })
	a.wantToGiveWay(leader, "too many open files")
	a.fault.Store(nil)
	a.await("it to be well again", func() bool { return leader.status().Waiting == "" })
}

func TestAStalledFollowerIsNamedAndNotReliedOn(t *testing.T) {
	a := newAiling(t)
	stalled := a.others(a.leader())[0]
	stalled.stall.Lock()
	defer stalled.stall.Unlock()
	a.write(100, 200)
	a.await("the stall to be named", func() bool { return stalled.status().Waiting == consensus.DiskStalled })

	leader := a.leader()
	healthy := slices.DeleteFunc(a.others(leader), func(m *member) bool { return m == stalled })[0]
	replacement := leader.newPending()
	must.Pass(t, leader.with(func(c *consensus.Core) { c.Replace(replacement, healthy.address, "127.0.0.1:1", 0) }))
	if _, err := replacement.Wait(a.ctx); !errors.Is(err, outcome.ErrRefused) {
		t.Errorf("replacing the only healthy follower gave %v", err)
	}
}

// deleter is a setter that deletes a key which is given no value.
type deleter struct{ setter }

func (d deleter) Apply(state *pebble.Batch, index uint64, command []byte) (any, error) {
	if !strings.Contains(string(command), "=") {
		return index, state.Delete(command, nil)
	}
	return d.setter.Apply(state, index, command)
}

// It is not parallel, since under the race detector its large writes and the other tests slow each other greatly.
func TestANearlyFullDiskGetsBackWhatIsDeleted(t *testing.T) {
	c := newCluster(t, 1, func(config *Config) { config.LogBytes = 16 << 20 })
	only := c.members[0]
	c.stop(only)
	c.newMachine = func() Machine { return deleter{} }
	c.start(only)
	must.Pass(t, c.bootstrap())
	const records, size = 40, 100 << 10
	for i := range records {
		value := make([]byte, size)
		rand.Read(value)
		must.Have(c.leader().Propose(c.ctx, Proposal{Command: fmt.Appendf(nil, "%d=%s", i, value)}))(t)
	}
	must.Pass(t, only.db.Compact(c.ctx, []byte{0}, []byte{Reserved, Reserved}, false))
	only.free.Store(1 << 20)
	for i := range records - 1 {
		must.Have(only.Propose(c.ctx, Proposal{Command: fmt.Append(nil, i), Reclaims: true}))(t)
	}
	c.await("the tables to shrink", func() bool { return only.db.Metrics().Total().TablesSize < 2*size })
}
