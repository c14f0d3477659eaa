package gateway

import (
	"net/http"
	"strings"
)

// Unfinished returns how many requests in the gateway will end by themselves. Event
// streams and upgrades may never do so, and their clients expect to reconnect.
func (g *Gateway) Unfinished() int64 { return g.requests.Load() - g.openEnded.Load() }

// noteIfOpenEnded is called once, when the head of a streamed response has been set.
func (q *request) noteIfOpenEnded(status int) {
	if status != http.StatusSwitchingProtocols && !strings.HasPrefix(q.w.Header().Get("Content-Type"), "text/event-stream") {
		return
	}
	q.openEnded = true
	q.gateway.openEnded.Add(1)
}
