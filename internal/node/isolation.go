package node

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// pollTimeout is how long the managers and the other zones have to answer. There are two polls,
	// so that one pause of this node is not enough. The first asks only the managers, who mostly settle it.
	pollTimeout = 300 * time.Millisecond
	// pollGap is the pause after they have answered. A whole fleet asks them while a shard elects a leader.
	pollGap = time.Second
)

// watchIsolation turns clients away while this node's zone is cut off from the others. It would do so anyway
// once its lease ended, but until then it would take a zone's share of the requests, and fail them.
//
// A zone is taken to be cut off if the other zones' nodes, most managers and the store are all silent. Less is not enough. Every
// node finds a shard silent while it elects a leader, and a fleet whose managers are down serves on until its leases end.
func (n *node) watchIsolation(ctx context.Context) {
	for n.config.Machine.Zone != "" && sleep.For(ctx, pollEvery) {
		link := n.link.Load()
		if link == nil || link.Leader.Responsive() && n.connected.Load() && !n.store.Unreachable() {
			continue
		}
		if n.reachesOutside(ctx) || n.storeAnswers(ctx) {
			sleep.For(ctx, pollGap)
			continue
		}
		slog.Warn("refusing requests, since the other zones, most managers and the store are silent")
		n.gateway.SetIsolated(true)
		// Orders from before a long isolation name peers that are gone, and do not say whether the zone may have work yet.
		for sleep.For(ctx, pollEvery) && (!n.lease.Live() || n.standing.inDoubt() || !n.reachesOutside(ctx)) {
			continue
		}
		slog.Info("the zone is no longer cut off")
		n.gateway.SetIsolated(false)
	}
}

// reachesOutside reports whether the network leads to most managers or to another zone. It also
// holds if there is no other zone, since clients then have no better gateway to go to.
func (n *node) reachesOutside(ctx context.Context) bool {
	n.mu.Lock()
	managers, contacts := n.orders.Managers, maps.Clone(n.orders.ZoneContacts)
	n.mu.Unlock()
	delete(contacts, n.config.Machine.Zone)
	return len(contacts) == 0 || n.poll(ctx, managers, nil) || n.poll(ctx, managers, contacts)
}

// poll reports whether most managers answer in time, or the host of any contact does.
func (n *node) poll(ctx context.Context, managers []string, contacts map[string]string) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	answers := make(chan bool, 1+len(contacts))
	go func() { answers <- n.link.Load().ReachesMost(ctx, managers) }()
	for _, address := range contacts {
		go func() {
			conn, err := n.dialer.Reach(ctx, address)
			if err == nil {
				conn.Close()
			}
			answers <- err == nil || errors.Is(err, syscall.ECONNREFUSED)
		}()
	}
	for range cap(answers) {
		if <-answers {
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
