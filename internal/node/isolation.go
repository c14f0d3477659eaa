package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// pollTimeout is how long the managers have to answer. They are asked twice, so that one pause of this node is not enough.
	pollTimeout = 300 * time.Millisecond
	// pollGap is the pause after they have answered. A whole fleet asks them while a shard elects a leader.
	pollGap = time.Second
)

// watchIsolation turns clients away while this node's zone is cut off from the others. It would do so anyway
// once its lease ended, but until then it would take a zone's share of the requests, and fail them.
//
// A zone is taken to be cut off if most managers are silent and so is the store. Neither is enough alone. Every node finds
// a shard silent while it elects a leader, and a fleet whose managers are down serves on until its leases end.
func (n *node) watchIsolation(ctx context.Context) {
	for n.config.Machine.Zone != "" && sleep.For(ctx, pollEvery) {
		link := n.link.Load()
		if link == nil || link.Leader.Responsive() && n.connected.Load() && !n.store.Unreachable() {
			continue
		}
		if n.managersAnswer(ctx) || n.storeAnswers(ctx) {
			sleep.For(ctx, pollGap)
			continue
		}
		slog.Warn("refusing requests, since neither most managers nor the store answer")
		n.gateway.SetIsolated(true)
		// Orders from before a long isolation name peers that are gone, and do not say whether the zone may have work yet.
		for sleep.For(ctx, pollEvery) && (!n.lease.Live() || n.standing.inDoubt() || !n.managersAnswer(ctx)) {
			continue
		}
		slog.Info("the managers answer again")
		n.gateway.SetIsolated(false)
	}
}

func (n *node) managersAnswer(ctx context.Context) bool {
	n.mu.Lock()
	managers := n.orders.Managers
	n.mu.Unlock()
	for range 2 {
		limited, cancel := context.WithTimeout(ctx, pollTimeout)
		reached := n.link.Load().ReachesMost(limited, managers)
		cancel()
		if reached {
			return true
		}
	}
	return false
}

// storeAnswers reads a key, since the node's own client is idle unless requests have idempotency keys.
func (n *node) storeAnswers(ctx context.Context) bool {
	if n.store.Map() == nil || n.store.Unreachable() {
		return n.store.Map() == nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	_, _ = n.store.Get(ctx, kv.Key{Space: ledger.Space, Name: n.config.Machine.Name}) // A refusal is an answer too.
	return ctx.Err() == nil
}
