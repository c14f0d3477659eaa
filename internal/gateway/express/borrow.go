package express

import (
	"context"
	"io"
	"net"
	"net/http"
)

// borrowedWriter is net/http's writer for a request that the lane runs.
type borrowedWriter struct {
	http.ResponseWriter
	ctx context.Context
	// ended is told whether the handler returned, or else panicked.
	ended chan bool
}

// borrowWriter has net/http read the running request again, only to lend its writer.
func (c *conn) borrowWriter(request string) *borrowedWriter {
	first := make(chan *borrowedWriter, 1)
	h := c.handOver(request, first)
	<-h.taken.Done()
	select {
	case first <- nil: // the connection has closed, and no writer may come after this
		return &borrowedWriter{ResponseWriter: closedWriter{}, ctx: h.taken, ended: make(chan bool, 1)}
	default:
		return <-first
	}
}

func (h *handover) lend(w http.ResponseWriter, r *http.Request) {
	first := h.first
	h.first = nil
	_, _ = io.Copy(io.Discard, r.Body) // from memory; net/http sees a client leave only after the body
	l := &borrowedWriter{ResponseWriter: w, ctx: r.Context(), ended: make(chan bool, 1)}
	select {
	case first <- l:
		if h.take(); <-l.ended {
			return
		}
	default:
	}
	panic(http.ErrAbortHandler)
}

// closedWriter is the writer of a connection that has closed.
type closedWriter struct{}

func (closedWriter) Header() http.Header       { return http.Header{} }
func (closedWriter) WriteHeader(int)           {}
func (closedWriter) Write([]byte) (int, error) { return 0, net.ErrClosed }
