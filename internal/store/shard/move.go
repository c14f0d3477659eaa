package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// Slots move a few at a time, in four steps:
//
//  1. The old shard Releases them. Nobody owns them, so clients wait.
//  2. The new shard Loads their records, page by page,
//  3. and then a Grant, which makes it the owner.
//  4. The old shard Discards its copies.
//
// Each step is durable and may be repeated, late or by two servers at once. But each relies on
// those before it, so they must all fall within one generation.

// StillLeaving reports whether span is leaving, with the records that it had in the given generation.
func (v *View) StillLeaving(span kv.Span, generation uint64) bool {
	return v.settings.leaving == span && v.generation.number == generation
}

// Giving reports whether the shard may have slots to give up.
func (v *View) Giving() bool {
	s := &v.settings
	return s.shards != nil && !s.settled && !s.held && s.index < len(s.shards.Shards)-1
}

// Leaving reports whether a step of a move has begun and not ended.
func (v *View) Leaving() bool { return v.settings.leaving != kv.Span{} }

// Release gives up at most width slots, the lowest that belong to the newest
// shard, unless some are leaving already. It returns the Load that grants them,
// whose span is empty if none are left.
func (b *Batch) Release(width int) kv.Load {
	s := &b.settings
	if s.leaving == (kv.Span{}) && b.Giving() {
		if surplus := s.owned.without(s.shards.Spans(s.index)...); len(surplus) > 0 {
			s.leaving = kv.Span{From: surplus[0].From, To: min(surplus[0].To, surplus[0].From+width)}
			s.owned = s.owned.without(s.leaving)
			b.saveSettings()
		}
	}
	return kv.Load{Grant: s.leaving, Revision: b.head.revision, Floor: s.floor, Generation: b.generation.number}
}

// Discard deletes a page of the rows that a space has in span, which must have
// been granted, starting at the key from. It returns where to go on, or "".
func (b *Batch) Discard(span kv.Span, space, from string) string {
	if span != b.settings.leaving {
		return ""
	}
	return b.deletePage(max(from, position(space, span.From, "")), position(space, span.To, ""))
}

// deletePage deletes the first rows of a range, and returns the last one's key or "".
func (b *Batch) deletePage(from, to string) (last string) {
	for _, row := range b.scan(from, to, pageRows) {
		b.set(row.Key, nil)
		last = row.Key
	}
	return last
}

// Forget ends the move of span, once it has been discarded.
func (b *Batch) Forget(span kv.Span) {
	if span == b.settings.leaving {
		b.settings.leaving = kv.Span{}
		b.saveSettings()
	}
}

// Load takes records from another shard or from a backup, with their revisions
// and ages. Today is the wall clock's time.
func (b *Batch) Load(load kv.Load, today time.Time) (kv.Status, error) {
	// The pages of a restore that keeps a mark come only through Restore.
	if load.Restore && b.restoreMark().Attempt != 0 {
		return kv.Elsewhere, nil
	}
	return b.load(load, today)
}

func (b *Batch) load(load kv.Load, today time.Time) (kv.Status, error) {
	var page kv.Page
	if len(load.Page) > 0 {
		if err := page.Parse(load.Page); err != nil {
			return 0, err
		}
	}
	if g := load.Grant; g.From < 0 || g.To < g.From || g.To > kv.Slots || len(load.Page) > 2*kv.MaxValue {
		return 0, fmt.Errorf("cannot load %d bytes for the slots %v", len(load.Page), g)
	}
	s := &b.settings
	switch {
	case s.shards == nil, load.Restore != s.held, !load.Restore && load.Generation < b.generation.number:
		return kv.Elsewhere, nil
	case b.full && (load.Restore || len(load.Page) == 0 && load.Grant == kv.Span{}):
		// A giver asks with an empty load before each step. One that has begun may use the
		// disk's reserve, since its slots have no owner until it ends.
		return kv.Full, nil
	case load.Restore:
		// The old store gave out revisions after the backup too, but fewer than one
		// a microsecond.
		b.head.revision = max(b.head.revision, uint64(today.UnixMicro()))
	case load.Generation > b.generation.number:
		// A shard that is added learns of the generation from its givers.
		b.enter(load.Generation, 0)
	}
	keys := make([]string, len(page.Entries))
	for i, e := range page.Entries {
		keys[i] = recordKey(kv.Key{Space: page.Next.From.Space, Name: e.Name})
	}
	b.fetch(slices.Clone(keys))
	for i, e := range page.Entries {
		if s.awaits(page.Key(e).Slot()) {
			b.head.used = b.head.used || !load.Restore
			b.head.revision = max(b.head.revision, e.Revision)
			if load.Restore && e.Expiry.DeleteAfter > 0 {
				// A record with a lifetime is a claim. What its holder has done since
				// the backup is lost, so the holder must see that it was interrupted.
				e.Revision = b.nextID()
			}
			b.put(keys[i], b.stored(keys[i]), e.Record, e.Expiry)
		} else if load.Restore {
			return kv.Elsewhere, nil
		}
	}
	// A giver that has gone back in time grants slots again, and in other spans.
	for _, g := range s.awaited(load.Grant) {
		s.owned, s.floor = s.owned.with(g), max(s.floor, load.Floor)
		b.head.revision = max(b.head.revision, load.Revision)
		b.saveSettings()
	}
	return kv.OK, nil
}
