package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// settings is the row that changes only on the manager's orders and in moves.
type settings struct {
	floor  uint64
	shards *kv.Map // nil until the shard is installed
	index  int
	owned  spans
	// leaving has been given up, and its records may not have reached their new
	// shard yet. They do not change.
	leaving kv.Span
	settled bool // owned is just what shards says, and nothing is leaving
	held    bool // a restore is under way, and nothing is owned
}

func (s *settings) owns(slot int) bool { return s.owned.find(slot) >= 0 }

// awaits reports whether slot is on its way to this shard. That ends for good
// when the shard owns it, since a slot never comes back.
func (s *settings) awaits(slot int) bool {
	return s.shards != nil && s.shards.Owner(slot) == s.index && !s.owns(slot)
}

// awaited returns the slots of span that the shard awaits.
func (s *settings) awaited(span kv.Span) spans {
	if span.From >= span.To {
		return nil
	}
	return spans(s.shards.Spans(s.index)).without(everySlot.without(span)...).without(s.owned...)
}

func (s *settings) append(buf []byte) []byte {
	buf = field.AppendUints(buf, s.floor, uint64(s.index), field.Flags(s.settled, s.held), uint64(len(s.owned)))
	for _, span := range append(spans{s.leaving}, s.owned...) {
		buf = field.AppendUints(buf, uint64(span.From), uint64(span.To))
	}
	if s.shards != nil {
		buf = s.shards.Append(buf)
	}
	return buf
}

// lastSettings spares each batch the parsing of a row that seldom changes, and grows with the
// number of shards. Nothing changes a map or a set of spans in place, so copies may share them.
var lastSettings atomic.Pointer[parsedSettings]

type parsedSettings struct {
	row []byte
	settings
}

func readSettings(row []byte) (settings, error) {
	if last := lastSettings.Load(); last != nil && bytes.Equal(last.row, row) {
		return last.settings, nil
	}
	parsed := &parsedSettings{row: bytes.Clone(row)}
	err := parsed.parse(row)
	if err == nil {
		lastSettings.Store(parsed)
	}
	return parsed.settings, err
}

func (s *settings) parse(b []byte) (err error) {
	if b == nil {
		return nil
	}
	in := field.Read(b)
	span := func() kv.Span { return kv.Span{From: in.Int(kv.Slots), To: in.Int(kv.Slots)} }
	s.floor, s.index = in.Uint(), in.Int(kv.MaxShards)
	in.Flags(&s.settled, &s.held)
	s.owned, s.leaving = make(spans, in.Int(kv.Slots)), span()
	for i := range s.owned {
		s.owned[i] = span()
	}
	if in.More() {
		s.shards, err = kv.ReadMap(&in)
	}
	return cmp.Or(in.End(), err)
}

func (b *Batch) saveSettings() {
	s := &b.settings
	s.settled = s.shards != nil && s.leaving == kv.Span{} && slices.Equal(s.owned, s.shards.Spans(s.index))
	b.set(settingsKey, s.append(nil))
}

// Settings returns the shard's settings.
func (v *View) Settings() kv.Settings {
	s := &v.settings
	return kv.Settings{Map: s.shards, Index: s.index, Floor: s.floor, Settled: s.settled, Format: v.head.format, Generation: v.generation.number}
}

// Configure takes whatever in want is later than what the shard has.
func (b *Batch) Configure(want kv.Settings) error {
	s := &b.settings
	if b.watched() && b.lacks(want.Seen) {
		b.stop()
		return fmt.Errorf("shard %d has lost writes that it had shown", s.index+1)
	}
	if want.Map != nil {
		if err := want.Map.Validate(); err != nil {
			return err
		}
		switch n := len(want.Map.Shards); {
		case want.Index < 0 || want.Index >= n:
			return fmt.Errorf("%w: it has no shard %d", kv.ErrBadMap, want.Index+1)
		case s.shards == nil && (!want.Map.Moving || want.Index != n-1):
			return fmt.Errorf("%w: shard %d is empty, though it is not new", kv.ErrBadMap, want.Index+1)
		case s.shards == nil:
			s.shards, s.index = want.Map, want.Index
			if n == 1 {
				s.owned = everySlot
			}
		case want.Map.Store() != s.shards.Store():
			return fmt.Errorf("%w: its shard %d belongs to another store", kv.ErrBadMap, want.Index+1)
		case want.Index != s.index:
			return fmt.Errorf("%w: its shard %d is shard %d", kv.ErrBadMap, want.Index+1, s.index+1)
		case !want.Map.Newer(s.shards.Epoch):
		case n < len(s.shards.Shards):
			return fmt.Errorf("%w: shard %d has a map of %d shards that it cannot leave for one of %d",
				kv.ErrBadMap, s.index+1, len(s.shards.Shards), n)
		case b.Settings().Predates(want.Map):
			b.stop()
			return fmt.Errorf("%w: the rows of shard %d are from before the last was added", kv.ErrBadMap, s.index+1)
		default:
			s.shards = want.Map
		}
	}
	if format := min(want.Format, kv.RowFormat); format > b.head.format {
		b.head.format = format
		b.saveGeneration()
	}
	s.floor = max(s.floor, want.Floor)
	b.saveSettings()
	return nil
}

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
