package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// settings is the row that changes only on the manager's orders and in moves.
type settings struct {
	floor  uint64
	fenced fences
	shards *kv.Map // nil until the shard is installed
	index  int
	owned  spans
	// barred are those of owned that were due to leave when the generation began; see View.serves.
	barred spans
	// leaving has been given up, and its records may not have reached their new
	// shard yet. They do not change.
	leaving kv.Span
	settled bool // owned is just what shards says, and nothing is leaving
	held    bool // a restore is under way, and nothing is owned
	giving  bool // follows from the rest
	out     outgoing
	// The rows of the slots dropped had no alarm with an id above droppedBefore.
	dropped       spans
	droppedBefore uint64
	// followed has the tables whose changes are logged. It is never changed in place.
	followed []string
}

// moving returns the span that the shard is giving up.
func (s *settings) moving() kv.Span { return cmp.Or(s.out.copying, s.leaving, s.out.granted) }

// surplus returns the slots that the shard owns, and its map gives to others.
func (s *settings) surplus() spans { return s.owned.without(s.shards.Spans(s.index)...) }

func (s *settings) mustGive() bool {
	return s.shards != nil && !s.held && !s.settled && (s.moving() != kv.Span{} || len(s.surplus()) > 0)
}

func (s *settings) owns(slot int) bool { return s.owned.find(slot) >= 0 }

// awaits reports whether slot is on its way to this shard.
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
	// Only rows of generationFormat have these parts.
	more := len(s.barred) > 0 || s.out != outgoing{} || s.droppedBefore != 0
	flags := field.Flags(s.settled, s.held, more, len(s.fenced) > 0, len(s.followed) > 0)
	buf = field.AppendUints(buf, s.floor, uint64(s.index), flags, uint64(len(s.owned)))
	buf = appendSpans(appendSpans(buf, s.leaving), s.owned...)
	if more {
		buf = field.AppendUints(buf, s.out.id, s.out.released, uint64(s.out.pause), s.droppedBefore)
		buf = appendSpans(buf, s.out.copying, s.out.granted)
		buf = appendSpans(field.AppendUints(buf, uint64(len(s.barred))), s.barred...)
		buf = appendSpans(field.AppendUints(buf, uint64(len(s.dropped))), s.dropped...)
	}
	buf = appendFollowed(s.fenced.append(buf), s.followed)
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
	var more, fenced, followed bool
	s.floor, s.index = in.Uint(), in.Int(kv.MaxShards)
	in.Flags(&s.settled, &s.held, &more, &fenced, &followed)
	owned := in.Int(kv.Slots)
	s.leaving, s.owned = readSpan(&in), readSpans(&in, owned)
	if more {
		s.out.id, s.out.released, s.out.pause, s.droppedBefore = in.Uint(), in.Uint(), time.Duration(in.Uint()), in.Uint()
		s.out.copying, s.out.granted = readSpan(&in), readSpan(&in)
		s.barred = readSpans(&in, in.Int(kv.Slots))
		s.dropped = readSpans(&in, in.Int(kv.Slots))
	}
	s.fenced, s.followed = readFences(&in, fenced), readFollowed(&in, followed)
	if in.More() {
		s.shards, err = kv.ReadMap(&in)
	}
	s.giving = err == nil && s.mustGive()
	return cmp.Or(in.End(), err)
}

func (b *Batch) saveSettings() {
	s := &b.settings
	s.barred = s.barred.without(everySlot.without(s.owned...)...)
	s.settled = s.shards != nil && s.moving() == kv.Span{} && slices.Equal(s.owned, s.shards.Spans(s.index))
	s.giving = s.mustGive()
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
	if b.stopIfLacking(want.Seen) {
		return fmt.Errorf("shard %d has lost writes that it had shown", s.index+1)
	}
	if want.Map != nil {
		if err := want.Map.Validate(); err != nil {
			return err
		}
		switch n := len(want.Map.Shards); {
		case want.Index < 0 || want.Index >= n || want.Map.Removed(want.Index):
			return fmt.Errorf("%w: it has no shard %d", kv.ErrBadMap, want.Index+1)
		case s.shards == nil && !want.Map.Adding(want.Index):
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
		case want.Map.Layout() < s.shards.Layout():
			return fmt.Errorf("%w: shard %d knows of a later move", kv.ErrBadMap, s.index+1)
		case b.Settings().Predates(want.Map):
			b.stop()
			return fmt.Errorf("%w: the rows of shard %d are from before the last move", kv.ErrBadMap, s.index+1)
		default:
			if want.Map.Listed() && !s.shards.Listed() {
				// Slots can now come back that the shard gave up under an earlier release.
				for _, span := range spans(kv.Unlisted(s.index + 1).Spans(s.index)).without(s.owned...) {
					b.noteDropped(span)
				}
			}
			s.shards = want.Map
		}
	}
	if format := min(want.Format, kv.RowFormat); format > b.head.format {
		b.head.format = format
		b.saveGeneration()
	}
	s.floor = max(s.floor, want.Floor)
	b.fence(want.Fence)
	b.saveSettings()
	return nil
}
