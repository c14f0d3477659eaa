package shard

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/store/kv"
)

// This file has what a continuous backup, and a restore from one, must know of the rows.

// ProgressKey is the row of the kv.BackupProgress. From it a new leader learns where to go on, and each replica how much log to keep.
const ProgressKey = "b"

// ParseProgress takes a row that it cannot read for none, which costs only a new base.
func ParseProgress(row []byte) (p kv.BackupProgress) {
	if cbor.Unmarshal(row, &p) != nil {
		return kv.BackupProgress{}
	}
	return p
}

// HasChain reports whether the shard's commits may come to be in a continuous backup's log.
func (v *View) HasChain() bool {
	p := ParseProgress(v.row(ProgressKey))
	return p.Chain != "" || p.Paused != ""
}

// NoteProgress records how far the backup has come.
func (b *Batch) NoteProgress(p kv.BackupProgress) {
	row, _ := cbor.Marshal(p) // Numbers and strings always encode.
	b.set(ProgressKey, row)
}

// agreementKey is the row of the last kv.Agreement.
const agreementKey = "bt"

// parseAgreement takes a row that it cannot read for none, which the next batch replaces.
func parseAgreement(row []byte) (a kv.Agreement) {
	if cbor.Unmarshal(row, &a) != nil {
		return kv.Agreement{}
	}
	return a
}

// Agreement returns the last one, which is zero if there is none.
func (v *View) Agreement() kv.Agreement { return parseAgreement(v.row(agreementKey)) }

// NoteAgreement replaces the Agreement.
func (b *Batch) NoteAgreement(a kv.Agreement) {
	row, _ := cbor.Marshal(a) // Numbers and strings always encode.
	b.set(agreementKey, row)
}

// AgreementIn returns the Agreement that is among the rows of a commit, or the zero value.
func AgreementIn(rows iter.Seq2[[]byte, []byte]) kv.Agreement {
	for key, value := range rows {
		if string(key) == agreementKey {
			return parseAgreement(value)
		} else if string(key) > agreementKey {
			break
		}
	}
	return kv.Agreement{}
}

// Stop stops the shard, unless it is empty.
func (b *Batch) Stop() {
	if b.settings.shards != nil {
		b.stop()
	}
}

// InstantIn returns the instant of the commit that wrote the given rows.
func InstantIn(rows iter.Seq2[[]byte, []byte]) kv.Instant { return headIn(rows).instant }

// UsedIn returns kv.Inspection.Used as of the commit that wrote the given rows.
func UsedIn(rows iter.Seq2[[]byte, []byte]) bool { return headIn(rows).used }

func headIn(rows iter.Seq2[[]byte, []byte]) (h head) {
	for key, value := range rows {
		if string(key) == headKey && h.parse(value) == nil {
			break
		}
	}
	return h
}

// FloorIn returns the floor of versions that is among the rows of a commit, or 0.
func FloorIn(rows iter.Seq2[[]byte, []byte]) uint64 { return settingsIn(rows).floor }

func settingsIn(rows iter.Seq2[[]byte, []byte]) (s settings) {
	for key, value := range rows {
		if string(key) > settingsKey || string(key) == settingsKey && s.parse(value) == nil {
			break
		}
	}
	return s
}

// NeedsIn returns View.Needs as of the commit that wrote the given rows, or "" if that cannot have changed it.
func NeedsIn(rows iter.Seq2[[]byte, []byte]) kv.ShardSet {
	s := settingsIn(rows)
	return s.needs()
}

// Needs returns the shards that may have records, as far as this one knows.
func (v *View) Needs() kv.ShardSet { return v.settings.needs() }

// needs leaves out a shard that is being added, until this one has released a slot to it.
func (s *settings) needs() kv.ShardSet {
	if s.shards == nil {
		return ""
	}
	shards, newest := s.shards.Present(), len(s.shards.Shards)-1
	if s.shards.Adding(newest) && newest != s.index && !s.releasedTo(newest) {
		shards = shards[:len(shards)-1]
	}
	return kv.ShardSetOf(shards)
}

