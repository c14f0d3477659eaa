package agent

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/relay"
)

// A span rides in the metadata, so it reaches a method in the same way whether the
// call stays or leaves. Without a tracer there is never one.

func (md *metadata) in(span spans.Span) *metadata {
	return &metadata{values: md.all(), span: span, sampled: span.Sampled(), holding: md.held(), tally: md.taskTally(), undo: md.undoLog()}
}

// traced reports whether calls need spans of their own.
func (md *metadata) traced() bool { return md != nil && md.sampled }

func (md *metadata) encodedSpan() string {
	if md == nil || md.span == nil {
		return ""
	}
	return md.span.Encode()
}

func (a *Agent) work(e *versionState, name string, module int) spans.Work {
	return spans.Work{Name: name, Module: a.moduleName(module), Version: e.version}
}

// traceCall returns nil if the call is in no trace.
func (a *Agent) traceCall(ctx context.Context, m *decl.Method) spans.Span {
	tracer := a.config.Program.Tracer
	if tracer == nil || a.bound(m) == nil {
		return nil
	}
	return tracer.Call(ctx, a.work(frameOf(ctx).versionState(), m.Name, a.bound(m).module))
}

func endCall(span spans.Span, err error) { span.End(spans.Ending{Outcome: outcomeOf(err), Err: err}) }

func outcomeOf(err error) string {
	switch {
	case err == nil:
		return "done"
	case errors.Is(err, outcome.ErrRefused):
		return "refused"
	case errors.Is(err, outcome.ErrUnknown):
		return "unknown"
	}
	return "failed"
}

// traceRequest must be called before anything else uses the scope.
func (w *response) traceRequest(tracer spans.Tracer, r *http.Request) {
	a := w.scope.agent
	waited, _ := time.ParseDuration(r.Header.Get(relay.WaitedHeader)) // 0 if the node does not say
	delete(r.Header, relay.WaitedHeader)
	route := &a.config.Program.Routes[w.Route]
	w.span = tracer.Request(a.work(w.scope.versionState(), route.Pattern, route.Module), r, waited)
	w.scope.metadata = w.scope.metadata.in(w.span)
}

// ended returns what the client is told of a result.
func (w *response) ended(result relay.Result) spans.Ending {
	switch result.Outcome {
	case relay.Done:
		return spans.Ending{Outcome: "done", Status: cmp.Or(w.status, http.StatusOK)}
	case relay.Failed, relay.Aborted:
		return spans.Ending{Outcome: "failed", Status: http.StatusInternalServerError}
	}
	return spans.Ending{Outcome: "unknown", Status: http.StatusGatewayTimeout}
}
