package gateway

import (
	"sync/atomic"
	"time"

	notices "github.com/placewell/placewell/internal/cluster/notice"
)

const (
	// maxHeldBytes is how much of its requests' bodies and responses one route may have in the gateway.
	maxHeldBytes = 256 << 20
	// wideStreams is how many requests a route may have in the gateway before the streams of
	// further ones are narrow. A wide stream is faster, but holds 0.5 MiB here if its client is slow.
	wideStreams = 64
	// All routes together may have wideStreamsInAll, or hold wideBytesInAll. Beyond that each has only leastWideStreams.
	wideStreamsInAll, wideBytesInAll, leastWideStreams = 256, 32 << 20, 2
	// refusalNoticeEvery spaces the notices about a route's refusals, since each is a message to the manager.
	refusalNoticeEvery = 10 * time.Second
)

// withinQuota reports whether a route may hold so much of something, when all routes together hold total.
//
// No route can take what the others need. A route that is alone may have the whole limit, and there is a
// quarter more, of which each route may hold four times what it leaves free. So the largest holders are refused
// first, however many they are, and a 256th of the limit is never refused.
func withinQuota(held, total, limit int64) bool {
	return held <= limit/256 || held <= 5*limit-4*total
}

// usage is what the requests of one route hold in the gateway. Versions share that of a pattern,
// and requests without a route share one.
type usage struct {
	pattern string
	// The requests include those that are waiting for their turn.
	requests, waiting, bytes atomic.Int64
	lastNotice               atomic.Int64 // a clock.Time
}

// enter counts the request against its route, and reports whether that has room for it.
//
// It comes before the body is read, and so before there is a version. The route is that of
// the version which was pinned last, and the match is kept in case the request gets the same.
func (q *request) enter() bool {
	g := q.gateway
	q.usage = &g.unroutedUsage
	if v := g.lastPinned.Load(); v != nil {
		if v.mux.ServeHTTP(&q.match, q.r); q.match.entry != nil {
			q.earlyVersion, q.earlyEntry, q.usage = v, q.match.entry, q.match.entry.usage
		}
		q.match = match{}
	}
	q.usage.requests.Add(1)
	g.requests.Add(1)
	return q.runningWithinQuota() && q.bytesWithinQuota()
}

// runningWithinQuota must be asked again after a wait, during which the request did not count.
func (q *request) runningWithinQuota() bool {
	g := q.gateway
	running, total := q.usage.requests.Load()-q.usage.waiting.Load(), g.requests.Load()-g.waiting.Load()
	if !withinQuota(running, total, int64(g.config.MaxRequests)) {
		q.noteRefusal("route_full", "Requests were refused, because the route has its whole share of the gateway's open requests.")
		return false
	}
	return true
}

// leave undoes enter and holdBytes.
func (q *request) leave() {
	q.holdBytes(0)
	if q.upload != nil {
		q.upload.end()
	}
	q.usage.requests.Add(-1)
	q.gateway.requests.Add(-1)
}

// holdBytes sets how many bytes the request keeps in the gateway. What has been produced
// cannot be refused, so a response that exceeds the quota only keeps new requests out.
func (q *request) holdBytes(n int) {
	if more := int64(n - q.heldBytes); more != 0 {
		q.heldBytes = n
		q.usage.bytes.Add(more)
		q.gateway.bodyBytes.Add(more)
	}
}

// holdAnswer counts a whole response, for as long as its client takes to read it. It counts
// twice, since its memory is not reused, and the collector leaves as much again.
func (q *request) holdAnswer(size int) {
	if q.holdBytes(q.heldBytes + 2*size); size <= maxUnsentBytes {
		return
	}
	if q.endTurn(); q.narrow {
		limitUnsent(q.r)
	}
}

func (q *request) bytesWithinQuota() bool {
	if withinQuota(q.usage.bytes.Load(), q.gateway.bodyBytes.Load(), maxHeldBytes) {
		return true
	}
	q.noteRefusal("route_full", "Requests were refused, because the route has its whole share of the gateway's memory for bodies.")
	return false
}

// countWaiting adds to the requests that wait for their turn, and reports whether the route has room for them.
func (q *request) countWaiting(delta int64) bool {
	g := q.gateway
	return withinQuota(q.usage.waiting.Add(delta), g.waiting.Add(delta), int64(g.config.MaxRequests)) &&
		withinQuota(q.usage.requests.Load(), g.requests.Load(), int64(g.routeConns))
}

// crowded reports whether the request's stream, if it comes to have one, should hold little memory.
func (q *request) crowded() bool {
	running := q.usage.requests.Load() - q.usage.waiting.Load()
	if running <= leastWideStreams {
		return false
	}
	g := q.gateway
	return running > wideStreams || g.requests.Load()-g.waiting.Load() > wideStreamsInAll || g.bodyBytes.Load() > wideBytesInAll
}

// shortOfRoom reports whether the route's large responses should be streamed, and not come whole.
// That serves ten times as many slow clients before any is refused.
func (q *request) shortOfRoom() bool {
	return q.gateway.bodyBytes.Load() > maxHeldBytes/4 && q.crowded()
}

// noteRefusal tells the operator why the route's requests are being refused.
func (q *request) noteRefusal(kind, text string) {
	now, last := int64(q.gateway.config.Now()), q.usage.lastNotice.Load()
	if (last == 0 || now-last >= int64(refusalNoticeEvery)) && q.usage.lastNotice.CompareAndSwap(last, now) {
		q.gateway.config.Notices.Record(notices.Subject{Kind: kind, Route: q.usage.pattern}, text)
	}
}
