package kv

import (
	"context"
	"iter"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A follower keeps a copy of a table. It scans each slot once, and from then on reads the change log of the slot's
// shard. A shard logs a table's changes only while somebody follows it.

const (
	// FollowFormat is the first in which a shard can log changes.
	FollowFormat = 5
	// ChangesKept is how long a change stays in the log. A follower that is away for longer scans again.
	ChangesKept = time.Minute
	// FollowedFor is how long a shard goes on logging a table that nobody asks for.
	FollowedFor = 10 * time.Minute
)

// OpFollow gives one Followed for each Following, all read from one state of the shard.
const OpFollow = rpc.Op[[]Following, []Followed](80)

// A Following asks a shard for what has changed in a table.
type Following struct {
	Table string
	// Cursor is that of the shard's last reply, or 0.
	Cursor uint64
	// Scan has the slots that the follower lacks, in order.
	Scan []Span `cbor:",omitempty"`
}

// Followed is the reply to a Following.
type Followed struct {
	Cursor uint64
	// Behind means that the log goes on after Cursor.
	Behind bool `cbor:",omitempty"`
	// Serves has the shard's slots, and Broken those of them whose changes since the last cursor are not all known.
	Serves []Span
	Broken []Span `cbor:",omitempty"`
	// Changes has the present state of each record that has changed. Rows has every record of the slots Scanned.
	Changes Changes `cbor:",omitempty"`
	Rows    Changes `cbor:",omitempty"`
	Scanned Span    `cbor:",omitzero"`
	// Instant is that of the state.
	Instant Instant
}

// A Change is the state of one record. A transaction that has locked it may have committed another.
type Change struct {
	// Value is nil if there is no record.
	Name, Value []byte
	Lock        LockAge
}

// A LockAge says when a record was locked, and so when its value is last known to have been the true one.
type LockAge uint8

// The ages.
const (
	Unlocked      LockAge = iota
	LockedLately          // since the follower last had all of its slot's changes
	LockedEarlier         // at any time
)

// Changes is a list of them, encoded.
type Changes []byte

// With appends a change.
func (list Changes) With(c Change) Changes {
	return append(field.AppendBytes(field.AppendBytes(list, c.Name), c.Value), byte(c.Lock))
}

// All ends early in a list that is not Valid.
func (list Changes) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for in := field.Read(list); in.More(); {
			if c := readChange(&in); in.Failed() || !yield(c) {
				return
			}
		}
	}
}

// Valid reports whether the list is well formed, and within the limits on records.
func (list Changes) Valid() bool {
	in := field.Read(list)
	for in.More() {
		if c := readChange(&in); len(c.Name) > MaxName || len(c.Value) > MaxValue {
			return false
		}
	}
	return !in.Failed()
}

func readChange(in *field.Reader) Change {
	return Change{Name: in.Bytes(), Value: in.Bytes(), Lock: LockAge(in.Int(int(LockedEarlier)))}
}

// Follow calls OpFollow at a shard of the client's map.
func (c *Client) Follow(ctx context.Context, shard int, tables []Following) ([]Followed, error) {
	links := c.routes.Load().links
	if shard >= len(links) {
		return nil, outcome.Refused("store: %w", ErrNoShards)
	}
	replies, err := repeat(ctx, links[shard], OpFollow, tables)
	valid := len(replies) == len(tables)
	for _, reply := range replies {
		valid = valid && reply.Changes.Valid() && reply.Rows.Valid()
	}
	if err == nil && !valid {
		err = field.ErrMalformed
	}
	return replies, err
}

// Committed is Get for a caller that may hold locks, and so must not wait for any. It does not see the caller's own writes.
func Committed(ctx context.Context, s Store, key Key) (Record, error) {
	locks, err := locksOn(ctx, s, key)
	if err == nil {
		err = Clear(ctx, s, locks)
	}
	if err != nil {
		return Record{}, outcome.Refused("%s", err.Error()) // It has written nothing of the caller's.
	}
	return Peek(ctx, s, key)
}
