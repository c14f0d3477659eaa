package manager

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/cluster/admin"
	"github.com/placewell/placewell/internal/manager/dashboard"
)

func (r *reign) dashboard(ctx context.Context, reference string) (admin.Document, error) {
	return dashboard.Render(reference, func() (dashboard.View, error) {
		shards := admin.ShardHealth(ctx, r.Dialer, r.stores.client, r.stores.shards.Load())
		status, err := r.status(ctx, struct{}{})
		now := time.Now()
		return dashboard.View{Status: status, Now: now, Shards: shards, History: r.traffic.History(now)}, err
	})
}
