package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// incoming is a taker's row for the latest move from one giver; see give.go.
type incoming struct {
	generation, id uint64
	cursor         []byte
	// The youngest expiring records were read at the giver's time read, and came at the taker's time arrived.
	read, arrived millis
}

func (v *View) incoming(giver int) (in incoming) {
	key := numberedKey(incomingTag, uint64(giver))
	if row := field.Read(v.row(key)); row.More() {
		in = incoming{row.Uint(), row.Uint(), row.Bytes(), row.Uint(), row.Uint()}
		v.check(key, row.End())
	}
	return in
}

func (b *Batch) saveIncoming(giver int, in incoming) {
	row := field.AppendBytes(field.AppendUints(nil, in.generation, in.id), in.cursor)
	b.set(numberedKey(incomingTag, uint64(giver)), field.AppendUints(row, in.read, in.arrived))
}

// compare is negative if move is the later one.
func (in *incoming) compare(move kv.Move) int {
	return cmp.Or(cmp.Compare(in.generation, move.Generation), cmp.Compare(in.id, move.ID))
}

// aged returns kv.Progress.Aged at a time of the taker's.
func (in *incoming) aged(now millis) millis {
	if in.read == 0 {
		return math.MaxUint64
	}
	return in.read + now - in.arrived
}

// Expect makes a move the latest from its giver, unless it is out of date, and says how far it has come.
func (b *Batch) Expect(move kv.Move) (kv.Progress, error) {
	s, in := &b.settings, b.incoming(move.Giver)
	switch {
	case s.shards == nil, s.held, s.shards.Layout() != move.Layout, b.head.format < generationFormat,
		move.Generation < b.generation.number, in.compare(move) > 0:
		return kv.Progress{Status: kv.Elsewhere}, nil
	case move.Span.From >= move.Span.To || len(spans{move.Span}.without(s.shards.Spans(s.index)...)) > 0:
		return kv.Progress{}, fmt.Errorf("the slots %v are not moving to shard %d", move.Span, s.index+1)
	case move.Generation > b.generation.number:
		// A shard that is added learns of the generation from its givers.
		b.enter(kv.Generation{Number: move.Generation, Began: move.Began, Map: s.shards})
	}
	if in.compare(move) < 0 {
		in = incoming{generation: move.Generation, id: move.ID}
		b.saveIncoming(move.Giver, in)
	}
	return kv.Progress{Cursor: in.cursor, Granted: len(s.awaited(move.Span)) == 0, Aged: in.aged(b.now())}, nil
}

// Unopened returns the slots whose rows must be dropped before a move's Opening is taken.
func (v *View) Unopened(move kv.Move) []kv.Span {
	if in := v.incoming(move.Giver); in.compare(move) != 0 || len(in.cursor) > 0 || v.settings.held {
		return nil
	}
	return v.settings.awaited(move.Span)
}

// Take applies a page of a move, if it is the next one.
func (b *Batch) Take(page kv.Transfer) (kv.Progress, error) {
	progress, err := b.Expect(page.Move)
	switch {
	case err != nil, progress.Status != kv.OK, progress.Granted, !bytes.Equal(progress.Cursor, page.From):
		return progress, err
	case len(page.Rows) > 3*kv.MaxValue/2:
		return progress, fmt.Errorf("a page of %d bytes is too large", len(page.Rows))
	case b.full && page.Released == 0 && len(page.From) > 0:
		// Once the slots have no owner, their last rows may use the disk's reserve.
		return kv.Progress{Status: kv.Full}, nil
	}
	s, in := &b.settings, b.incoming(page.Move.Giver)
	// A giver that has gone back in time offers slots again that this shard owns.
	awaited := s.awaited(page.Move.Span)
	expiring, err := b.takeRows(page.Rows, awaited, !Copying(page.From))
	if err != nil {
		return progress, err
	}
	if expiring && page.Time < in.aged(ceil(b.head.now)) {
		in.read, in.arrived = page.Time, ceil(b.head.now)
	}
	b.head.calendar.date = cmp.Or(b.head.calendar.date, page.Calendar)
	b.head.calendar.admitForeignDates()
	in.cursor = page.To
	b.saveIncoming(page.Move.Giver, in)
	progress = kv.Progress{Cursor: in.cursor, Taken: true, Aged: in.aged(b.now())}
	if page.Grant && progress.Aged >= page.Released {
		progress.Granted = true
		s.owned, s.floor = s.owned.with(page.Move.Span), max(s.floor, page.Floor)
		b.head.revision = max(b.head.revision, page.Revision)
		for _, version := range page.Fenced {
			b.fence(version)
		}
		b.saveSettings()
	}
	return progress, nil
}

// takeRows reports whether any of the rows expires. Only those from the log may replace one that is here.
func (b *Batch) takeRows(rows []byte, awaited spans, replaces bool) (expiring bool, _ error) {
	in := field.Read(rows)
	for in.More() {
		var row, old stored
		key, encoded := string(in.Bytes()), in.Bytes()
		if err := row.parse(encoded); err != nil {
			return false, fmt.Errorf("row %q: %w", key, err)
		}
		if awaited.find(slotOf(key)) < 0 {
			continue
		}
		if replaces {
			old = b.stored(key)
		}
		b.noteUse(key)
		if row.expires() {
			expiring = true
			b.putWith(key, old, kv.Record{Revision: row.revision, Value: row.value, Age: duration(row.written)}, row.expiry, row.parts)
		} else {
			b.cancel(old.alarm)
			b.set(key, encoded)
		}
	}
	return expiring, in.End()
}
