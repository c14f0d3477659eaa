// Package spans is what the agent needs of a tracing library. It imports none, so
// that only a program that asks for traces links one.
package spans

import (
	"context"
	"net/http"
	"time"
)

// MaxEncoded is the most bytes that Span.Encode may give.
const MaxEncoded = 1 << 10

// Work is a request or a call.
type Work struct {
	// Name is a route's pattern, or a method's name.
	Name, Module string
	Version      uint64
}

// Tracer starts spans. It is used concurrently.
type Tracer interface {
	// Request starts the span of a request, which had been in its gateway for waited.
	Request(work Work, r *http.Request, waited time.Duration) Span
	// Call starts the span of a call, wherever it will run. It returns nil if ctx
	// is in no trace.
	Call(ctx context.Context, work Work) Span
	// Serve starts the span of a call that came from another process.
	Serve(work Work, encodedParent string) Span
	// Flush exports what has ended. It is called when the process stops.
	Flush()
}

// Span is the part of a trace that some work runs in.
type Span interface {
	// Value answers for the work's context.
	Value(key any) any
	// Sampled is false if calls in the span need no spans of their own.
	Sampled() bool
	// Encode gives the text from which Serve continues the trace.
	Encode() string
	End(Ending)
}

// Ending is how work ended.
type Ending struct {
	// Outcome is "done", "refused", "failed" or "unknown".
	Outcome string
	// Status is a request's HTTP status, and Err a call's error.
	Status int
	Err    error
}
