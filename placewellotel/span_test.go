package placewellotel

import (
	"testing"

	"go.opentelemetry.io/otel/trace"

	"github.com/placewell/placewell/internal/agent/spans"
)

// A client chooses these headers, and they then travel with every call.
func FuzzTraceHeaders(f *testing.F) {
	f.Add("00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01", "a=b c, d=e")
	f.Fuzz(func(t *testing.T, parent, state string) {
		entered := &span{Context: continued(&carrier{parent, state})}
		encoded := entered.Encode()
		got, want := trace.SpanContextFromContext(continued(decode(encoded))), trace.SpanContextFromContext(entered)
		if len(encoded) > spans.MaxEncoded || !got.Equal(want) {
			t.Errorf("%+v travelled as %q, and arrived as %+v", want, encoded, got)
		}
	})
}
