package store

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/shard"
)

// This file keeps a PostgreSQL shard's record of its synchronous standbys. Package shard gives the invariant.

var (
	errUnrecorded = outcome.Refused("the database's synchronous standbys have changed, and this server has yet to record that")
	errFenced     = outcome.Refused("the database has dropped a synchronous standby, and this server waits until the managers have logged that")
)

// fenced returns the refusal of a server that may confirm nothing under the database's present standbys, or nil.
func (e evidence) fenced(v *shard.View) error {
	switch fence, current := v.Fence(); {
	case !current:
		return errUnrecorded
	case !fence.After(e.Fence):
		return nil
	case fence.After(e.own):
		// The managers may be told only of a commit that the standbys have, and a row is visible before they do.
		return errUnrecorded
	}
	return errFenced
}

// recordStandbys commits a batch that has the record and no request.
func (s *server) recordStandbys(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	h := &s.history
	known := h.evidence()
	txn, err := s.begin(ctx)
	if err != nil {
		return err
	}
	batch := shard.NewBatch(txn, nil)
	if err := h.check(batch, known); !errors.Is(err, errUnrecorded) {
		txn.Abort()
		return nil // Something has changed, and the next batch finds out what.
	}
	batch.RecordStandbys()
	changes, _, err := batch.Finish()
	if err != nil {
		txn.Abort()
		return err
	}
	h.committing.Lock()
	defer h.committing.Unlock()
	committed := make(chan error, 1)
	txn.Commit(changes, func(err error) { committed <- err })
	if err := <-committed; err != nil {
		return err
	}
	return h.note(batch.Mark())
}
