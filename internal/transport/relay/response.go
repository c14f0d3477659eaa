package relay

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/transport/buffer"
)

// BodyAllowed reports whether a response with this status may have a body.
func BodyAllowed(status int) bool {
	return status >= http.StatusOK && status != http.StatusNoContent && status != http.StatusNotModified
}

// DeclaredLength returns the Content-Length that net/http would frame a body with, or -1.
func DeclaredLength(h http.Header) int64 {
	values := h["Content-Length"]
	if len(values) == 0 {
		return -1
	}
	n, err := strconv.ParseInt(values[0], 10, 64)
	if encoding := h.Get("Transfer-Encoding"); err != nil || n < 0 || encoding != "" && encoding != "identity" {
		return -1
	}
	return n
}

// Header returns the response's header.
func (x *Exchange) Header() http.Header {
	if x.header == nil {
		x.header = http.Header{}
	}
	return x.header
}

// WriteHeader fixes the status and header, or sends an interim response.
func (x *Exchange) WriteHeader(status int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	switch {
	case x.status != 0 || x.err != nil:
	case status < 100 || status > 999:
		panic(fmt.Sprintf("invalid WriteHeader code %d", status))
	case status >= http.StatusOK || status == http.StatusSwitchingProtocols:
		x.fixHead(status)
	default:
		x.sendInTime(appendChunk(nil, chunkInterim, appendHead(nil, status, x.header)), nil)
	}
}

func (x *Exchange) fixHead(status int) {
	if x.status == 0 && x.err == nil {
		x.status, x.length, x.trailers = status, DeclaredLength(x.header), x.header["Trailer"]
		x.pending.B = appendHead(x.pending.B, status, x.header)
		x.headSize = len(x.pending.B)
	}
}

// Write adds to the response's body.
func (x *Exchange) Write(p []byte) (int, error) { return write(x, p) }

// WriteString implements io.StringWriter.
func (x *Exchange) WriteString(s string) (int, error) { return write(x, s) }

// ReadFrom implements io.ReaderFrom, which middleware for HTTP/1 may assume.
func (x *Exchange) ReadFrom(from io.Reader) (int64, error) {
	room := buffer.Get(x.piece())
	defer room.Free()
	return io.CopyBuffer(struct{ io.Writer }{x}, from, room.B[:x.piece()])
}

func write[T string | []byte](x *Exchange, p T) (int, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.fixHead(http.StatusOK)
	switch x.checkDeadline(); {
	case x.err != nil || len(p) == 0 && x.http1:
		return 0, x.err
	case !BodyAllowed(x.status):
		return 0, http.ErrBodyNotAllowed
	case x.overrun || x.length >= 0 && x.written+int64(len(p)) > x.length:
		x.overrun = true
		return 0, http.ErrContentLength
	}
	written := 0
	for x.err == nil {
		if bulk, isBytes := any(p[written:]).([]byte); isBytes && x.Streaming() && len(x.pending.B) == 0 && len(bulk) >= x.piece() {
			if x.written+int64(len(p)) == x.length {
				bulk = bulk[:len(bulk)-1] // Unless the handler flushes, its client must not have the whole answer before it returns.
			}
			if written += x.sendBody(nil, bulk); written == len(p) || x.err != nil {
				break
			}
		}
		held := len(x.pending.B) - x.headSize
		n := min(len(p)-written, x.holdLimit(held+len(p)-written)-held)
		x.pending.B = append(buffer.Grow(x.pending.B, n), p[written:written+n]...)
		if written += n; written == len(p) {
			break
		}
		x.flush()
	}
	x.written += int64(written)
	return written, x.err
}

// Flush sends what has been written to the client.
func (x *Exchange) Flush() { _ = x.FlushError() }

// FlushError is Flush, for http.ResponseController.
func (x *Exchange) FlushError() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.fixHead(http.StatusOK); x.err == nil && !x.request.atomic {
		x.flush()
	}
	return x.err
}

