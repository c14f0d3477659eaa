package agent

import (
	"context"
	"log/slog"
	"maps"

	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/store/scratch"
)

// maxMetadata is how many bytes of keys and values a call may carry.
const maxMetadata = 16 << 10

// metadata is immutable. A nil pointer holds nothing.
type metadata struct {
	values  map[string]string
	span    spans.Span
	sampled bool
	// holding has the only replicas of the processes that the calls have left, which may all be waiting for them.
	holding onlyReplicas
	// tally is nil unless it is the work of a task.
	tally table.Tally
	// undo is nil unless its request is to be copied.
	undo *scratch.Undo
}

type metadataKey struct{}

func metadataOf(ctx context.Context) *metadata {
	md, _ := ctx.Value(metadataKey{}).(*metadata)
	return md
}

func (md *metadata) all() map[string]string {
	if md == nil {
		return nil
	}
	return md.values
}

func (md *metadata) size() (n int) {
	for key, value := range md.all() {
		n += len(key) + len(value)
	}
	return n
}

// WithMetadata returns a context whose calls carry value under key.
func WithMetadata(ctx context.Context, key, value string) context.Context {
	md := &metadata{values: map[string]string{}, holding: metadataOf(ctx).held(), tally: metadataOf(ctx).taskTally(), undo: metadataOf(ctx).undoLog()}
	maps.Copy(md.values, metadataOf(ctx).all())
	md.values[key] = value
	return context.WithValue(ctx, metadataKey{}, md)
}

// Metadata returns the value that ctx carries under key.
func Metadata(ctx context.Context, key string) string { return metadataOf(ctx).all()[key] }

// Version returns the version that runs ctx's work, or 0.
func Version(ctx context.Context) uint64 {
	if f := frameOf(ctx); f != nil {
		return f.versionState().version
	}
	return 0
}

// OlderVersionsGone reports whether ctx's version has heard that it is alone.
func OlderVersionsGone(ctx context.Context) bool {
	f := frameOf(ctx)
	return f != nil && f.versionState().alone.Load()
}

// Logger returns the default logger, with the version, module and request of ctx.
func Logger(ctx context.Context) *slog.Logger {
	if f := frameOf(ctx); f != nil {
		if store := f.scope.agent.scratch(); store != nil && store.Stopped() {
			return slog.New(slog.DiscardHandler) // The errors that follow are the runtime's doing.
		}
		logger := f.scope.agent.logger(f.versionState(), f.at.Node.Module)
		if id := RequestID(f); id != "" {
			return logger.With("request_id", id)
		}
		return logger
	}
	return slog.Default()
}

// Draining returns a channel that is closed when ctx's replica should finish its
// open-ended work. It is nil if ctx has no replica.
func Draining(ctx context.Context) <-chan struct{} {
	f := frameOf(ctx)
	if f == nil {
		return nil
	}
	replica := f.scope.agent.host.Ending(f.at.Node.Module)
	if w := f.scope.request.exchange; w != nil && w.ending == replica {
		if turn := w.farewell.Load(); turn != nil {
			return (*turn).Done()
		}
	}
	return f.versionState().ending(replica).Done()
}
