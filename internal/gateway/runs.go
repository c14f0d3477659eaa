package gateway

import (
	"net/http"

	"github.com/placewell/placewell/internal/cluster/control"
)

// countRun adds what the leader judges a version by. The caller holds Gateway.mu.
func (e *entry) countRun(q *request, clientGone bool) {
	t := &e.traffic
	t.statuses.Count(q.status)
	e.total.statuses.Count(q.status)
	t.queued += q.waited + q.queued
	if q.version == nil || q.sent.IsZero() || q.outcome == refused || clientGone {
		return
	}
	age := control.Age(q.pinned.Sub(q.version.firstPinned))
	t.runs.All[age]++
	if q.outcome == failed || q.outcome == unknown || q.status >= http.StatusInternalServerError {
		t.runs.Errors[age]++
	}
}
