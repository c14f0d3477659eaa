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
		u.hold(true)
	} else {
		u.body = startReadAhead(q.r.Body, func() { u.hold(true) })
	}
	return q.bytesWithinQuota()
}

// An openUpload is an HTTP/2 body of unknown length. It counts for a whole window while the gateway is not
// reading it. A read that waits has emptied the window, so an idle stream counts for nothing.
type openUpload struct {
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
	u.hold(false)
	n, err := u.body.Read(p)
	u.read += int64(n)
	u.hold(err == nil && u.read > smallMessages)
	return n, err
}

func (u *openUpload) hold(window bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var held int64
	if window && !u.ended {
		held = http2Window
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
	u.hold(false)
}
