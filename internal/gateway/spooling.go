package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"

	"github.com/placewell/placewell/internal/gateway/express"
	"github.com/placewell/placewell/internal/gateway/spool"
)

// An HTTP/1 client sends a request again by itself if its upload breaks, and HAProxy breaks an upload without a word
// if its gateway dies. So a request that is not safe to repeat starts only once its body is whole. A large body waits on disk.

// streamInstead ends the text of a refusal that a body would not have met if it could stream.
const streamInstead = "a body that must stream needs PUT or HTTP/2, and no Idempotency-Key"

var (
	errNoRoomForBody   = refusal("the gateway has no room for this caller's upload")
	errBodyNotWhole    = rejection(http.StatusBadRequest, "the request's body was malformed, broke off or did not arrive in time; "+streamInstead)
	errLargerThanSpool = rejection(http.StatusRequestEntityTooLarge, "the body is too large for the gateway's disk; "+streamInstead)
)

// isIdempotent reports whether HTTP lets a client repeat a request with this method (RFC 9110, section 9.2.2).
func isIdempotent(method string) bool {
	switch method {
	case http.MethodGet, http.MethodHead, http.MethodPut, http.MethodDelete, http.MethodOptions, http.MethodTrace:
		return true
	}
	return false
}

// awaitBody reads the whole body of a request that has a route. An upload must not delay a drain, nor start on
// a version that closed meanwhile, so the request gives up its pin and must then be routed again.
func (q *request) awaitBody() (problem notice, ok bool) {
	g := q.gateway
	patience, caller := max(q.match.entry.Timeout, clientTimeout), q.uploader()
	g.mu.Lock()
	q.unpinAndUnlock(g.config.Now())
	q.match = match{} // Nothing that happens to the upload counts for or against that version.

	if size := q.r.ContentLength; size > maxInlineBody {
		if err := g.spool.Check(caller, size); err != nil {
			return q.spoolRefusal(err), false
		}
	}
	q.limitReading(patience)
	problem, ok = q.readBody(maxInlineBody)
	if ok && !q.bodyEnded {
		problem, ok = q.spoolRest(caller)
	}
	return problem, ok
}

// spoolRest moves the start of the body from memory to a file, and adds the rest as it comes.
func (q *request) spoolRest(caller string) (problem notice, ok bool) {
	g := q.gateway
	file, err := g.spool.Create(caller)
	if err != nil {
		return q.spoolRefusal(err), false
	}
	q.spooled = file
	if g.connections != nil && g.connections.CountDescriptors(1) {
		return errOverloaded, false
	}
	room := q.body.B
	for piece := room; ; {
		if err := file.Append(piece); err != nil {
			return q.spoolRefusal(err), false
		}
		if q.bodyEnded {
			q.body.Free()
			q.body = nil
			q.holdBytes(0)
			return notice{}, true
		}
		n, err := q.readPiece(room)
		if err != nil {
			return errBodyNotWhole, false
		}
		piece = room[:n]
	}
}

// readPiece reads some of a body that is not streamed, and notes its end.
func (q *request) readPiece(p []byte) (int, error) {
	n, err := q.r.Body.Read(p)
	if err == io.EOF {
		q.bodyEnded, err = true, nil
		dropOwnHeaders(q.r.Trailer)
	}
	return n, err
}

func (q *request) closeSpooled() {
	q.spooled.Close()
	if c := q.gateway.connections; c != nil {
		c.CountDescriptors(-1)
	}
}

func (q *request) spoolRefusal(cause error) notice {
	if errors.Is(cause, spool.ErrTooLarge) {
		return errLargerThanSpool
	}
	q.noteRefusal("route_full", fmt.Sprintf("Uploads were refused, because the node could not keep them on its disk: %v.", cause))
	return errNoRoomForBody
}

// uploader names the caller whose quota an upload uses. That is the one in the program's CallerHeader, or
// else the client's address. One IPv6 host commonly has a whole /64 network.
func (q *request) uploader() string {
	if name := q.version.headers.caller; name != "" && q.header.Joined(name) != "" {
		return "caller " + q.header.Joined(name)
	}
	address := q.clientAddress()
	if ip, err := netip.ParseAddr(address); err == nil && ip.Is6() {
		return netip.PrefixFrom(ip, 64).Masked().String()
	}
	return address
}

// clientAddress returns the last address that the request came through, before any trusted proxies.
func (q *request) clientAddress() string {
	proxies, address := q.gateway.config.Proxies, withoutPort(q.r.RemoteAddr)
	for _, name := range addressHeaders {
		earlier := appendReported(nil, name, q.header.Values(name))
		for ; len(earlier) > 0 && proxies.trusts(address); earlier = earlier[:len(earlier)-1] {
			address = earlier[len(earlier)-1]
		}
	}
	return address
}

// WatchConnections implements express.Watcher.
func (g *Gateway) WatchConnections(c express.Connections) { g.connections = c }
