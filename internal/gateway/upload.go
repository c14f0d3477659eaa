package gateway

import (
	"io"
	"sync"
)

const (
	// http2Window is net/http's default for what a client may send ahead. It takes in that much, whether or not the handler reads.
	http2Window = 1 << 20
	// smallMessages is how much of an upload is read before it is taken to be one that may fill its window.
	smallMessages = 8 << 10
)

// holdWindow counts what net/http may take in of a streamed HTTP/2 body, and reports whether the route has room for that.
func (q *request) holdWindow() bool {
	if size := q.r.ContentLength; size > 0 {
		q.holdBytes(int(min(size, http2Window)))
		return q.bytesWithinQuota()
	}
	u := &openUpload{body: q.r.Body, gateway: q.gateway, usage: q.usage}
	q.upload = u
	// The calls of gRPC and its kin never declare a length, and most are small. A body with
	// a trailer cannot be read ahead, since reaching its end writes to the request.
	if protocolOf(q.r, q.header) == plainHTTP || len(q.r.Trailer) > 0 {
		u.hold(http2Window)
	} else {
		u.ahead = startReadAhead(q.r.Body, u.hold)
	}
	return q.bytesWithinQuota()
}

// An openUpload is an HTTP/2 body of unknown length. It counts for a whole window while the gateway is not
// reading it. A read that waits has emptied the window, so an idle stream counts for nothing.
type openUpload struct {
	ahead   *readAhead // has the start of the body and does the counting, unless it is nil
	body    io.Reader
	gateway *Gateway
	usage   *usage
	read    int64

	// mu is needed since a read may outlast the request.
	mu    sync.Mutex
	held  int64
	ended bool
}

func (u *openUpload) Read(p []byte) (int, error) {
	if u.ahead != nil {
		n, err := u.ahead.take(p)
		if u.read += int64(n); n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		u.ahead = nil
	}
	u.hold(0)
	n, err := u.body.Read(p)
	if u.read += int64(n); err == nil && u.read > smallMessages {
		u.hold(http2Window)
	}
	return n, err
}

func (u *openUpload) hold(held int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		held = 0
	}
	if more := held - u.held; more != 0 {
		u.held = held
		u.usage.bytes.Add(more)
		u.gateway.bodyBytes.Add(more)
	}
}

func (u *openUpload) end() {
	u.mu.Lock()
	u.ended = true
	u.mu.Unlock()
	u.hold(0)
}
