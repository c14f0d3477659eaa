package placewell

import (
	"context"
	"log/slog"
	"time"

	"github.com/placewell/placewell/internal/agent"
)

// Version returns the number of the version that runs ctx's work, or 0 if ctx
// does not come from the runtime. A rollback can give a Resumable module a new number.
func Version(ctx context.Context) uint64 { return agent.Version(ctx) }

// OlderVersionsGone reports whether no older version can run any more. Until
// then, write to your own database only what the older version can read.
func OlderVersionsGone(ctx context.Context) bool { return agent.OlderVersionsGone(ctx) }

// RequestID returns the ID of the request that ctx works for, in any module that it calls,
// or "" outside a request. The client has it in the header Placewell-Request-Id, and
// `placewell why` takes it. A client can choose it, so it may not be unique.
func RequestID(ctx context.Context) string { return agent.RequestID(ctx) }

// Logger returns slog's default logger, with the version, ctx's module and any request's ID.
func Logger(ctx context.Context) *slog.Logger { return agent.Logger(ctx) }

// Draining returns a channel that is closed when open-ended work in ctx's module
// should finish, because its version has been replaced or its replica is moving.
// Server-sent events and WebSockets need not watch it: their ctx ends 3 s later.
// Where many such streams are open, each is told in its turn, within 45 s.
// After a rollback a Resumable module may serve again, and new work gets a new channel.
func Draining(ctx context.Context) <-chan struct{} { return agent.Draining(ctx) }

// Heartbeat promises that a Job or Background function will call Heartbeat again, or return, within
// the given time. If it does not, its ctx ends and it is started again, as after an error, even though
// its goroutine may still be there. A time of 0 withdraws the promise. Elsewhere it does nothing.
func Heartbeat(ctx context.Context, within time.Duration) { agent.Heartbeat(ctx, within) }

// WithMetadata returns a context whose calls, and the calls that they make, carry
// a value under key. A call may carry 16 KiB of metadata.
func WithMetadata(ctx context.Context, key, value string) context.Context {
	return agent.WithMetadata(ctx, key, value)
}

// Metadata returns the value that a caller set with WithMetadata, or "".
func Metadata(ctx context.Context, key string) string { return agent.Metadata(ctx, key) }