// EnableFullDuplex does nothing, since an exchange always is.
func (x *Exchange) EnableFullDuplex() error { return nil }

func (x *Exchange) flush() {
	if x.request.atomic {
		x.err = errAtomicTooLong
		return
	}
	x.beginStreaming()
	head, body := x.pending.B[:x.headSize], x.pending.B[x.headSize:]
	if len(head) > 0 {
		head = withContentType(head, body)
	}
	x.sendBody(head, body)
	x.releaseHold()
}

// sendBody sends the response's head, unless that is empty, and some of its body. It returns how much of that has gone.
func (x *Exchange) sendBody(head, body []byte) (sent int) {
	chunks := buffer.Get(len(head) + 2*maxChunkHead)
	defer chunks.Free()
	if len(head) > 0 {
		chunks.B = appendChunk(chunks.B, chunkHead, head)
	}
	if len(body) == 0 {
		x.sendInTime(chunks.B, nil)
	}
	for piece := range slices.Chunk(body, roomAfter(len(body), x.narrow)) {
		if x.sendInTime(appendDataHead(chunks.B, len(piece)), piece); x.err == nil {
			sent += len(piece)
		}
		chunks.B = chunks.B[:0]
	}
	return sent
}

// withContentType decides the Content-Type of a stream from what precedes its first flush, as
// net/http does. The gateway's server could not: it gets the body in other pieces, or in a replay whole.
func withContentType(head, body []byte) []byte {
	d := decoder{Reader: field.Read(head)}
	status, fields, _ := d.head()
	h := http.Header(maps.Collect(fields.All))
	if _, set := h["Content-Type"]; set || !BodyAllowed(status) {
		return head
	}
	h["Content-Type"] = nil
	if len(body) > 0 && h.Get("Content-Encoding") == "" && h.Get("Transfer-Encoding") == "" {
		h.Set("Content-Type", http.DetectContentType(body))
	}
	return appendHead(nil, status, h)
}

// sendInTime is send within the write deadline. A failure is left in x.err.
func (x *Exchange) sendInTime(chunks, data []byte) {
	x.flushing.Store(true)
	defer x.flushing.Store(false)
	if x.checkDeadline(); x.err == nil {
		x.err = x.send(chunks, data)
	}
}

func (x *Exchange) checkDeadline() {
	if x.err == nil && x.writeBy.passed() {
		x.err = os.ErrDeadlineExceeded
	}
}

// checkWhole ends the writing of the response, and says why a client must not take it for whole.
func (x *Exchange) checkWhole() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.fixHead(http.StatusOK)
	hasBody := BodyAllowed(x.status) && !x.headOnly
	if allSent := len(x.pending.B) == 0 && (!hasBody || x.written == x.length); !allSent {
		x.checkDeadline()
	}
	switch {
	case x.err != nil:
		return fmt.Errorf("writing the response: %w", x.err)
	case hasBody && x.written < x.length && x.overrun:
		return fmt.Errorf("the handler declared a Content-Length of %d, and tried to write more", x.length)
	case hasBody && x.written < x.length:
		return fmt.Errorf("the handler declared a Content-Length of %d, and wrote %d bytes", x.length, x.written)
	}
	return nil
}

// trailer collects what a handler has set in either of net/http's two ways.
func (x *Exchange) trailer() (trailer http.Header) {
	set := func(name string, values []string) {
		if trailer == nil {
			trailer = http.Header{}
		}
		trailer[name] = values
	}
	for name, values := range x.header {
		if name, ok := strings.CutPrefix(name, http.TrailerPrefix); ok {
			set(http.CanonicalHeaderKey(name), values)
		}
	}
	for _, declared := range x.trailers {
		for name := range strings.SplitSeq(declared, ",") {
			if name = http.CanonicalHeaderKey(strings.TrimSpace(name)); len(x.header[name]) > 0 {
				if x.http1 || trailer[name] == nil { // only HTTP/1 sends a name's values from both ways
					set(name, slices.Concat(trailer[name], x.header[name]))
				}
			}
		}
	}
	return trailer
}
