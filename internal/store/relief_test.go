package store

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAFollowerThatIsWellAsksOnlyAStarvedLeaderForTheLead(t *testing.T) {
	const stall = 600 * time.Millisecond
	for name, c := range map[string]struct {
		stalls           int
		stalled          float64
		ownStalls, wants bool
	}{
		"a starved leader":         {stalls: 8, stalled: 1, wants: true},
		"one stall":                {stalls: 1, stalled: 1},
		"its own link is cut":      {stalls: 8, stalled: 0.1},
		"it is just as starved":    {stalls: 8, stalled: 1, ownStalls: true},
		"the leader is never lost": {stalled: 1},
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*stall)
			defer cancel()
			began, asked := time.Now(), false
			relief{
				watch: func() (replica.Status, <-chan struct{}) {
					if c.ownStalls {
						time.Sleep(stall / 2)
					}
					status, changed, at := replica.Status{Address: "self"}, make(chan struct{}), time.Since(began)
					if at%stall < stall/2 || int(at/stall) >= c.stalls {
						status.Leader = "leader"
					}
					time.AfterFunc(stall/2-at%(stall/2), func() { close(changed) })
					return status, changed
				},
				usage: func(ctx context.Context, _ string) (manage.Usage, error) {
					sleep.For(ctx, manage.UsagePeriod+stall)
					return manage.Usage{Leading: true, Stalled: c.stalled}, nil
				},
				handOver: func(_ context.Context, leader, successor string) error {
					asked = leader == "leader" && successor == "self"
					return nil
				},
			}.run(ctx)
			if asked != c.wants {
				t.Errorf("%s: it asked for the lead: %v", name, asked)
			}
		})
	}
}
