// Package counter checks that the operations on one counter are linearizable.
//
// A general checker has to search for an order. Here each result names its own
// place in the order: the add that gave n comes before the reads of n, and those
// before the add that gave n+1. So one sort decides it, and millions of
// operations on one hot key take a second.
package counter

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"slices"
	"time"
)

// Kind is what an operation did.
type Kind uint8

// A Recent is a Read that may show an earlier instant, and so has an earlier Start than its request.
// A Maybe is an add whose result nobody saw. It took effect once or not at all. The last three are
// for a state.Counter. A Give is an add with no result, and a Void is one that was aborted. A Most is a read
// that also counts the gives that are open.
const (
	Add Kind = iota
	Read
	Recent
	Maybe
	Give
	Void
	Most
)

// Op is an operation that took effect at some instant from Start to End.
type Op struct {
	_          struct{} `cbor:",toarray"` // millions are stored, so without field names
	Start, End time.Duration
	Count      int64
	Kind       Kind
}

func (o Op) String() string {
	return fmt.Sprintf("the %s that gave %d (%.6f-%.6fs)",
		map[Kind]string{Add: "add", Read: "read", Recent: "recent read", Maybe: "unseen add", Most: "upper bound"}[o.Kind], o.Count, o.Start.Seconds(), o.End.Seconds())
}

// Check returns an error that names the first contradiction. It reorders ops.
func Check(ops []Op) error {
	if slices.ContainsFunc(ops, func(op Op) bool { return op.Kind >= Give }) {
		return checkGives(ops)
	}
	slices.SortFunc(ops, func(a, b Op) int {
		if a.Kind == Maybe || b.Kind == Maybe {
			return cmp.Or(cmp.Compare(a.Kind/Maybe, b.Kind/Maybe), cmp.Compare(a.Start, b.Start))
		}
		// Reads of one count may be in any order, and that of their starts always fits.
		return cmp.Or(cmp.Compare(a.Count, b.Count), cmp.Compare(min(a.Kind, Read), min(b.Kind, Read)), cmp.Compare(a.Start, b.Start))
	})
	seen := len(ops)
	for seen > 0 && ops[seen-1].Kind == Maybe {
		seen--
	}
	// deadlines[i] is the earliest end of any operation from i on.
	deadlines, deadline := make([]time.Duration, seen), time.Duration(math.MaxInt64)
	for i, op := range slices.Backward(ops[:seen]) {
		deadline = min(deadline, op.End)
		deadlines[i] = deadline
	}
	unseen, count := spares{waiting: ops[seen:]}, int64(0)
	latest := Op{Start: math.MinInt64} // the last to start of those so far
	for i, op := range ops[:seen] {
		before := op.Count
		if op.Kind == Add {
			before--
		}
		if before < count {
			return fmt.Errorf("%v repeats a count, or is below the start", op)
		}
		if op.End < latest.Start {
			return fmt.Errorf("%v ended before %v began", op, latest)
		}
		for ; count < before; count++ {
			if !unseen.take(latest.Start, deadlines[i]) {
				return fmt.Errorf("%v follows count %d, which no add can have made", op, count+1)
			}
		}
		if count = op.Count; op.Start > latest.Start {
			latest = op
		}
	}
	return nil
}

// spares hands out unseen adds to fill the gaps between the counts seen.
type spares struct {
	waiting []Op // by Start
	started byEnd
}

// take uses up the add that ends first of those that overlap a gap's time. From
// gap to gap both bounds only rise, so no other choice leaves more for later ones.
func (s *spares) take(from, to time.Duration) bool {
	for len(s.waiting) > 0 && s.waiting[0].Start <= to {
		heap.Push(&s.started, s.waiting[0])
		s.waiting = s.waiting[1:]
	}
	for len(s.started) > 0 {
		if heap.Pop(&s.started).(Op).End >= from {
			return true
		}
	}
	return false
}

type byEnd []Op

func (h byEnd) Len() int           { return len(h) }
func (h byEnd) Less(i, j int) bool { return h[i].End < h[j].End }
func (h byEnd) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byEnd) Push(op any)       { *h = append(*h, op.(Op)) }

func (h *byEnd) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
