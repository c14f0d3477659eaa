package express

import (
	"bytes"
	"net/http"
	"sync/atomic"
)

// A request with both Transfer-Encoding and Content-Length must be the last on its connection (RFC 9112, section 6.1),
// because a proxy in front may have ended it elsewhere, and would then take the next response for another client's.
// net/http deletes one of the two before any handler can see it, so the bytes are watched on their way there.

const transferEncoding, contentLength = "transfer-encoding:", "content-length:"

// maxReadAhead is far more than net/http has read of a body when its handler starts, which is at most 4 KiB.
const maxReadAhead = 32 << 10

// framingWatch looks for both fields between two empty lines. It skips most of a large body whose length was declared, and otherwise does
// not know heads from bodies. So a body that quotes such a head closes its connection too, which HTTP always allows.
type framingWatch struct {
	// line is the start of the present line, and size is how much of it has been read.
	line [len(transferEncoding)]byte
	size int

	hasEncoding, hasLength bool
	// inBody is how many of the next bytes are known to belong to a body.
	inBody atomic.Int64
	// ambiguous is set by the goroutine that reads, and over once the last request has been served.
	ambiguous, over atomic.Bool
	// lowerCaseHost says how the first head spelt that name. It is for Acknowledge, since net/http keeps no spelling either.
	lowerCaseHost atomic.Bool
	pastFirstHead bool
}

func (f *framingWatch) see(p []byte) {
	if skipped := min(f.inBody.Load(), int64(len(p))); skipped > 0 {
		f.inBody.Add(-skipped)
		p = p[skipped:]
	}
	for ended := true; ended; {
		var part []byte
		part, p, ended = bytes.Cut(p, []byte("\n"))
		f.size += copy(f.line[f.size:], part)
		if ended {
			f.endLine(f.line[:f.size])
			f.size = 0
		}
	}
}

func (f *framingWatch) endLine(line []byte) {
	switch {
	case len(line) == 0 || string(line) == "\r":
		f.hasEncoding, f.hasLength, f.pastFirstHead = false, false, true
	case hasName(line, transferEncoding):
		f.hasEncoding = true
	case hasName(line, contentLength):
		f.hasLength = true
	case !f.pastFirstHead && bytes.HasPrefix(line, []byte("host:")):
		f.lowerCaseHost.Store(true)
	}
	if f.hasEncoding && f.hasLength {
		f.ambiguous.Store(true)
	}
}

func hasName(line []byte, name string) bool {
	return len(line) >= len(name) && bytes.EqualFold(line[:len(name)], []byte(name))
}

// serve serves an HTTP/1 request. The handler may replace the header that closes the connection,
// so after the last request nothing more is read, and what net/http has read already is dropped.
func (f *framingWatch) serve(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	if f.over.Load() {
		panic(http.ErrAbortHandler)
	}
	if f.ambiguous.Load() {
		w.Header().Set("Connection", "close")
		defer f.over.Store(true)
	}
	f.inBody.Store(max(r.ContentLength-maxReadAhead, 0))
	handler.ServeHTTP(w, r)
}
