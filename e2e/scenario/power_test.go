//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// mains is the power supply of a trial's members, each of which has a volatileDisk.
type mains struct {
	*fault.Injector
	disks map[string]*volatileDisk // by directory

	mu   sync.Mutex
	cuts int
	lost loss
}

// judgeOnMains runs a trial whose script cuts the power.
func judgeOnMains(t *testing.T, l *trial.Local, script func(context.Context, *mains) error) {
	p := &mains{disks: map[string]*volatileDisk{}}
	for _, dir := range diskDirs(l) {
		p.disks[dir] = newVolatileDisk(t, dir)
	}
	allDone(t, judge(t, l, func(ctx context.Context, in *fault.Injector) error {
		p.Injector = in
		return script(ctx, p)
	}))
	if t.Logf("%d losses of power discarded %d pages and %d names", p.cuts, p.lost.pages, p.lost.names); p.lost == (loss{}) {
		t.Error("nothing was lost")
	}
}

// cut takes the members' power for d. Their syncs stop first, while they still run, so that
// whatever they say ahead of a sync is said. Then the other members hear nothing from them, not even a reset.
func (p *mains) cut(ctx context.Context, d time.Duration, members ...*local.Member) error {
	return p.Blame("power loss", members, func() (err error) {
		for _, m := range members {
			err = errors.Join(err, m.Err())
			p.disks[m.Dir].stall()
		}
		time.Sleep(50 * time.Millisecond)
		err = errors.Join(err, p.Blame(workload.Partition, members, func() (err error) {
			for _, m := range members {
				m.Signal(syscall.SIGKILL) // which cannot end it until its syncs return
			}
			for _, m := range members {
				err = errors.Join(err, p.reboot(m))
			}
			return errors.Join(err, synth.Sleep(ctx, d))
		}))
		for _, m := range members {
			err = errors.Join(err, m.Start())
		}
		return err
	})
}

// reboot leaves every other disk with half of its unsynced pages.
func (p *mains) reboot(m *local.Member) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cuts++
	lost, err := p.disks[m.Dir].reboot(float64(p.cuts%2) / 2)
	p.lost.pages, p.lost.names = p.lost.pages+lost.pages, p.lost.names+lost.names
	m.Kill()
	return err
}

// cutAndAwait is cut for a second, and returns when every replica counts again.
func (p *mains) cutAndAwait(ctx context.Context, members ...*local.Member) error {
	return errors.Join(p.cut(ctx, time.Second, members...), p.AwaitReplicas(ctx, check.Recovery))
}

func rolloutsFrom(seconds float64, count int) []object {
	return append(slices.Repeat([]object{rolloutAt(seconds, workload.Same)}, count-1), rolloutAt(seconds, workload.Convertible))
}

// The leader goes next, unless it has had its turn. No request may fail.
func TestPowerLossAtEachReplica(t *testing.T) {
	judgeOnMains(t, newTrial(t, 85, rolloutsFrom(1, 2)...), func(ctx context.Context, p *mains) error {
		for _, group := range [][]*local.Member{p.Cluster.Shards[0], p.Cluster.Managers} {
			for left := group; len(left) > 0; {
				leader, err := p.Leader(ctx, group)
				if err != nil {
					return err
				}
				next := left[max(0, slices.Index(left, leader))]
				// Faults within 5 s of each other would count as one, and excuse failures.
				if err := errors.Join(p.cutAndAwait(ctx, next), synth.Sleep(ctx, 5500*time.Millisecond)); err != nil {
					return err
				}
				left = without(left, next)
			}
		}
		return nil
	})
}

// The last commits are only on the disks of the leader and its prompt follower. Which that
// is cannot be seen, so each follower takes turns. Then the whole shard loses its power.
func TestPowerLossAtAShardsMajority(t *testing.T) {
	l := newTrial(t, 70, rolloutsFrom(5, 3)...)
	l.Rate = 900
	judgeOnMains(t, l, func(ctx context.Context, p *mains) error {
		shard := p.Cluster.Shards[0]
		for round := range 9 {
			leader, err := p.Leader(ctx, shard)
			if err = errors.Join(err, synth.Sleep(ctx, 3*time.Second)); err != nil {
				return err
			}
			struck, followers := shard, without(shard, leader)
			var both errgroup.Group
			if turn := round % 3; turn < 2 {
				if struck = without(shard, followers[turn]); round >= 3 { // and the spared one is kept behind
					both.Go(func() error { return p.Hold(ctx, workload.Partition, time.Second, followers[turn]) })
					time.Sleep(200 * time.Millisecond)
				}
			}
			if err := errors.Join(p.cutAndAwait(ctx, struck...), both.Wait()); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestPowerLossEverywhereInEachStepOfARollout(t *testing.T) {
	steps := []string{admin.Starting, admin.Scheduled, atCut, admin.Draining}
	judgeOnMains(t, newTrial(t, 170, rolloutsFrom(1, len(steps))...), func(ctx context.Context, p *mains) error {
		for i, step := range steps {
			if err := reach(ctx, p.Injector, uint64(2+i), step); err != nil {
				return err
			}
			if err := p.cutAndAwait(ctx, p.Cluster.Members()...); err != nil {
				return err
			}
		}
		return p.cutAndAwait(ctx, p.Cluster.Machines[0])
	})
}
