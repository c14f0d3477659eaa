package gateway

import "github.com/placewell/placewell/internal/base/outcome"

var errWritesLost = outcome.Unknown("a shard has lost writes, and this request's may be among them")

// WithholdAnswers sets whether a shard is known to lack writes. No request that began before that was known is then called done.
func (g *Gateway) WithholdAnswers(withhold bool) {
	g.ledger.WithholdAnswers(withhold)
	if withhold {
		g.lossKnown.CompareAndSwap(nil, new(g.config.Now()))
	} else {
		g.lossKnown.Store(nil)
	}
}

// predatesLoss reports whether the request may have written to a shard that now lacks writes.
func (q *request) predatesLoss() bool {
	known := q.gateway.lossKnown.Load()
	return known != nil && q.pinned <= *known
}
