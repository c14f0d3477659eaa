package gateway

import (
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/relay"
)

// noteTimed keeps the handler's time, if its process has timed the request. It must be called
// before the gateway's own trailers are dropped.
func (q *request) noteTimed() {
	if took := q.reply.Trailer[relay.TookTrailer]; len(took) == 1 {
		q.inHandler, _ = time.ParseDuration(took[0]) // 0 leaves the request out of the sample
	}
}

// countTime adds where a timed request spent the rest of its latency. The caller holds Gateway.mu.
func (e *entry) countTime(q *request, latency time.Duration) {
	if q.inHandler > 0 {
		rest := max(latency-q.waited-q.inLedger-q.inHandler, 0)
		e.traffic.outside.Add(control.GatewayTime{Samples: 1, Queue: q.waited, Ledger: q.inLedger, Network: rest})
	}
}
