package txn

import (
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/agent/goroutine"
)

// The store takes a whole transaction for one writer, so its checks do not keep the transaction's goroutines from
// overwriting each other. Each scope therefore lists what its goroutines have done to records, and when. A call counts as one
// access by the goroutine that makes it, from its start to its return. So the verdict depends neither on the layout nor on a method's own goroutines.
//
// Invariant: no Put or Delete commits if another goroutine may have changed its record since a read on which it may rest.
// That is its own goroutine's first read, since a later one does not show that the first was dropped, or a Get by the scope's
// function, which may have handed it the value. For a goroutine that has not read the record, it is any Get in the scope.

var errLostChange = errors.New("the transaction wrote nothing, because a Put or Delete could have lost a change that another of its calls or goroutines " +
	"made after the record was read; use Update for a record that they share")

// A strand names a goroutine within a scope.
type strand = goroutine.Serial

// ownStrand is the goroutine that runs the scope's function.
const ownStrand strand = 0

// A usage is a set of things that were done to a record.
type usage uint8

const (
	// sawValue is by a Get or an edit, and gotValue only by a Get.
	sawValue usage = 1 << iota
	gotValue
	// changedValue is by any write, and replacedValue only by a Put or Delete.
	changedValue
	replacedValue
)

// An access is an operation on a record, or all that a call has done to it.
type access struct {
	by    strand
	place int // in branch.keys
	usage usage
	// start and end are by branch.clock. An operation has both as it joins the queue of its key.
	start, end int
}

// The methods here need branch.mu.

// startAccess returns an access that the calling goroutine begins now.
func (s *Scope) startAccess() access {
	s.clock++
	a := access{by: ownStrand, start: s.clock, end: s.clock}
	if !s.goroutine.IsCurrent() {
		a.by = goroutine.CurrentSerial()
	}
	return a
}

// noteAccess breaks the transaction if a change may have been lost.
func (s *Scope) noteAccess(latest access) {
	if latest.usage == 0 {
		return
	}
	s.accesses = append(s.accesses, latest)
	for _, other := range s.accesses {
		if other.place == latest.place && other.by != latest.by && (s.mayLose(latest, other) || s.mayLose(other, latest)) {
			s.breakOff(errLostChange)
			return
		}
	}
}

// mayLose takes two strands' accesses to one record.
func (s *Scope) mayLose(put, change access) bool {
	if put.usage&replacedValue == 0 || change.usage&changedValue == 0 || put.end < change.start {
		return false
	}
	precedes := func(read access, how usage) bool {
		return read.place == put.place && read.usage&how != 0 && read.start <= put.start
	}
	ownRead := func(a access) bool { return a.by == put.by && precedes(a, sawValue) }
	hasRead := slices.ContainsFunc(s.accesses, ownRead)
	return slices.ContainsFunc(s.accesses, func(a access) bool {
		handed := precedes(a, gotValue) && (a.by == ownStrand || !hasRead)
		return (ownRead(a) || handed) && a.start < change.end
	})
}

// usages returns what the scope has done to each of the branch's keys.
func (s *Scope) usages() []usage {
	all := make([]usage, len(s.keys))
	for _, a := range s.accesses {
		all[a.place] |= a.usage
	}
	return all
}

// passUpAccesses ends the access that a call or a nested body is to its parent.
func (s *Scope) passUpAccesses() {
	s.clock++
	for place, usage := range s.usages() {
		s.parent.noteAccess(access{s.call.by, place, usage, s.call.start, s.clock})
	}
}
