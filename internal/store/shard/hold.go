package shard

import (
	"bytes"
	"fmt"

	"github.com/placewell/placewell/internal/store/kv"
)

// sealKey is the row of kv.Inspection.Seal, which means nothing to the shard.
const sealKey = "m"

// Inspect returns the shard's account of itself.
func (v *View) Inspect() kv.Inspection {
	s := &v.settings
	if s.shards == nil {
		return kv.Inspection{Empty: true, Cluster: v.reading.Cluster, Start: v.reading.Clock}
	}
	return kv.Inspection{
		Settings: v.Settings(), Used: v.head.used, Held: s.held, Seal: v.row(sealKey), Restore: v.restoreMark(),
		Stopped: v.Stopped(), Mark: v.shownMark(), Backup: ParseProgress(v.row(ProgressKey)),
		Rewound: v.generation.stopped && !v.inNewLineage(), Database: v.reading.Database,
		Cluster: v.reading.Cluster, Start: v.reading.Clock, Unrecorded: v.Unrecorded(), Nameless: v.reading.Replication.Nameless,
		Keeps:   s.owned.with(s.leaving),
		Lacking: len(spans(s.shards.Spans(s.index)).without(s.owned...)) > 0,
	}
}

// Reseal replaces the seal if it is change.From, and reports whether it is now change.To.
func (b *Batch) Reseal(change kv.Reseal) bool {
	if b.settings.shards == nil || b.settings.held || len(change.To) == 0 || len(change.To) > kv.MaxValue {
		return false
	}
	if bytes.Equal(b.row(sealKey), change.From) {
		b.set(sealKey, change.To)
	}
	return bytes.Equal(b.row(sealKey), change.To)
}

// The rows of kv.WalkSpace have walksFrom <= key < walksTo.
var walksFrom, walksTo = position(kv.WalkSpace, 0, ""), position(kv.WalkSpace, kv.Slots, "")

// noteUse records a write that a restore must not erase. The managers walk through an empty store too, so a walk's place is none.
func (b *Batch) noteUse(key string) {
	b.head.used = b.head.used || key < walksFrom || key >= walksTo
}

// Hold begins a restore. Until Claim the shard owns no slot, so no client sees a
// part of the backup, or writes before the rest of it.
func (b *Batch) Hold(want kv.Settings) (kv.Status, error) {
	s := &b.settings
	switch err := want.Map.Validate(); {
	case err != nil:
		return 0, err
	case b.head.used:
		return kv.InUse, nil
	case want.Index < 0 || want.Index >= len(want.Map.Shards):
		return 0, fmt.Errorf("%w: it has no shard %d", kv.ErrBadMap, want.Index+1)
	case s.shards != nil && (s.index != want.Index || len(s.shards.Shards) > len(want.Map.Shards)):
		return 0, fmt.Errorf("%w: its shard %d is shard %d of %d", kv.ErrBadMap, want.Index+1, s.index+1, len(s.shards.Shards))
	}
	*s = settings{floor: s.floor, shards: want.Map, index: want.Index, held: true}
	if b.generation.shards != 0 {
		b.generation.shards = 0 // It counted the shards of the store that this one replaces.
		b.saveGeneration()
	}
	b.set(sealKey, nil)
	b.set(restoreKey, nil)
	b.saveSettings()
	return kv.OK, nil
}

// Erase deletes a page of the records that an earlier restore left in a held
// shard, starting at the key from. It returns where to go on, or "".
func (b *Batch) Erase(from string) string {
	if !b.settings.held || b.restoreMark().Attempt != 0 {
		return ""
	}
	return b.erase(from)
}

// erase cancels the alarms of the records that it deletes, or they would delete the next ones of their keys.
func (b *Batch) erase(from string) (last string) {
	for _, row := range b.scan(max(from, recordTag), after(recordTag), pageRows) {
		var old stored
		b.check(row.Key, old.parse(row.Value))
		b.cancel(old.alarm)
		b.set(row.Key, nil)
		last = row.Key
	}
	return last
}

// Ungranted returns the slots whose rows must be dropped before Claim, since their move will never end.
// Those rows were copied at different times, so a counter or a record may disagree with its locks.
func (v *View) Ungranted(kept ...kv.Span) []kv.Span {
	if v.settings.shards == nil || v.settings.held {
		return nil
	}
	return v.settings.awaited(everySlot[0]).without(kept...)
}

// Claim makes the shard the owner of every slot that its map gives it, apart from
// those that other shards keep. Those arrive by an ordinary move.
func (b *Batch) Claim(kept ...kv.Span) {
	s := &b.settings
	if s.shards == nil {
		return
	}
	for _, span := range spans(s.shards.Spans(s.index)).without(kept...) {
		s.owned = s.owned.with(span)
	}
	if s.held {
		b.set(restoreKey, nil) // A restore that did not make this claim itself is void.
	}
	s.held = false
	b.saveSettings()
}
