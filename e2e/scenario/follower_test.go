//go:build scenarios

package scenario

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

func without(group []*local.Member, one *local.Member) []*local.Member {
	return slices.DeleteFunc(slices.Clone(group), func(m *local.Member) bool { return m == one })
}

// A shard's leader keeps one follower a little behind, and tells writers of hot keys
// what it has not committed. Here it is lost together with each follower in turn, so
// that the replica which is left may be the one that lacks the last commits.
func TestShardLeaderLostWithEachFollower(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ follower, leader string }{
		{workload.Pause, workload.Wipe}, {workload.Kill, workload.Pause}, {stall, workload.Partition},
	} {
		t.Run(c.follower+"/"+c.leader, func(t *testing.T) {
			l := newTrial(t, 50, rolloutAt(10, workload.Convertible))
			l.Rate, l.Seed = 900, 50912
			judge(t, l, func(ctx context.Context, in *fault.Injector) error {
				shard := in.Cluster.Shards[0]
				for round := range 6 {
					leader, err := in.Leader(ctx, shard)
					if err != nil {
						return err
					}
					follower := without(shard, leader)[round%2]
					var both errgroup.Group
					both.Go(func() error { return strike(ctx, in, c.follower, 2500*time.Millisecond, follower) })
					// The leader goes before the other follower has caught up, or after.
					time.Sleep([]time.Duration{0, 5 * time.Millisecond, 500 * time.Millisecond}[round/2])
					both.Go(func() error { return strike(ctx, in, c.leader, time.Second, leader) })
					if err := errors.Join(both.Wait(), in.AwaitReplicas(ctx, check.Recovery)); err != nil {
						return err
					}
					time.Sleep(3 * time.Second)
				}
				return nil
			})
		})
	}
}
