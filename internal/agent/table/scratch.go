package table

import (
	"context"

	"github.com/placewell/placewell/internal/store/scratch"
)

// UndoKey is the context key of the *scratch.Undo of a request that is to be copied.
type UndoKey struct{}

// undoOf returns nil for any other work.
func undoOf(ctx context.Context) *scratch.Undo {
	undo, _ := ctx.Value(UndoKey{}).(*scratch.Undo)
	return undo
}

// Over returns a session for a copy of a request. It has the tables and the policy of s, and none of the records that s has seen.
// It reads copied tables from its store too, so that all copies of a request see the same data.
func (s *Session) Over(config Config) *Session {
	over := &Session{config: config, declared: s.declared, pipelines: map[pipelineKey]*pipeline{}}
	over.policy.Store(s.policy.Load())
	over.SetVersion(config.Version)
	over.ctx, over.cancel = context.WithCancel(context.Background())
	return over
}

// stopCopy stops the session's work, if that is a copy of a request.
func (s *Session) stopCopy(ctx context.Context, cause scratch.Cause) {
	if store, ok := s.config.Store.(*scratch.Client); ok {
		store.Stop(ctx, cause)
	}
}
