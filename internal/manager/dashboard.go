package manager

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
	"github.com/placewell/placewell/internal/manager/planner"
)

func (r *leaderState) dashboard(ctx context.Context, reference string) (admin.Document, error) {
	return dashboard.Render(reference, func() (dashboard.View, error) {
		shards := r.stores.Replicas(ctx)
		status, err := r.status(ctx, struct{}{})
		if err == nil {
			status, err = showQuotes(ctx, r, status)
		}
		status.Store.Explain(shards)
		status.AddZones(shards...)
		now := time.Now()
		return dashboard.View{
			Status: status, Now: now, Shards: shards, Readiness: r.countReady(status.Serving),
			History: r.traffic.History(now), TurnedAway: r.traffic.TurnedAway(now),
		}, err
	})
}

// countReady counts the processes of each version other than the serving one. A version whose memory
// is being measured has no plan yet, so it is left out.
func (r *leaderState) countReady(serving uint64) map[uint64]dashboard.Readiness {
	versions := map[uint64]dashboard.Readiness{}
	_, placers := r.running()
	for _, p := range placers {
		if p.release.Version == serving {
			continue
		}
		var summary planner.Summary
		p.ask(func(plan *planner.Planner) { summary = plan.Summary() })
		if summary.Measuring {
			continue
		}
		var count dashboard.Readiness
		for _, shape := range summary.Shapes {
			count.Ready, count.Planned = count.Ready+shape.Ready, count.Planned+shape.Processes
		}
		versions[p.release.Version] = count
	}
	return versions
}
