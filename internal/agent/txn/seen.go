package txn

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// The store takes a whole transaction for one writer, so its checks do not keep the transaction's goroutines from
// overwriting each other. Each scope therefore remembers what each of its goroutines last saw of a record.
//
// Invariant: a Put or Delete that follows a read replaces only the value that was read, or that its own goroutine has left there since.
// A call counts as work of the goroutine that makes it, in whichever process it runs. A goroutine that has not
// itself seen the record may have been handed the value, so it is held to the latest read in its scope.

var errLostChange = errors.New("the transaction wrote nothing, because a Put or Delete would have lost a change that another of its calls or goroutines " +
	"made after the record was read; use Update for a record that they share")

// A strand names a goroutine within a scope.
type strand = goroutine.Serial

// ownStrand is the goroutine that runs the scope's function.
const ownStrand strand = 0

// A digest stands for a record's value. It is zero for no record.
type digest [sha256.Size]byte

func digestOf(value []byte, exists bool) digest {
	if !exists {
		return digest{}
	}
	return sha256.Sum256(value)
}

// A sighting is what a strand last saw of a record.
type sighting struct {
	by    strand
	place int // in branch.keys
	// value is set by an operation before it ends, and so before the next on its key runs. It is guarded by branch.mu.
	value *digest
	// read says that it goes back to a Get of this strand.
	read bool
}

// The methods of Scope here need branch.mu.

func (s *Scope) currentStrand() strand {
	if s.goroutine.IsCurrent() {
		return ownStrand
	}
	return goroutine.CurrentSerial()
}

// sightingFor returns what a strand's write may rest on. Its value is nil if that is nothing.
func (s *Scope) sightingFor(by strand, place int) sighting {
	found := sighting{by: by, place: place}
	for _, seen := range s.seen {
		switch {
		case seen.place != place:
		case seen.by == by:
			return seen
		case seen.read || seen.by == ownStrand:
			found.value = seen.value
		}
	}
	return found
}

// sightingsFor is sightingFor of every record that has one.
func (s *Scope) sightingsFor(by strand) (all []sighting) {
	if len(s.seen) == 0 {
		return nil
	}
	for place := range s.keys {
		if seen := s.sightingFor(by, place); seen.value != nil {
			all = append(all, seen)
		}
	}
	return all
}

func (s *Scope) see(latest sighting) {
	s.seen = slices.DeleteFunc(s.seen, func(seen sighting) bool { return seen.by == latest.by && seen.place == latest.place })
	s.seen = append(s.seen, latest)
}

// inherit starts a scope with what its caller has seen.
func (s *Scope) inherit(callers []sighting) {
	for _, seen := range callers {
		s.inherited = append(s.inherited, sighting{place: seen.place, value: seen.value})
	}
	s.seen = slices.Clone(s.inherited)
}

// news returns what the scope's function has seen since it was called.
func (s *Scope) news() []sighting {
	return slices.DeleteFunc(s.sightingsFor(ownStrand), func(seen sighting) bool { return slices.Contains(s.inherited, seen) })
}

// adopt gives a strand the news of its call.
func (s *Scope) adopt(by strand, news []sighting) {
	for _, seen := range news {
		seen.by, seen.read = by, seen.read || s.sightingFor(by, seen.place).read
		s.see(seen)
	}
}

func (b *branch) appendSightings(buf []byte, all []sighting) []byte {
	buf = field.AppendUints(buf, uint64(len(all)))
	for _, seen := range all {
		buf = field.AppendBytes(b.keys[seen.place].Key.Append(buf), seen.value[:])
		buf = field.AppendUints(buf, field.Flags(seen.read))
	}
	return buf
}

func (b *branch) readSightings(in *field.Reader) (all []sighting) {
	for range in.Int(in.Left()) {
		seen := sighting{place: b.use(kv.ReadKey(in)), value: new(digest)}
		copy(seen.value[:], in.Bytes())
		in.Flags(&seen.read)
		all = append(all, seen)
	}
	return all
}

// expect binds a write that nobody waits for to what its goroutine has seen. The caller holds branch.mu.
func (op *Op) expect() {
	s := op.scope
	if !slices.ContainsFunc(s.seen, func(seen sighting) bool { return seen.place == op.place }) {
		return
	}
	if seen := s.sightingFor(s.currentStrand(), op.place); seen.value != nil {
		op.expected, op.left = seen.value, new(digest)
		seen.value = op.left
		s.see(seen)
	}
}

// saw notes the value that an operation shows to its caller, on whose goroutine it runs. The caller holds branch.mu.
func (op *Op) saw(value digest, read bool) {
	op.scope.adopt(op.scope.currentStrand(), []sighting{{place: op.place, value: &value, read: read}})
}

// FollowsRead reports whether the operation is a write that must ask MayReplace.
func (op *Op) FollowsRead() bool { return op.expected != nil }

// MayReplace reports whether the operation loses no change by replacing old, which is nil for no record.
func (op *Op) MayReplace(old []byte) bool {
	if op.expected == nil {
		return true
	}
	found := digestOf(old, old != nil)
	op.scope.mu.Lock()
	defer op.scope.mu.Unlock()
	return found == *op.expected
}

// Overtaken breaks the transaction, once the operation has locked a record that it may not replace.
func (op *Op) Overtaken() error {
	s := op.scope
	switch own, err := s.id.Wrote(op.ctx, &s.carrier, op.key); {
	case err != nil:
		return s.abort(err)
	case !own:
		return s.abort(kv.ErrConflict)
	}
	return op.note(func(s *Scope) { s.breakOff(errLostChange) })
}

// Leaves notes the value that an edit has left in its record, which is nil for none.
func (op *Op) Leaves(value []byte) {
	if !op.awaited && op.left == nil {
		return
	}
	left := digestOf(value, value != nil)
	op.scope.mu.Lock()
	defer op.scope.mu.Unlock()
	if op.awaited {
		op.saw(left, false)
	} else {
		*op.left = left
	}
}
