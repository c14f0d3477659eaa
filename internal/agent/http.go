package agent

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
)

// streamGrace is how long an open-ended response may go on once its replica is
// ending: time for one that is nearly over to finish, or to say goodbye.
const streamGrace = 3 * time.Second

var errCutShort = errors.New("the stream was ended because its replica was stopping")

// errOwnStatus has admit count a handler's own 5xx answer as a failure. The answer stands.
var errOwnStatus = errors.New("the handler answered with a server error")

func (a *Agent) serveHTTP(ctx context.Context, x *relay.Exchange, undo *scratch.Undo) (result relay.Result, err error) {
	routes := a.config.Program.Routes
	if x.Route < 0 || x.Route >= len(routes) {
		return relay.Result{}, outcome.Refused("the program has no route %d", x.Route)
	}
	e := a.enter(x.Version(), true)
	route := &routes[x.Route]
	var transaction *txn.Scope
	if route.Atomic {
		if transaction, err = a.transactionOf(ctx, x); err != nil {
			return relay.Result{}, err
		}
	}
	w := &response{Exchange: x}
	end, err := a.admit(ctx, e, a.graph.Route(x.Route).HandlerEntry(route.Module), 0, route.Pattern, func(f *frame, replica *host.Replica) error {
		w.scope, w.ending, w.handler = f.scope, replica.Ending, replica.Handlers[x.Route]
		f.scope.request.handler, f.scope.request.exchange, x.Waits = f, w, &f.at.Node.Waits
		setID(&f.scope.request.failures, x.RequestID())
		w.startTiming()
		w.keyParam, f.scope.txn, f.scope.metadata = route.KeyParam, transaction, f.scope.metadata.noting(undo)
		if transaction != nil {
			defer transaction.Occupy(f).Restore()
		}
		err := x.Run(f, &f.scope.own, w)
		if failure := f.scope.request.failure.Load(); failure != nil {
			return *failure
		}
		if err == nil && w.withheld && w.last == nil {
			err = errMayHideUnknown
		}
		if err == nil && transaction != nil {
			err = w.checkVerdict()
		}
		if err != nil && f.Err() == nil {
			Logger(f).Warn("request failed", "route", route.Pattern, "error", err)
		}
		if err == nil && w.status >= http.StatusInternalServerError {
			return errOwnStatus
		}
		return err
	})
	if end.err == errOwnStatus { //nolint:errorlint // it is never wrapped
		end.err = nil
	}
	if w.unhook != nil {
		w.unhook()
		w.scope.versionState().openStreams.Add(-1)
	}
	if err != nil {
		return relay.Result{}, a.locate(err)
	}
	result = w.result(end)
	if transaction != nil {
		result = w.decide(ctx, result, &end)
		if undo != nil && !w.isSuccess() {
			undo.Decide(transaction.ID(), false)
		}
	}
	w.stopTiming()
	w.recordRequest(result, end)
	if w.span != nil {
		w.span.End(w.ended(result))
	}
	return result, nil
}

// result judges a request whose handler has run.
func (w *response) result(end ending) relay.Result {
	a := w.scope.agent
	switch {
	case end.lapsed || end.late != nil:
		// The handler was cancelled, so what it wrote may be only a part.
		return relay.Result{Outcome: relay.Unknown, Cause: a.cause(cmp.Or(end.err, end.late, errNoLease))}
	case w.cutShort.Load():
		// The handler may have had more to send, so neither its client nor a replay may take this part for all.
		return relay.Result{Outcome: relay.Unknown, Retryable: end.err == nil, Cause: a.cause(errCutShort)}
	case end.err == nil && w.mayHideUnknown():
		return relay.Result{Outcome: relay.Unknown, Cause: a.cause(errMayHideUnknown)}
	case end.err == nil && (!end.unknown || !w.reportsError()):
		return relay.Result{Outcome: relay.Done}
	case end.unknown || errors.Is(end.err, outcome.ErrUnknown) || w.scope.request.mayResume.Load():
		return relay.Result{Outcome: relay.Unknown, Cause: a.cause(cmp.Or(end.err, outcome.ErrUnknown))}
	}
	return relay.Result{Outcome: relay.Failed, Retryable: outcome.Retryable(end.err), Cause: a.cause(end.err)}
}

// cause is what a client may be told of err.
func (a *Agent) cause(err error) string {
	if !a.config.Program.Description.TellCauses {
		return ""
	}
	return a.locate(a.config.Settings.Hide(err)).Error()
}

// Fail marks the request as failed. Outside the runtime, it writes a plain 500.
func Fail(w http.ResponseWriter, r *http.Request, err error) {
	if err == nil {
		err = errors.New("no reason was given")
	}
	Logger(r.Context()).Warn("request failed", "route", r.Pattern, "error", err)
	if f := frameOf(r.Context()); f != nil {
		f.scope.request.failure.CompareAndSwap(nil, &err)
	}
	// The gateway replaces this, but middleware should see the status.
	w.WriteHeader(http.StatusInternalServerError)
}

