package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

func TestCommitsSurvivePowerCuts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := newGroup(t, size, nil)
			for round := range 3 {
				c.write(round*500, (round+1)*500)
				c.crash(c.members...)
				c.start(c.members...)
				c.expect((round + 1) * 500)
			}
		})
	}
}

func TestSubmitKeepsOrder(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 1, nil)
	var all []*Pending
	for i := range 1000 {
		p, err := c.leader().Submit(Proposal{Command: command(i)})
		must.Pass(t, err)
		all = append(all, p)
	}
	var last uint64
	for _, p := range all {
		index, err := p.Wait(c.ctx)
		if must.Pass(t, err); index.(uint64) <= last {
			t.Fatalf("index %d came after %d", index, last)
		}
		last = index.(uint64)
	}
}

func TestThenRunsOnceHoweverTheProposalEnds(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, func(config *Config) { config.DeferAppends = true })
	leader, ended := c.leader(), make(chan error, 10)
	submit := func() *Pending { return must.Get(leader.Submit(Proposal{Command: command(0)})) }
	report := func(_ any, err error) { ended <- err }
	ctx, cancel := context.WithCancel(c.ctx)
	submit().Then(ctx, report)
	must.Pass(t, <-ended)
	early := submit()
	must.Get(early.Wait(ctx))
	early.Then(ctx, report)
	must.Pass(t, <-ended)

	c.crash(c.others(leader)...)
	submit().Then(ctx, report)   // is given up
	submit().Then(c.ctx, report) // lasts until the leader steps down
	cancel()
	for range 2 {
		if err := <-ended; !errors.Is(err, outcome.ErrUnknown) {
			t.Errorf("without a majority, a proposal gave %v", err)
		}
	}
	if c.stop(leader); len(ended) > 0 {
		t.Errorf("a function ran again, with %v", <-ended)
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	leader := c.leader()
	follower := c.others(leader)[0]
	var notLeader *NotLeader
	_, proposed := follower.Propose(c.ctx, Proposal{Command: command(0)})
	_, confirmed := follower.Confirm(c.ctx)
	if !errors.As(proposed, &notLeader) || notLeader.Leader != leader.address {
		t.Errorf("a follower's refusal does not name the leader: %v", proposed)
	}
	_, wrongTerm := leader.Propose(c.ctx, Proposal{Command: command(0), Term: leader.status().Term + 100})
	_, tooLarge := leader.Propose(c.ctx, Proposal{Command: make([]byte, MaxCommand+1)})
	group := follower.Group
	c.stop(follower)
	_, closed := group.Propose(c.ctx, Proposal{Command: command(0)})
	for i, err := range []error{proposed, confirmed, wrongTerm, tooLarge, closed} {
		if !errors.Is(err, outcome.ErrRefused) {
			t.Errorf("case %d: %v is not a refusal", i, err)
		}
	}
	c.expect(0)
}

// The disks are real. Pebble's in memory grows a file a byte at a time, so under the
// race detector this one write takes seconds, and each leader gives way as stalled.
// It is not parallel, since beside other tests its writes take that long even so.
func TestLargestCommand(t *testing.T) {
	root := t.TempDir()
	c := newGroup(t, 3, func(c *Config) { c.Dir, c.FS = root+"/"+c.Address, nil })
	large := append([]byte("key000000="), make([]byte, MaxCommand-10)...)
	c.await("a commit", func() bool { _, err := c.leader().Propose(c.ctx, Proposal{Command: large}); return err == nil })
	c.write(0, 1)
	c.expect(1)
}

// The case that loses acknowledged writes with a stock Raft.
func TestForgetfulReplicaDoesNotElectOneThatLags(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newGroup(t, 3, nil)
			c.write(0, 10)
			leader := c.leader()
			lagging, forgetful := c.others(leader)[0], c.others(leader)[1]
			replacement := vfs.NewCrashableMem()
			if disk == "old" {
				replacement = forgetful.disk.CrashClone(vfs.CrashCloneCfg{})
			}
			c.crash(lagging)
			c.write(10, 1000)
			c.crash(leader, forgetful)
			forgetful.disk = replacement
			c.start(lagging, forgetful)
			time.Sleep(2 * time.Second) // longer than an election takes
			if s := lagging.status(); s.Leader != "" || s.Trusted {
				t.Fatalf("it did not wait: %+v", s)
			}
			c.start(leader)
			c.awaitTrust()
			c.expect(1000)
		})
	}
}

