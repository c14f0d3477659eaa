package embedded

import (
	"context"
	"slices"

	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine"
)

// A snapshot is a reader that stays open. Pebble keeps the files that it needs.
type snapshot struct {
	*reader
	of *Engine
}

// Snapshot implements engine.Engine.
func (e *Engine) Snapshot(context.Context) (engine.Snapshot, error) {
	if status, _ := e.group.Status(); !status.Leading {
		return nil, &replica.NotLeader{Leader: status.Leader}
	}
	return &snapshot{of: e}, nil
}

// Pin lays the transaction's own proposals over the applied state. If that has
// anything else by now, the transaction cannot commit.
func (s *snapshot) Pin(context.Context) (err error) {
	s.reader, err = s.of.newReader(slices.Clone(s.of.chain.pending))
	return err
}

func (s *snapshot) Close() {
	if s.reader != nil {
		s.close()
	}
}
