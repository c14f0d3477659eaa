package scratch

import (
	"cmp"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// maxUndoBytes bounds what a real request carries back.
const maxUndoBytes = 64 << 10

// The reasons why a request's writes cannot be undone.
const (
	undoUnknown  Cause = "what its writes replaced is not known"
	undoTooLarge Cause = "its writes replace over 64 KiB"
)

// An Undo says what a real request's writes replaced, so that its copies can start from the data as it was.
//
// It holds only what the store has confirmed. If anything is missing it has a gap, and no copy is given any data. A nil Undo records nothing.
type Undo struct {
	mu sync.Mutex
	// writes are in the order in which they began.
	writes []*Write
	bytes  int
	gap    Cause
}

// A Write is one of a real request. Its methods do nothing if it is nil.
type Write struct {
	undo *Undo
	key  kv.Key
	// txn is 0 unless the write lasts only if that transaction commits.
	txn uint64
	// former is nil if there was no record. Added is for a counter.
	former []byte
	added  int64
	// void is set if it has changed nothing.
	known, void bool
}

// Begin notes a write that is about to be made, in a transaction unless txn is 0. It is a gap until it is told its result.
func (u *Undo) Begin(key kv.Key, txn uint64) *Write {
	if u == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	w := &Write{undo: u, key: key, txn: txn}
	u.add(w)
	return w
}

func (u *Undo) add(w *Write) {
	if u.count(len(w.key.Space) + len(w.key.Name) + len(w.former)); u.gap == "" {
		u.writes = append(u.writes, w)
	}
}

func (u *Undo) count(bytes int) {
	if u.bytes += bytes; u.bytes > maxUndoBytes {
		u.gap = undoTooLarge
	}
}

// Replaced says that the store has made the write over former, which must not change.
func (w *Write) Replaced(former []byte) {
	w.end(func() {
		w.former = former
		w.undo.count(len(former))
	})
}

// Added says that the write has given to a counter, or taken if the amount is negative.
func (w *Write) Added(amount int64) { w.end(func() { w.added = amount }) }

// Void says that the write has changed nothing.
func (w *Write) Void() { w.end(func() { w.void = true }) }

func (w *Write) end(note func()) {
	if w != nil {
		w.undo.mu.Lock()
		defer w.undo.mu.Unlock()
		w.known = true
		note()
	}
}

// Decide says whether a transaction has committed.
func (u *Undo) Decide(txn uint64, committed bool) {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, w := range u.writes {
		if w.txn == txn {
			w.txn, w.void = 0, w.void || !committed
		}
	}
}

// Lose says that the request may have made writes of which u will not hear.
func (u *Undo) Lose() {
	if u != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.gap = cmp.Or(u.gap, undoUnknown)
	}
}

// Append encodes u.
func (u *Undo) Append(buf []byte) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.gap == "" && !slices.ContainsFunc(u.writes, func(w *Write) bool { return !w.void }) {
		return buf
	}
	buf = field.AppendBytes(buf, string(u.gap))
	for _, w := range u.writes {
		if u.gap == "" && !w.void {
			buf = field.AppendBytes(field.AppendUints(w.key.Append(buf), w.txn, uint64(w.added), field.Flags(w.known)), w.former)
		}
	}
	return buf
}

// Len is for Merge.
func (u *Undo) Len() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.writes)
}

// Merge adds what Append has encoded for a call, which began when u had the given Len.
func (u *Undo) Merge(encoded []byte, began int) {
	if len(encoded) == 0 {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	in, beside := field.Read(slices.Clone(encoded)), u.writes[began:]
	for u.gap = cmp.Or(u.gap, Cause(in.Bytes())); in.More(); {
		w := &Write{undo: u, key: kv.ReadKey(&in), txn: in.Uint(), added: int64(in.Uint())}
		in.Flags(&w.known)
		w.former = in.Bytes()
		// Either of two writes that ran side by side may have replaced the other's value, which was then never committed.
		if !w.key.IsCounter() && slices.ContainsFunc(beside, func(other *Write) bool { return other.key == w.key && !other.void }) {
			u.gap = cmp.Or(u.gap, undoUnknown)
		}
		u.add(w)
	}
	if in.End() != nil {
		u.gap = undoUnknown
	}
}

// undone is the sum of an Undo.
type undone struct {
	// records has what the first write of each replaced, and added the gives to each counter less the takes.
	records map[kv.Key][]byte
	added   map[kv.Key]int64
	// spaces has those of both.
	spaces map[string]bool
	gap    Cause
}

// sumUp is given the encoded Undo of a whole request. The only transaction that is undecided there is that of an Atomic route.
func sumUp(encoded []byte, routeCommitted bool) undone {
	var u Undo
	u.Merge(encoded, 0)
	sum := undone{map[kv.Key][]byte{}, map[kv.Key]int64{}, map[string]bool{}, u.gap}
	for _, w := range slices.Backward(u.writes) {
		switch {
		case w.txn != 0 && !routeCommitted:
			continue
		case !w.known:
			sum.gap = cmp.Or(sum.gap, undoUnknown)
		case w.key.IsCounter():
			sum.added[w.key] += w.added
		default:
			sum.records[w.key] = w.former
		}
		sum.spaces[w.key.Space] = true
	}
	return sum
}
