package replica

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
)

// A Buffer is a Machine that holds the effects of commands in memory, and gives
// them to the database in bulk. Its Apply gets no batch, and its readers must lay
// what it holds over State. It holds nothing when it is restored.
type Buffer interface {
	Machine
	// Full reports whether it is time for Seal.
	Full() bool
	// Seal sets aside the effects that it holds. Write and then stored are called
	// before the next Seal, but beside Apply. Once stored is, State shows them.
	Seal() (write func(*pebble.Batch) error, stored func())
}

// bufferState is the replica's side of a Buffer. A crash loses what that holds
// together with its checkpoint, so the log replays it.
type bufferState struct {
	buffer Buffer // nil for any other Machine

	// storing has a value from a Seal until its effects are stored. It is no mutex,
	// since its holder sleeps, and synctest's clock stops for a mutex's waiters.
	storing chan struct{}
	mu      sync.Mutex // held to call the buffer, and taken second
	at      consensus.Checkpoint
	any     bool // at is not sealed yet
}

// applyHeld applies commands to the buffer. It waits for the database only if the
// buffer fills again before its last contents are stored.
func (g *Group) applyHeld(a *consensus.Apply) error {
	h := &g.bufferState
	h.mu.Lock()
	err := g.execute(nil, a)
	h.at, h.any = a.Checkpoint, err == nil
	full := h.buffer.Full()
	h.mu.Unlock()
	if err == nil && full {
		store := g.seal()
		g.users.Go(func() { _ = store() })
	}
	return err
}

// storeHeld returns once the database shows all that was applied before the call.
func (g *Group) storeHeld() error {
	if g.bufferState.buffer == nil {
		return nil
	}
	return g.seal()()
}

// seal returns a function that must be called to store what was sealed. Its
// error also stops the replica, since later effects would leave a gap.
func (g *Group) seal() (store func() error) {
	h := &g.bufferState
	h.storing <- struct{}{}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.any || g.ctx.Err() != nil {
		<-h.storing
		return g.ctx.Err
	}
	at := h.at
	write, stored := h.buffer.Seal()
	h.any = false
	return func() error {
		defer func() { <-h.storing }()
		batch := g.db.NewBatch()
		defer batch.Close()
		err := write(batch)
		if err == nil {
			err = statedb.Commit(batch, at)
		}
		if err != nil {
			g.stop(fmt.Errorf("storing the state through entry %d: %w", at.Index, err))
			return err
		}
		stored()
		return nil
	}
}
