package shard

import (
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// NextRows returns the keys of the first run of rows that lie in span, from the given key on. It returns "" if there is none.
func (v *View) NextRows(span kv.Span, from string) (first, end string) {
	for from = max(from, recordTag); ; {
		rows := v.scan(from, after(recordTag), 1)
		if len(rows) == 0 {
			return "", ""
		}
		key, err := splitKey(rows[0].Key)
		v.check(rows[0].Key, err)
		switch slot := slotOf(rows[0].Key); {
		case slot < span.From:
			from = position(key.Space, span.From, "")
		case slot < span.To:
			return rows[0].Key, position(key.Space, span.To, "")
		default:
			from = position(key.Space, kv.Slots, "")
		}
	}
}

// DropRows drops some of a run of rows in a span that the shard does not hold. It returns where to go on, or "".
func (b *Batch) DropRows(span kv.Span, from, to string) string {
	b.noteDropped(span)
	b.saveSettings()
	return b.drop(from, to)
}

// noteDropped records that rows have gone without their alarms being cancelled. Those must not delete rows that come later.
func (b *Batch) noteDropped(span kv.Span) {
	b.settings.dropped, b.settings.droppedBefore = b.settings.dropped.with(span), b.nextID()
}

// orphaned reports whether an alarm has outlived its row, and another has taken that one's place.
func (b *Batch) orphaned(a alarm, key string) bool {
	s := &b.settings
	if a.id >= s.droppedBefore {
		return false
	}
	slot := slotOf(key)
	return s.dropped.find(slot) >= 0 && (s.owns(slot) || s.awaits(slot) || s.leaving.Has(slot)) && b.stored(key).alarm != a
}

// drop deletes as much of a range as the engine takes at once, or nothing if the batch drops another.
func (b *Batch) drop(from, to string) (rest string) {
	if b.dropTo != "" {
		return from
	}
	b.dropFrom, b.dropTo = from, to
	if limiter, ok := b.reader.(engine.DropLimiter); ok && b.err == nil {
		b.dropTo, b.err = limiter.LimitDrop(from, to)
	}
	if b.dropTo == to {
		return ""
	}
	return b.dropTo
}
