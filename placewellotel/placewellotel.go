// Package placewellotel gives a program OpenTelemetry traces. A program that does
// not import it links no OpenTelemetry.
//
//	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter))
//	placewell.Main(placewellotel.Trace(provider, booking.Module, inventory.Module)...)
//
// A request continues the trace in its W3C traceparent header, or starts one. Each
// call in a sampled trace gets a span, wherever it runs, and one that leaves its
// process gets a second, from the process that serves it. The context of a handler
// or method holds the span, so spans of your own and of instrumented libraries
// join the trace. Baggage does not travel; placewell.WithMetadata does.
package placewellotel

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/spans"
)

const flushTimeout = 5 * time.Second

// Trace returns copies of modules that make the whole program report to provider.
// If provider has a method ForceFlush, as the SDK's does, a stopping process calls it.
func Trace(provider trace.TracerProvider, modules ...placewell.Module) []placewell.Module {
	t := &tracer{provider, provider.Tracer("github.com/placewell/placewell")}
	traced := make([]placewell.Module, len(modules))
	for i, m := range modules {
		if m != nil {
			traced[i] = new(*m)
			traced[i].Tracer = t
		}
	}
	return traced
}

type tracer struct {
	provider trace.TracerProvider
	spans    trace.Tracer
}

var asServer = trace.WithSpanKind(trace.SpanKindServer)

// Request dates the span back by the gateway's wait, which needs no common clock.
func (t *tracer) Request(work spans.Work, r *http.Request, waited time.Duration) spans.Span {
	now := time.Now()
	arrived := trace.WithTimestamp(now.Add(-waited))
	path := work.Name[max(0, strings.IndexByte(work.Name, '/')):]
	parent := continued(&carrier{parent: strings.Join(r.Header.Values(parentKey), ","), state: strings.Join(r.Header.Values(stateKey), ",")})
	s := t.start(parent, work, asServer, arrived,
		trace.WithAttributes(attribute.String("http.request.method", r.Method), attribute.String("http.route", path)))
	if s.Sampled() {
		_, gateway := t.spans.Start(s.Context, "gateway", arrived)
		gateway.End(trace.WithTimestamp(now))
	}
	return s
}

func (t *tracer) Call(ctx context.Context, work spans.Work) spans.Span {
	switch parent := trace.SpanContextFromContext(ctx); {
	case parent.IsSampled():
		return t.start(ctx, work)
	case parent.IsValid():
		return &span{Context: trace.ContextWithSpanContext(context.Background(), parent)}
	}
	return nil
}

func (t *tracer) Serve(work spans.Work, encodedParent string) spans.Span {
	parent := continued(decode(encodedParent))
	if !trace.SpanContextFromContext(parent).IsSampled() {
		s := &span{Context: parent}
		s.encoded.Store(&encodedParent)
		return s
	}
	return t.start(parent, work, asServer)
}

func (t *tracer) start(parent context.Context, work spans.Work, options ...trace.SpanStartOption) *span {
	_, own := t.spans.Start(parent, work.Name, options...)
	if own.IsRecording() {
		own.SetAttributes(attribute.String("placewell.module", work.Module), attribute.Int64("placewell.version", int64(work.Version)))
	}
	// The caller's other values must not reach a method that happens to be local.
	return &span{Context: trace.ContextWithSpan(context.Background(), own), own: own}
}

func (t *tracer) Flush() {
	if provider, ok := t.provider.(interface{ ForceFlush(context.Context) error }); ok {
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		if err := provider.ForceFlush(ctx); err != nil {
			slog.Warn("the last spans were not exported", "error", err)
		}
	}
}
