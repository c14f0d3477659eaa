package embedded

import (
	"context"
	"math"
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

// Range first sorts the rows that are in memory. An ordinary reader searches them
// all in each call, and counts on their being stored soon, which a snapshot never sees.
func (s *snapshot) Range(from, to string, limit, size int) ([]engine.Row, error) {
	if s.held.layers != nil {
		sorted := s.changes("", string([]byte{replica.Reserved}), math.MaxInt32)
		s.pending, s.held.layers = []*proposal{{rows: sorted.rows, drops: sorted.dropped}}, nil
	}
	return s.reader.Range(from, to, limit, size)
}

func (s *snapshot) Close() {
	if s.reader != nil {
		s.close()
	}
}
