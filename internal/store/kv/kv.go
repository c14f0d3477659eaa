// Package kv is the client's side of the store: linearizable records that are
// read and conditionally replaced one at a time. It links no engine.
package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
)

// The limits on a record.
const (
	MaxSpace  = 255
	MaxName   = 1024
	MaxValue  = 1 << 20
	MaxExpiry = 10 * 365 * 24 * time.Hour
)

// Causes of a refusal that trying again at once will not cure. Each also
// matches outcome.ErrRefused.
var (
	ErrInvalid = outcome.Refused("invalid store request")
	ErrFenced  = outcome.Refused("the writer's version is below the store's floor")
	ErrFull    = outcome.Refused("the store's disk is full")
	// ErrDismissed refuses a write whose Holder has been dismissed.
	ErrDismissed = outcome.Refused("the write belongs to an import or a run of a job that another has taken over")
)

// ErrBadMap marks a change to the shard map that can never succeed.
var ErrBadMap = errors.New("bad shard map")

// Key names a record. Space is a table, or the request ledger.
type Key struct{ Space, Name string }

// Record is what the store holds for a key.
type Record struct {
	// Revision is 0 if there is no record. A key's revisions are never reused. They
	// rise, except that they may fall when the store loses writes in a recovery.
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
	Delete bool
	Value  []byte
	// Version is the writer's. A shard refuses one below its floor, except 0.
	Version uint64
	// Holder, if set, is a random number that names the run of a job to which the write belongs. It needs a Permit.
	Holder uint64
	// Lease, if set, is the writer's. No copy of the write is sent once that has lapsed.
	Lease  Lease
	Expiry Expiry
	// Work is about how long a writer with Queue will compute before it is back. Its turn is the longer for that.
	Work time.Duration
	// Queue says that the writer will write again at once if it loses. Such
	// writers of one key take turns: the shard keeps the others waiting until the
	// loser is back, or for a few milliseconds if it does not come. Turns give
	// fairness only. A loser must still expect to lose again.
	Queue bool
	// Guess lets a loser be answered sooner, with a Record that is Guessed.
	Guess bool
}

// Expiry limits how long a record is kept. The zero value keeps it for ever.
type Expiry struct {
	// After TrimAfter, if it is set, only the first TrimTo bytes remain. A new Generation trims the record at once.
	TrimAfter   time.Duration
	TrimTo      int
	DeleteAfter time.Duration
}

// Store is the shared data of a cluster. Every error matches either
// outcome.ErrRefused or, from Swap, Step and Dismiss alone, outcome.ErrUnknown.
type Store interface {
	// Get reads a record.
	Get(ctx context.Context, key Key) (Record, error)
	// Swap applies w at most once. It returns the new revision and true, or the
	// record that is there instead and false; unless it is Guessed, that is as good
	// as a Get. A winner gets no Value back, and revision 0 after a delete. Swap keeps
	// no reference to w.Value, and a returned Value is the caller's own.
	Swap(ctx context.Context, w Write) (Record, bool, error)
	// Step is what the methods of Txn are made of. It waits while it is blocked, and its verdict is OK, Lost or Own.
	Step(ctx context.Context, w Write, s Step) (Answer, error)
	// Dismiss returns nil once no write with the given Holder can be applied any more.
	Dismiss(ctx context.Context, holder uint64) error
	// Scan visits every record that is in space for the whole scan, once, in order of slot
	// and name. An error from visit ends it and is returned as it is.
	Scan(ctx context.Context, space string, visit func(name string, r Record) error) error
	// List reads one page of a Scan, which may be empty before the end.
	List(ctx context.Context, from Listing) (Page, error)
	// Tend does a chore. After an error, any part of it may have been done.
	Tend(ctx context.Context, chore Chore) (Page, error)
	// Map returns the latest map that is known, or nil.
	Map() *Map
}

// Validate reports whether k is within the limits.
func (k Key) Validate() error {
	switch {
	case k.Space == "" || len(k.Space) > MaxSpace:
		return fmt.Errorf("%w: a table's name must have 1 to %d bytes, not %d", ErrInvalid, MaxSpace, len(k.Space))
	case len(k.Name) > MaxName:
		return fmt.Errorf("%w: a key of %d bytes is over the limit of %d", ErrInvalid, len(k.Name), MaxName)
	case k.Pinned() && k.Name != "" && len(k.Name) < pinSize:
		return fmt.Errorf("%w: a key of %s must begin with its slot", ErrInvalid, k.Space)
	}
	return nil
}

// Validate reports whether w is within the limits.
func (w *Write) Validate() error {
	e := w.Expiry
	switch {
	case len(w.Value) > MaxValue:
		return fmt.Errorf("%w: a value of %d bytes is over the limit of %d", ErrInvalid, len(w.Value), MaxValue)
	case e.TrimTo < 0 || min(e.TrimAfter, e.DeleteAfter) < 0 || max(e.TrimAfter, e.DeleteAfter) > MaxExpiry:
		return fmt.Errorf("%w: expiry %+v is negative or over %v", ErrInvalid, e, MaxExpiry)
	}
	if line, commanded := w.Key.CommandedLine(); commanded {
		return cmp.Or(w.Key.Validate(), line.validate(w))
	}
	return w.Key.Validate()
}

// Fenced reports whether a shard with the given version floor refuses w.
func (w *Write) Fenced(floor uint64) bool { return w.Version != 0 && w.Version < floor }

// At returns what is left of r at the given age.
func (e Expiry) At(r Record, age time.Duration) Record {
	switch {
	case e == Expiry{}:
		return r
	case e.DeleteAfter > 0 && age >= e.DeleteAfter:
		return Record{}
	case e.TrimAfter > 0 && age >= e.TrimAfter:
		r.Value = r.Value[:min(e.TrimTo, len(r.Value))]
	}
	r.Age = age
	return r
}
