package manager

import (
	"context"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/admin"
	"github.com/placewell/placewell/internal/dashboard"
	"github.com/placewell/placewell/internal/pki"
	"github.com/placewell/placewell/internal/replica"
)

// shardPatience is how long a store server that is down may delay the page.
const shardPatience = time.Second

func (r *reign) dashboard(ctx context.Context, reference string) (admin.Document, error) {
	return dashboard.Render(reference, func() (dashboard.View, error) {
		shards := r.stores.health(ctx)
		status, err := r.status(ctx, struct{}{})
		now := time.Now()
		return dashboard.View{Status: status, Now: now, Shards: shards, History: r.traffic.History(now)}, err
	})
}

// health asks every store server for its state.
func (s *stores) health(ctx context.Context) [][]admin.Replica {
	stores := s.shards.Load()
	if stores == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	shards := make([][]admin.Replica, len(stores.Shards))
	var asking sync.WaitGroup
	for i, servers := range stores.Shards {
		shards[i] = make([]admin.Replica, len(servers))
		for j, address := range servers {
			asking.Go(func() { shards[i][j] = s.serverHealth(ctx, address) })
		}
	}
	asking.Wait()
	return shards
}

func (s *stores) serverHealth(ctx context.Context, address string) admin.Replica {
	switch described, err := s.client.Describe(ctx, address); {
	case err != nil:
		return admin.Replica{Address: address, State: "unreachable", Waiting: err.Error()}
	case described.Database != "":
		return admin.Replica{Address: address, State: "reachable"}
	}
	return admin.Describe(replica.Operator{Dialer: s.reign.Dialer, Role: pki.Store, Members: []string{address}}.Statuses(ctx))[0]
}
