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

// A Maybe is an add whose result nobody saw. It took effect once or not at all.
const (
	Add Kind = iota
	Read
	Maybe
)

// Op is an operation that took effect at some instant from Start to End.
type Op struct {
	_          struct{} `cbor:",toarray"` // millions are stored, so without field names
	Start, End time.Duration
	Count      int64
	Kind       Kind
}

func (o Op) String() string {
	return fmt.Sprintf("the %s that gave %d (%.6f-%.6fs)", [...]string{"add", "read", "unseen add"}[o.Kind], o.Count, o.Start.Seconds(), o.End.Seconds())
}

// Check returns an error that names the first contradiction. It reorders ops.
func Check(ops []Op) error {
	slices.SortFunc(ops, func(a, b Op) int {
		if a.Kind == Maybe || b.Kind == Maybe {
			return cmp.Or(cmp.Compare(a.Kind/Maybe, b.Kind/Maybe), cmp.Compare(a.Start, b.Start))
		}
		// Reads of one count may be in any order, and that of their starts always fits.
		return cmp.Or(cmp.Compare(a.Count, b.Count), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Start, b.Start))
	})
	seen := len(ops)
	for seen > 0 && ops[seen-1].Kind == Maybe {
		seen--
	}
	// Each operation is placed at the earliest instant that it can have.
	unseen := spares{waiting: ops[seen:]}
	now, count := time.Duration(math.MinInt64), int64(0)
	var latest Op // the operation that set now
	for _, op := range ops[:seen] {
		before := op.Count
		if op.Kind == Add {
			before--
		}
		if before < count {
			return fmt.Errorf("%v repeats a count, or is below the start", op)
		}
		for ; count < before; count++ {
			spare, ok := unseen.take(now)
			if !ok {
				return fmt.Errorf("%v follows count %d, which no add can have made", op, count+1)
			}
			if spare.Count = count + 1; spare.Start > now {
				now, latest = spare.Start, spare
			}
		}
		if op.End < now {
			return fmt.Errorf("%v ended before %v began", op, latest)
		}
		if count = op.Count; op.Start > now {
			now, latest = op.Start, op
		}
	}
	return nil
}

// spares hands out unseen adds to fill the gaps between the counts seen.
type spares struct {
	waiting []Op // by Start
	started byEnd
}

// take returns the add that can take effect soonest at or after now, and of
// those the one that ends first. No other choice leaves more for later gaps.
func (s *spares) take(now time.Duration) (Op, bool) {
	for {
		for len(s.waiting) > 0 && s.waiting[0].Start <= now {
			heap.Push(&s.started, s.waiting[0])
			s.waiting = s.waiting[1:]
		}
		for len(s.started) > 0 {
			if op := heap.Pop(&s.started).(Op); op.End >= now {
				return op, true
			}
		}
		if len(s.waiting) == 0 {
			return Op{}, false
		}
		now = s.waiting[0].Start
	}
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