func TestWipedReplicaCatchesUpBeforeItIsTrusted(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	c.write(0, 2000) // far more than the log keeps
	wiped := c.others(c.leader())[0]
	c.stop(wiped)
	wiped.disk = vfs.NewCrashableMem()
	var calls atomic.Int32
	entered, release := make(chan []string), make(chan struct{})
	c.configure = func(config *Config) {
		config.CatchUp = func(_ context.Context, others []string) error {
			if calls.Add(1) == 1 {
				return errors.New("not yet")
			}
			entered <- others
			<-release
			return nil
		}
	}
	c.start(wiped)
	others := <-entered
	s := wiped.status()
	close(release)
	if s.Trusted || s.Applied < 2000 || len(others) != 2 {
		t.Fatalf("the hook ran with %v at %+v", others, s)
	}
	c.awaitTrust()

	// The snapshot is durable, and the log carries on from it.
	c.configure = nil
	c.write(2000, 2010)
	c.crash(wiped)
	c.start(wiped)
	if s := wiped.status(); s.Applied < 2000 {
		t.Fatalf("the snapshot was lost: %+v", s)
	}
	c.expect(2010)
}

func TestRollingRestartHandsOver(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	for round := range 4 {
		c.write(round*10, round*10+10)
		leader := c.leader()
		p, err := leader.Submit(Proposal{Command: command(0)})
		c.stop(leader)
		if err == nil {
			_, err = p.Wait(c.ctx)
		}
		if errors.Is(err, outcome.ErrUnknown) {
			t.Errorf("a clean shutdown left a proposal in doubt: %v", err)
		}
		c.leader()
		c.start(leader)
		c.awaitTrust()
	}
	c.expect(40)
}

func TestLeaderWithStalledDiskGivesWay(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	stalled := c.leader()
	func() {
		stalled.stall.Lock()
		defer stalled.stall.Unlock()
		_, _ = stalled.Submit(Proposal{Command: command(0)})
		c.await("another leader", func() bool { return c.leader() != stalled })
		c.write(0, 100)
	}()
	c.expect(100)
}

func TestFullDisks(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 3, nil)
	refused := func() bool {
		p, err := c.leader().Submit(Proposal{Command: command(0)})
		return p == nil && errors.Is(err, ErrDiskFull) && errors.Is(err, outcome.ErrRefused)
	}
	setFree := func(bytes uint64, members ...*member) {
		for _, m := range members {
			m.free.Store(bytes)
		}
	}

	first := c.leader()
	setFree(1<<20, first)
	c.await("a nearly full leader to give way", func() bool { return c.leader() != first })
	c.write(0, 100)

	setFree(1<<20, c.members...)
	c.await("nearly full disks to refuse writes", refused)
	c.await("a command that frees space", func() bool {
		_, err := c.leader().Propose(c.ctx, Proposal{Command: command(0), Reclaims: true})
		return err == nil
	})
	c.expect(100)

	// Now writes fail although the disks report room, as under a quota.
	setFree(diskSize, c.members...)
	c.write(100, 200)
	for _, m := range c.members {
		m.full.Store(true)
	}
	c.await("full disks to refuse writes", refused)
	for _, m := range c.members {
		m.full.Store(false)
	}
	c.write(200, 2000)
	c.crash(c.members...)
	c.start(c.members...)
	c.expect(2000)
}

func TestLogIsBounded(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 1, nil)
	c.write(0, 5000) // over thirty files' worth
	c.await("the log to be trimmed", func() bool {
		files, err := c.members[0].disk.List("/replica/log")
		must.Pass(t, err)
		return len(files) <= 11 // five segments, their spares, and one being written
	})
	c.crash(c.members...)
	c.start(c.members...)
	c.expect(5000)
}

func TestCloseWhileWaitingForSpace(t *testing.T) {
	t.Parallel()
	c := newGroup(t, 1, nil)
	c.write(0, 10)
	m := c.members[0]
	m.full.Store(true)
	p, err := m.Submit(Proposal{Command: command(0)})
	must.Pass(t, err)
	c.stop(m)
	if _, err := p.Wait(c.ctx); !errors.Is(err, outcome.ErrUnknown) {
		t.Errorf("a write that found no space gave %v", err)
	}
	m.full.Store(false)
	c.start(m)
	c.expect(10)
}