func (s *settings) releasedTo(taker int) bool {
	for from := 0; from < kv.Slots; {
		run := s.shards.RunOf(from)
		if run.Giver == s.index && run.Owner == taker && len(spans{{From: from, To: run.To}}.without(s.owned...)) > 0 {
			return true
		}
		from = run.To
	}
	return false
}

// WrittenIn appends the records of a space that are among the rows of a commit. It gives
// them as a new generation shows them, and leaves out those that are gone at the given age.
func WrittenIn(entries []kv.Entry, rows iter.Seq2[[]byte, []byte], space string, age time.Duration) ([]kv.Entry, error) {
	start := position(space, 0, "")
	prefix := []byte(start[:2+len(space)])
	for key, value := range rows {
		if !bytes.HasPrefix(key, prefix) {
			continue
		}
		var s stored
		if err := s.parse(value); err != nil {
			return nil, err
		}
		if s.expiry.TrimAfter > 0 {
			s.value = s.value[:min(s.expiry.TrimTo, len(s.value))]
		}
		if r := s.expiry.At(kv.Record{Revision: s.revision, Value: s.value}, age); r.Revision != 0 {
			entries = append(entries, kv.Entry{Name: string(key[len(start):]), Record: r, Expiry: s.expiry})
		}
	}
	return entries, nil
}

// Adopt makes the rows of a backup, or empty ones, those of a held shard of another map. The caller must
// see to it that they have the records of just the slots that the map gives them.
func (b *Batch) Adopt(want kv.Settings, mark kv.RestoreMark, seal []byte) {
	old := b.settings
	b.settings = settings{
		floor: max(old.floor, want.Floor), shards: want.Map, index: want.Index, held: true,
		dropped: old.dropped, droppedBefore: old.droppedBefore,
	}
	b.head.used, b.head.format = false, kv.RowFormat
	b.generation.lineage, b.generation.stopped, b.generation.shards = 0, false, 0
	b.saveSettings()
	b.saveGeneration()
	b.markRestore(mark)
	was := ParseProgress(b.row(ProgressKey))
	b.NoteProgress(kv.BackupProgress{Plan: was.Plan, Target: was.Target, Retention: was.Retention})
	b.set(sealKey, seal)
	b.drop(changeTag, after(changeTag))
	for _, row := range b.scan(incomingTag, after(incomingTag), kv.MaxShards) {
		b.set(row.Key, nil)
	}
}

// Reach moves the time of adopted rows on, from the instant that they show to a later one.
func (b *Batch) Reach(from, to kv.Instant) {
	b.head.now += max(to.Time().Sub(from.Time()), 0)
	b.After(to)
}

// LoadAdopted puts a page of records into adopted rows. It replaces none that is younger,
// so the logs of a slot's old and new shard may be loaded in any order.
func (b *Batch) LoadAdopted(page *kv.Page, today time.Time) error {
	keys := make([]string, len(page.Entries))
	for i, e := range page.Entries {
		keys[i] = recordKey(page.Key(e))
	}
	b.fetch(keys)
	page.Entries = slices.DeleteFunc(page.Entries, func(e kv.Entry) bool {
		return b.stored(recordKey(page.Key(e))).written > ceil(b.head.now)-millis(e.Age/time.Millisecond)
	})
	return b.loadPage(page, today).Err()
}

// Outcome returns a record as it will be once any transaction that locks it has ended, if none commits any more.
// ViewOf gives the shard that holds a slot at the same instant.
func (v *View) Outcome(k kv.Key, viewOf func(slot int) *View) (kv.Record, error) {
	s := v.stored(recordKey(k))
	if s.intent == nil {
		return v.record(s), v.err
	}
	txn := s.owner()
	home, key := viewOf(txn.Slot), recordKey(txn.Key())
	if d := home.decision(key, home.stored(key)); v.hasCommitted(d, viewOf) && slices.Contains(d.keys, k) {
		s, _ = v.seenBy(txn, k)
	}
	v.check(key, home.err)
	r := v.record(s)
	return r, v.err
}

// Without returns the slots of set that are not in gone. Both must be in order.
func Without(set, gone []kv.Span) []kv.Span { return spans(set).without(gone...) }

// Outside returns the slots that are not in set.
func Outside(set []kv.Span) []kv.Span { return everySlot.without(set...) }
