package shard

import (
	"cmp"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// spans is a set of slots, as spans in order that do not touch.
type spans []kv.Span

// find returns the index of the span with slot, or -1.
func (set spans) find(slot int) int {
	at, found := slices.BinarySearchFunc(set, slot, func(s kv.Span, slot int) int { return cmp.Compare(s.From, slot) })
	if !found {
		at--
	}
	if at < 0 || !set[at].Has(slot) {
		return -1
	}
	return at
}

// without returns the set less some slots.
func (set spans) without(gone ...kv.Span) spans {
	for _, g := range gone {
		var rest spans
		for _, s := range set {
			rest = append(rest, kv.Span{From: s.From, To: min(s.To, g.From)}, kv.Span{From: max(s.From, g.To), To: s.To})
		}
		set = slices.DeleteFunc(rest, func(s kv.Span) bool { return s.From >= s.To })
	}
	return set
}

// with returns the set and some more slots.
func (set spans) with(more kv.Span) spans {
	return everySlot.without(everySlot.without(set...).without(more)...)
}

var everySlot = spans{{From: 0, To: kv.Slots}}

func appendSpans(buf []byte, set ...kv.Span) []byte {
	for _, span := range set {
		buf = field.AppendUints(buf, uint64(span.From), uint64(span.To))
	}
	return buf
}

func readSpan(in *field.Reader) kv.Span { return kv.Span{From: in.Int(kv.Slots), To: in.Int(kv.Slots)} }

func readSpans(in *field.Reader, count int) (set spans) {
	for range count {
		set = append(set, readSpan(in))
	}
	return set
}
