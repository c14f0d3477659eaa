// Package kv is the client's side of the store: linearizable records that are
// read and conditionally replaced one at a time. It links no engine.
package kv

import (
	"context"
	"time"
)

// Key names a record. Space is a table, or the request ledger.
type Key struct{ Space, Name string }

// Record is what the store holds for a key.
type Record struct {
	// Revision is 0 if there is no record. A key's revisions are never reused.
	Revision uint64
	Value    []byte
	// Age is at most the true time since the record was written. It is kept
	// only for records that expire.
	Age time.Duration
}

// Write replaces or deletes a record.
type Write struct {
	Key Key
	// If is the revision that the record must have, unless Always is set.
	If     uint64
	Always bool
	Value  []byte
	Delete bool
	// Version is the writer's. A shard refuses one below its floor, except 0.
	Version uint64
	Expiry  Expiry
}

// Expiry limits how long a record is kept. The zero value keeps it for ever.
type Expiry struct {
	// After TrimAfter, if it is set, only the first TrimTo bytes remain.
	TrimAfter   time.Duration
	TrimTo      int
	DeleteAfter time.Duration
}

// Store is the shared data of a cluster. Every error matches either
// outcome.ErrRefused or, from Swap alone, outcome.ErrUnknown.
type Store interface {
	// Get reads a record.
	Get(ctx context.Context, key Key) (Record, error)
	// Swap applies w at most once. It returns the new revision and true, or the
	// record that is there instead and false.
	Swap(ctx context.Context, w Write) (Record, bool, error)
	// Scan visits every record that is in space for the whole scan.
	Scan(ctx context.Context, space string, visit func(name string, r Record) error) error
}

// Map says which shard holds each key.
type Map struct{}
