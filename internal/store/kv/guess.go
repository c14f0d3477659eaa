package kv

import (
	"crypto/sha256"
	"encoding/binary"
)

// A writer that loses wants only something to write on next. So a shard can
// answer it without waiting for a commit, with a record that may never be committed.
// Another leader may then give that revision to another value. So a guess names
// the value too, by a digest that stands in for the revision.
//
// No revision reaches guessBit.
const guessBit = 1 << 63

// Guess returns r as a guess. A write on its Revision wins only over r itself.
func (r Record) Guess() Record {
	digest := sha256.Sum256(r.Value)
	r.Revision = guessBit | (binary.BigEndian.Uint64(digest[:]) ^ r.Revision)
	return r
}

// InFlight returns a guess at the record that the caller's own unanswered write of
// value will make. A write on its Revision wins only over a record with that value.
// A shard also requires that it remember this client writing that record, so that
// a write which comes late cannot win because the value has come back.
func InFlight(value []byte) Record { return Record{Value: value}.Guess() }

// Follows reports whether w was made on InFlight(r.Value).
func (w *Write) Follows(r Record) bool {
	return w.OnGuess() && r.Revision != 0 && w.If == InFlight(r.Value).Revision
}

// Guessed reports whether r may never have been stored.
func (r Record) Guessed() bool { return r.Revision&guessBit != 0 }

// OnGuess reports whether Matches and Follows need the record's Value.
func (w *Write) OnGuess() bool { return w.If&guessBit != 0 }

// Matches reports whether w may replace r, whoever wrote it.
func (w *Write) Matches(r Record) bool {
	return w.Always || w.If == r.Revision || w.OnGuess() && r.Revision != 0 && w.If == r.Guess().Revision
}
