package postgres

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/store/engine"
)

// A snapshot is a long transaction that only reads. PostgreSQL fixes its state at
// its first query of any kind, so until Pin it holds a connection and sends nothing.
type snapshot struct{ *txn }

// Snapshot implements engine.Engine.
func (e *Engine) Snapshot(ctx context.Context) (engine.Snapshot, error) {
	t, err := e.begin(ctx, "REPEATABLE READ READ ONLY")
	if err != nil {
		return nil, err
	}
	t.unsent.Queue(fmt.Sprintf("SET LOCAL idle_in_transaction_session_timeout = %d", 2*engine.SnapshotIdle.Milliseconds()))
	return snapshot{t}, nil
}

// Pin sees the last commit, since the running transaction has the lock.
func (s snapshot) Pin(ctx context.Context) error {
	defer func(reading context.Context) { s.ctx = reading }(s.ctx)
	s.ctx = ctx
	return s.send()
}

// Close keeps the connection for others, though the snapshot's own context has ended.
func (s snapshot) Close() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), connectTimeout)
	defer cancel()
	s.ctx = ctx
	s.Abort()
}
