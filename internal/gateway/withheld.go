package gateway

import (
	"slices"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

var errWritesLost = outcome.Unknown("a shard has lost writes, and this request's may be among them")

// A knownLoss has the shards that lack writes, and when the gateway learned of the last.
type knownLoss struct {
	shards []kv.ShardID
	since  clock.Time
}

// WithholdAnswers sets which shards are known to lack writes. No request that began before
// the last of them was known is then called done. Calls must not overlap.
func (g *Gateway) WithholdAnswers(lost []kv.ShardID) {
	g.ledger.WithholdAnswers(len(lost) > 0)
	if len(lost) == 0 {
		g.lossKnown.Store(nil)
		return
	}
	since, old := g.config.Now(), g.lossKnown.Load()
	if old != nil && !slices.ContainsFunc(lost, func(id kv.ShardID) bool { return !slices.Contains(old.shards, id) }) {
		since = old.since
	}
	g.lossKnown.Store(&knownLoss{shards: lost, since: since})
}

// predatesLoss reports whether the request may have written to a shard that now lacks writes.
func (q *request) predatesLoss() bool {
	known := q.gateway.lossKnown.Load()
	return known != nil && q.pinned <= known.since
}
