package replica

import (
	"bytes"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/wal"
	"github.com/placewell/placewell/internal/testing/mutant"
)

// A relay is the follower's receipt for a write. The power fails at the instant of each, on the real log and files. So this
// test notices a receipt that comes before either sync, whether the core, the log writer or the log is at fault.
func TestAReceiptComesOnlyOnceAMajorityOfDisksHaveTheWrite(t *testing.T) {
	t.Parallel()
	type cut struct {
		command []byte
		disks   []*vfs.MemFS
	}
	var (
		mu    sync.Mutex
		disks []*vfs.MemFS
		cuts  []cut
	)
	slow := new(slowSyncs)
	c := newGroup(t, 3, func(config *Config) {
		config.LogBytes, config.FS = 1<<20, slow.wrap(config.Address, config.FS)
		config.Relay = func(command []byte) {
			mu.Lock()
			defer mu.Unlock()
			now := cut{command: bytes.Clone(command)}
			for _, disk := range disks {
				now.disks = append(now.disks, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			cuts = append(cuts, now)
		}
	})
	mu.Lock()
	for _, m := range c.members {
		disks = append(disks, m.disk)
	}
	mu.Unlock()
	receipts := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(cuts)
	}

	// A receipt needs the leader's disk to finish first. It is early if it does not wait for the followers', or for a leader's that is slow.
	var written int
	for _, leaderIsSlow := range []bool{false, true} {
		wanted, tries := receipts()+10, 0
		c.await("some receipts", func() bool {
			leader := c.leader()
			slow.isSlow.Store(new(func(address string) bool { return (address == leader.address) == leaderIsSlow }))
			written++
			tries++
			_, _ = leader.Propose(c.ctx, Proposal{Command: command(written), Relay: command(written)})
			return receipts() >= wanted || leaderIsSlow && tries >= 10
		})
	}

	// With only one fast disk, a write that arrives during the leader's sync of another is not yet committed when that ends.
	leader := c.leader()
	fast := c.members[0]
	if fast == leader {
		fast = c.members[1]
	}
	slow.isSlow.Store(new(func(address string) bool { return address != fast.address }))
	var overlapping sync.WaitGroup
	for range 20 {
		written++
		proposal := Proposal{Command: command(written), Relay: command(written)}
		overlapping.Go(func() { _, _ = leader.Propose(c.ctx, proposal) })
		time.Sleep(5 * time.Millisecond) // This spreads them over the slow syncs.
	}
	overlapping.Wait()
	c.crash(c.members...)

	for _, at := range cuts {
		holders := 0
		for _, disk := range at.disks {
			_, log, err := wal.Open(disk, "/replica/log", 1<<20, 0)
			must.Pass(t, err)
			for _, entry := range log.Entries {
				if bytes.HasSuffix(entry.Data, at.command) {
					holders++
				}
			}
		}
		if holders < 2 {
			t.Errorf("at its receipt, %.9s was on %d disks", at.command, holders)
		}
	}
}

func TestMutantsWithEarlyReceiptsAreCaught(t *testing.T) {
	for _, r := range []struct{ build, file, right, wrong string }{
		{"the follower does not wait for its disk", "consensus/relay.go", " && r.Index <= acked.Index", ""},
		{"the leader does not wait for its disk", "consensus/relay.go", " && r.pending[i].index <= r.synced", ""},
		{"the log is not synced", "wal/wal.go", "err := l.file.SyncData(); err != nil", "err := error(nil); len(r.Entries) == 0 && l.file.SyncData() != nil"},
		{"a write is reported first", "disk.go", "			if w.Install != nil {\n				if err := g.install()",
			"if w.Install == nil { _ = g.with((*consensus.Core).Written); _ = g.log.Append(wal.Record{Hard: w.Hard, Entries: w.Entries}); continue }\n" +
				"if w.Install != nil {\n if err := g.install()"},
	} {
		t.Run(r.build, func(t *testing.T) {
			t.Parallel()
			// An early receipt shows only if it wins a race with the disks, so the test has many runs in which to see one.
			output := mutant.Test(t, r.file, r.right, r.wrong, "-run", "^TestAReceiptComesOnly", "-count", "100", "-failfast")
			if !regexp.MustCompile(`was on [01] disks`).Match(output) {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
}

// slowSyncs draws out the syncs of some members' disks.
type slowSyncs struct {
	isSlow atomic.Pointer[func(address string) bool]
}

func (s *slowSyncs) wrap(address string, disk vfs.FS) vfs.FS {
	inner := disk.(memberFS)
	inner.FS = errorfs.Wrap(inner.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSlow := s.isSlow.Load(); op.Kind == errorfs.OpFileSyncData && isSlow != nil && (*isSlow)(address) {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}))
	return inner
}
