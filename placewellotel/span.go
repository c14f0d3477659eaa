package placewellotel

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/placewell/placewell/internal/agent/spans"
)

// maxTraceState is the length beyond which the W3C lets a tracestate be cut. A
// longer one is left out.
const maxTraceState = 512

// span implements spans.Span. Its context holds nothing but the current span.
type span struct {
	context.Context
	// own is nil if the work only passes on a trace that is not sampled.
	own     trace.Span
	encoded atomic.Pointer[string]
}

func (s *span) Sampled() bool { return trace.SpanContextFromContext(s.Context).IsSampled() }

func (s *span) Encode() string {
	if encoded := s.encoded.Load(); encoded != nil {
		return *encoded
	}
	var c carrier
	propagation.TraceContext{}.Inject(s.Context, &c)
	encoded := c.parent
	if c.state != "" && len(c.state) <= maxTraceState {
		encoded += " " + c.state
	}
	s.encoded.Store(&encoded)
	return encoded
}

func (s *span) End(end spans.Ending) {
	if s.own == nil {
		return
	}
	defer s.own.End()
	if !s.own.IsRecording() {
		return
	}
	s.own.SetAttributes(attribute.String("placewell.outcome", end.Outcome))
	if end.Status != 0 {
		s.own.SetAttributes(attribute.Int("http.response.status_code", end.Status))
	}
	if end.Err != nil {
		s.own.SetStatus(codes.Error, end.Err.Error())
	} else if end.Status >= http.StatusInternalServerError {
		s.own.SetStatus(codes.Error, "")
	}
}

// continued returns a context in the trace that from names, if it names one.
func continued(from propagation.TextMapCarrier) context.Context {
	c := carrier{parent: from.Get(parentKey), state: from.Get(stateKey)}
	if len(c.state) > maxTraceState {
		c.state = ""
	}
	return propagation.TraceContext{}.Extract(context.Background(), &c)
}

const parentKey, stateKey = "traceparent", "tracestate"

// carrier holds the two W3C headers, without the cost of a map.
type carrier struct{ parent, state string }

func decode(encoded string) *carrier {
	parent, state, _ := strings.Cut(encoded, " ")
	return &carrier{parent, state}
}

func (c *carrier) Keys() []string { return []string{parentKey, stateKey} }

func (c *carrier) Get(key string) string {
	if key == parentKey {
		return c.parent
	}
	return c.state
}

func (c *carrier) Set(key, value string) {
	if key == parentKey {
		c.parent = value
	} else {
		c.state = value
	}
}
