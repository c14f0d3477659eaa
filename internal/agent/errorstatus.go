package agent

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/relay"
)

// An answer that says that the work was not done invites a repeat, so it must give way to unknown if any of the work
// may have been done. So must one that says that it was done, if any of it may not have been.

// errMayHideUnknown is the cause for a request whose answer may have been a success.
var errMayHideUnknown = outcome.Unknown("the handler answered though a call or write had ended unknown, " +
	"and did not call Succeed to say that its answer is true either way")

// Succeed marks the handler's answer as a success. Outside a handler, it does nothing.
func Succeed(ctx context.Context) {
	if f := frameOf(ctx); f != nil && f == f.scope.request.handler {
		f.scope.request.succeeded.Store(true)
	}
}

// inDoubt reports whether a call or write of the request has ended unknown, or may still be running.
func (r *request) inDoubt() bool {
	running := r.calls.Load() > 0
	r.noteAbandoned()
	return running || r.unknown.Load() || r.leftRunning.Load()
}

// reportsError reports whether the answer says, or may say, that the work was not done. The 4xx of
// a read stands: a lookup that cancels its other calls once one finds nothing must not fail for that.
func (w *response) reportsError() bool {
	if code := w.grpcStatus(); code != "" && code != "0" || w.withheld {
		return true
	}
	return w.status >= http.StatusInternalServerError || w.status >= http.StatusBadRequest && !w.isRead()
}

// grpcStatus finds the status however the handler spelt it, since Header.Set leaves a trailer's name as it is.
func (w *response) grpcStatus() string {
	for name, values := range w.Header() {
		if len(values) > 0 && strings.EqualFold(name, http.TrailerPrefix+"Grpc-Status") {
			return values[0]
		}
	}
	return w.Header().Get("Grpc-Status")
}

func (w *response) isRead() bool {
	return !w.keyed && (w.method == http.MethodGet || w.method == http.MethodHead || w.method == http.MethodOptions)
}

// mayHideUnknown reports whether an answer that looks like a success would rest on an ErrUnknown. Only the handler can say that it does not.
func (w *response) mayHideUnknown() bool {
	return w.scope.request.needsSucceed() && !w.isRead() && w.status < http.StatusBadRequest
}

func (r *request) needsSucceed() bool { return r.unknown.Load() && !r.succeeded.Load() }

// A guardedConn is a hijacked connection. Whatever the handler writes to it may be a success.
type guardedConn struct {
	net.Conn
	request *request
}

func (c guardedConn) Write(p []byte) (int, error) {
	if c.request.noteAbandoned(); c.request.needsSucceed() {
		return 0, errMayHideUnknown
	}
	return c.Conn.Write(p)
}

// overruled reports whether the answer is sure to give way to unknown. The client must then see no more of it, since
// an error could arrive whole. Only a handler that is streaming gets an error, as it might otherwise never return.
func (w *response) overruled() (bool, error) {
	r := w.scope.request
	r.noteAbandoned()
	if w.withheld = w.withheld || w.mayHideUnknown(); w.withheld && w.Streaming() {
		return true, errMayHideUnknown
	}
	return (r.unknown.Load() || r.leftRunning.Load()) && !w.Streaming() && w.reportsError(), nil
}

// wouldEndTooSoon reports whether a flush could give the client a whole answer, which nothing can take back, while a step may yet end unknown.
func (w *response) wouldEndTooSoon() bool {
	r := w.scope.request
	whole := w.status >= http.StatusOK && !relay.BodyAllowed(w.status) || w.Header().Get("Content-Length") != ""
	return whole && !w.Streaming() && !w.isRead() && !r.succeeded.Load() && r.hasListedSteps()
}
