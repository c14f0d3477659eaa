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
// Invariant: no Put or Delete commits if its record may have been read and then changed before it, unless one goroutine did all three.
// The runtime cannot see where a value goes, so the write may rest on any read. But goroutines may take turns at reading and
// then changing it. And the scope's own function may replace its own change, whoever has read the record: nobody hands it work.

var errLostChange = errors.New("the transaction wrote nothing, because a Put or Delete could have lost a change that another of its calls or goroutines " +
	"made after the record was read; use Update for a record that they share")

// A strand names a goroutine within a scope.
type strand = goroutine.Serial

// ownStrand is the goroutine that runs the scope's function.
const ownStrand strand = 0

// A usage is a set of things that were done to a record.
type usage uint8

const (
	// sawValue is by a Get or an edit. GotValue is by a Get, or by a call that may have changed what it saw.
	sawValue usage = 1 << iota
	gotValue
	// changedValue is by any write, and replacedValue only by a Put or Delete.
	changedValue
	replacedValue
	// replacedChange is by a call in which a Put or Delete would have failed after an earlier read.
	replacedChange
	// replacedUnread is by a call whose Put or Delete came before any read.
	replacedUnread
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
	if latest.usage&replacedChange != 0 && slices.ContainsFunc(s.accesses, func(a access) bool { return a.precedes(&latest, sawValue) }) {
		s.breakOff(errLostChange)
	}
	s.accesses = append(s.accesses, latest)
	last := len(s.accesses) - 1
	for i := range last {
		if s.accesses[i].place == latest.place {
			s.checkPair(&s.accesses[last], &s.accesses[i])
			s.checkPair(&s.accesses[i], &s.accesses[last])
		}
	}
}

// checkPair takes two accesses to one record.
func (s *Scope) checkPair(put, change *access) {
	alone := put.by == change.by
	if put.usage&replacedValue == 0 || change.usage&changedValue == 0 || put.end < change.start || alone && put.by == ownStrand {
		return
	}
	put.usage |= replacedChange
	for i := range s.accesses {
		read, how := &s.accesses[i], sawValue
		if read == change && s.hasRead(put, change.end) {
			how = gotValue // One edit leaves no doubt about a writer that has read since.
		}
		if read.precedes(put, how) && (read == change || read.start < change.end) && (!alone || read.by != put.by) && !s.isEarlierTurn(read, change, put) {
			s.breakOff(errLostChange)
		}
	}
}

// isEarlierTurn reports whether a goroutine has made its change on read, and put has a read of its own. The scope's function may have handed its value out too.
func (s *Scope) isEarlierTurn(read, change, put *access) bool {
	same, since := read.by == put.by, 0
	if same {
		since = change.end
	}
	return read.by != ownStrand && s.hasRead(put, since) && slices.ContainsFunc(s.accesses, func(a access) bool {
		return a.by == read.by && a.usage&changedValue != 0 && read.precedes(&a, sawValue) && (!same || a.end < change.start)
	})
}

// hasRead reports whether the goroutine of put has read the record between since and put.
func (s *Scope) hasRead(put *access, since int) bool {
	return slices.ContainsFunc(s.accesses, func(a access) bool {
		return a.by == put.by && a.start > since && a.precedes(put, sawValue) && (a.start < put.start || a.usage&replacedUnread == 0)
	})
}

func (read *access) precedes(put *access, how usage) bool {
	return read.place == put.place && read.usage&how != 0 && read.start <= put.start
}

// usages returns what the scope has done to each of the branch's keys.
func (s *Scope) usages() []usage {
	all := make([]usage, len(s.keys))
	for _, a := range s.accesses {
		if all[a.place]&sawValue != 0 && a.usage&changedValue != 0 {
			all[a.place] |= gotValue
		}
		if all[a.place]&sawValue != 0 {
			a.usage &^= replacedUnread
		} else if a.usage&sawValue == 0 {
			a.usage |= replacedUnread
		}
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