// response is the handler's http.ResponseWriter. It notes the status, and ends a
// response that would never end by itself when its replica is ending.
type response struct {
	*relay.Exchange
	scope   *scope
	ending  context.Context
	handler http.Handler
	status  int
	unhook  func() bool
	// farewell is set once it is open-ended, and says when it should finish.
	farewell atomic.Pointer[context.Context]
	span     spans.Span
	// weight is how many requests it stands for, if it is timed.
	weight uint64
	// keyed is set if the answer is to be stored, and cutShort once streamGrace has ended the handler's context.
	keyed    bool
	cutShort atomic.Bool
	hijacked bool
	// gaveError is set if the handler has given a status of 400 or above, even too late for it to be sent.
	gaveError bool
	// last is nil unless the body ends in such a message, which is known once wrote is set.
	last  *lastMessage
	wrote bool
	// withheld is set once a part of the body has been kept from the client, so that the rest cannot stand.
	withheld bool
	// method is noted before the handler can change the request.
	method string
	// keyParam is the route's, and returned is set if the handler did not panic.
	keyParam string
	returned bool
	// silent is set if the handler returned with neither a status nor a body.
	silent bool
}

func (w *response) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	if tracer := w.scope.agent.config.Program.Tracer; tracer != nil {
		w.traceRequest(tracer, r)
	}
	w.keyed, w.method = r.Header["Idempotency-Key"] != nil, r.Method
	keepLastMessageReadable(r.Header)
	if w.scope.txn != nil {
		keepBodyReadable(r.Header)
	}
	if w.keyParam != "" {
		defer w.noteKeyIfFailed(r)
	}
	w.handler.ServeHTTP(w, r)
	w.returned, w.silent = true, w.Status() == 0
	w.endMessages()
	if w.cutShort.Load() && !w.hijacked {
		w.Flush() // The stream will be broken off, which must not lose its goodbye.
	}
}

func (w *response) noteKeyIfFailed(r *http.Request) {
	if !w.returned || w.status >= http.StatusInternalServerError || w.scope.request.failure.Load() != nil {
		w.scope.request.handler.at.Node.Errors.NoteKey(cmp.Or(r.PathValue(w.keyParam), r.URL.Query().Get(w.keyParam)))
	}
}

func (w *response) WriteHeader(status int) {
	if w.status < http.StatusOK {
		w.status = status
	}
	w.gaveError = w.gaveError || status >= http.StatusBadRequest
	if status >= http.StatusOK {
		w.inMessages()
	}
	w.Exchange.WriteHeader(status)
}

func (w *response) Write(p []byte) (int, error) {
	if len(p) == 0 { // It reports nothing.
		return w.Exchange.Write(p)
	}
	overruled, err := w.overruled()
	switch {
	case err != nil:
		return 0, err
	case overruled:
		return len(p), nil
	case !w.inMessages():
		return w.Exchange.Write(p)
	}
	before, err := w.last.hold(p)
	if err == nil {
		_, err = w.Exchange.Write(before)
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *response) WriteString(s string) (int, error) {
	if w.scope.request.inDoubt() || w.inMessages() {
		return w.Write([]byte(s))
	}
	return w.Exchange.WriteString(s)
}

// ReadFrom goes through Write unless the answer is sure to stand, since the reader may make calls.
func (w *response) ReadFrom(from io.Reader) (int64, error) {
	if !w.isRead() || w.scope.request.inDoubt() || w.inMessages() {
		return io.Copy(struct{ io.Writer }{w}, from)
	}
	return w.Exchange.ReadFrom(from)
}

func (w *response) Flush() { _ = w.FlushError() }

func (w *response) FlushError() error {
	// An answer that may give way to unknown waits for the handler's return.
	if w.scope.request.inDoubt() && !w.Streaming() && (w.reportsError() || w.mayHideUnknown()) || w.wouldEndTooSoon() {
		return nil
	}
	if strings.HasPrefix(w.Header().Get("Content-Type"), "text/event-stream") {
		w.openEnded()
	}
	return w.Exchange.FlushError()
}

func (w *response) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	w.hijacked = true
	w.openEnded()
	conn, buffered, err := w.Exchange.Hijack()
	if err == nil && !w.isRead() {
		conn = guardedConn{conn, w.scope.request}
		buffered.Writer.Reset(conn)
	}
	return conn, buffered, err
}

func (w *response) openEnded() {
	if w.unhook == nil {
		e := w.scope.versionState()
		e.openStreams.Add(1)
		turn := e.farewell(w.ending)
		w.farewell.Store(&turn)
		w.unhook = context.AfterFunc(turn, func() {
			time.AfterFunc(streamGrace, func() {
				w.cutShort.Store(true)
				w.scope.end()
			})
		})
	}
}
