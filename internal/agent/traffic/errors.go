package traffic

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// Errors counts the finished runs of a node that failed. A run is counted here before its edge
// counts it as finished, so a reader that takes the edges first never sees it as a success.
type Errors struct {
	all, own atomic.Uint64
	// keys has one bit, chosen by a hash, for each key that has failed since the last Take.
	keys atomic.Uint64
}

// Count counts a failed run. Its failure is its own unless an earlier call had failed.
func (e *Errors) Count(own bool) {
	e.all.Add(1)
	if own {
		e.own.Add(1)
	}
}

// NoteKey notes the key of a failed run.
func (e *Errors) NoteKey(key string) { e.keys.Or(1 << (xxhash.Sum64String(key) % 64)) }

// Take returns the counts since the process began, and the bits of the keys since the last Take.
func (e *Errors) Take() (all, own, keys uint64) {
	if e.keys.Load() != 0 {
		keys = e.keys.Swap(0)
	}
	return e.all.Load(), e.own.Load(), keys
}
