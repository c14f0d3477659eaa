package scratch

import (
	"sync"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// maxUndoBytes bounds what a real request carries back. A record that does not fit is left out.
const maxUndoBytes = 64 << 10

// An Undo says what a real request's writes replaced, so that its copies can start from the data as it was.
//
// It may be incomplete. Every copy of the request starts from the same Undo, so a gap can make them
// all take another path than the real request did, but cannot make them differ. A nil Undo records nothing.
type Undo struct {
	mu      sync.Mutex
	records map[kv.Key]*Former
	// added is the sum of the gives to each counter, less the takes.
	added map[kv.Key]int64
}

// A Former is a record as the request first found it.
type Former struct {
	undo *Undo
	// value is nil if there was no record.
	value   []byte
	written bool
}

// Read notes a record that the request may go on to write. The value is nil if there is none, and must not change.
func (u *Undo) Read(key kv.Key, value []byte) {
	if u != nil {
		u.note(key, value, false)
	}
}

// Write notes a write. If the request has not met the key before, the record is taken to be absent, and the result can correct that.
func (u *Undo) Write(key kv.Key) *Former {
	if u == nil {
		return nil
	}
	return u.note(key, nil, true)
}

// note returns nil if the key was noted before.
func (u *Undo) note(key kv.Key, value []byte, written bool) *Former {
	u.mu.Lock()
	defer u.mu.Unlock()
	if known := u.records[key]; known != nil {
		known.written = known.written || written
		return nil
	}
	if u.records == nil {
		u.records = map[kv.Key]*Former{}
	}
	u.records[key] = &Former{u, value, written}
	return u.records[key]
}

// Was sets the value that the write replaces. A write that is tried again calls it again. It does nothing if f is nil.
func (f *Former) Was(value []byte) {
	if f != nil {
		f.undo.mu.Lock()
		defer f.undo.mu.Unlock()
		f.value = value
	}
}

// Add notes a give to a counter, or a take if the amount is negative.
func (u *Undo) Add(key kv.Key, amount int64) {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.added == nil {
		u.added = map[kv.Key]int64{}
	}
	u.added[key] += amount
}

// Append encodes the keys that were written.
func (u *Undo) Append(buf []byte) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	end := len(buf) + maxUndoBytes
	for key, amount := range u.added {
		if len(buf) < end {
			buf = field.AppendUints(key.Append(buf), uint64(amount))
		}
	}
	for key, former := range u.records {
		if former.written && len(buf)+len(former.value) < end {
			buf = field.AppendBytes(key.Append(buf), former.value)
		}
	}
	return buf
}

// Merge adds what Append has encoded, as work that came after that which u has.
func (u *Undo) Merge(encoded []byte) {
	for in := field.Read(append([]byte(nil), encoded...)); in.More(); {
		if key := kv.ReadKey(&in); key.IsCounter() {
			u.Add(key, int64(in.Uint()))
		} else {
			u.note(key, in.Bytes(), true)
		}
	}
}
