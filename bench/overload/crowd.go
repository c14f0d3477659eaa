package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	// customers send the usual load, in equal parts.
	customers = 100
	// These are the goals in a crowd.
	leastSpared, mostSlowdown, mostCrowdRecovery = 0.999, 2, 5 * time.Second
)

// sendWithCrowd keeps up the usual load, and has a crowd with connections of its own send the rest of the trigger's.
func sendWithCrowd(ctx context.Context, urls []string, w workload.Workload, clients, crowd, id string, r *result) error {
	if clients == "trial" {
		return fmt.Errorf("a crowd has stock clients, not %q", clients)
	}
	anyone := func(key int64) string { return "customer-" + strconv.FormatInt(key%customers, 10) }
	extra, sender := w, anyone
	extra.Traffic.Phases = slices.Clone(w.Traffic.Phases[:2])
	if crowd == "customer" {
		sender = func(int64) string { return "greedy" }
	} else if extra.Traffic.Phases[0].Mix = map[string]float64{crowd: 1}; w.Route(crowd) == nil {
		return fmt.Errorf("there is no route named %q", crowd)
	}
	extra.Traffic.Phases[0].Load = 0
	extra.Traffic.Phases[1].Load -= usualLoad
	w.Traffic.Phases[1].Load = usualLoad

	r.spared = &result{seconds: map[int]*second{}}
	var group errgroup.Group
	group.Go(func() error {
		return stockSender(clients == "retrying", sender)(ctx, urls, &extra, r.best, id+"crowd", r.add)
	})
	group.Go(func() error {
		return stockSender(clients == "retrying", anyone)(ctx, urls, &w, r.best, id, func(request *history.Request) {
			if r.add(request); request.Route.Priority == workload.Critical {
				r.spared.add(request)
			}
		})
	})
	return group.Wait()
}

// harm returns the share of the trigger's requests that were done promptly, and their p99 as a multiple of that before it.
func (r *result) harm() (done, slowdown float64) {
	during := r.sum(before, before+triggered)
	return 1 - float64(during.bad)/float64(during.due), float64(during.percentile(99)) / float64(r.sum(0, before).percentile(99))
}
