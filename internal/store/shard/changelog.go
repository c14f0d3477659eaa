package shard

import (
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// A batch that changes a followed table adds one row to that table's change log. The row names the records, and the
// slots that have arrived. It also names the row before it, and no id is given out twice, even by rows that have gone
// back in time. So a follower whose cursor leads to the log's end by those names has missed nothing.

const (
	followTag = "f"
	logTag    = "j"
	// maxFollowed bounds what is read of a damaged row.
	maxFollowed = 1 << 10
	// A reply ends with the row of the log, or the slot, that takes it past followBytes.
	followBytes = 1 << 20
	// One row of the log that names more than maxFollowBytes of records is left to a scan.
	maxFollowBytes = 8 << 20
)

// A changeLog is the row that says where a table's log ends, and until when it is kept up.
type changeLog struct {
	generation, last uint64
	until            millis
}

func logKey(table string, id uint64) string { return numberedKey(logTag+table+"/", id) }

// changeLog returns the zero value if the table's changes are not being logged.
func (v *View) changeLog(table string) (l changeLog) {
	if in := field.Read(v.row(followTag + table)); in.More() {
		l = changeLog{in.Uint(), in.Uint(), in.Uint()}
		v.check(followTag+table, in.End())
	}
	if l.generation != v.generation.number || l.until <= v.now() || !slices.Contains(v.settings.followed, table) {
		return changeLog{}
	}
	return l
}

func (b *Batch) saveChangeLog(table string, l changeLog) {
	b.set(followTag+table, field.AppendUints(nil, l.generation, l.last, l.until))
}

// NeedsFollow reports whether Follow must come before Followed, or soon will have to.
func (v *View) NeedsFollow(table string) bool {
	return v.changeLog(table).until < v.now()+ceil(kv.FollowedFor/2)
}

// Follow has a table's changes logged for kv.FollowedFor.
func (b *Batch) Follow(table string) error {
	if b.head.format < kv.FollowFormat || b.settings.shards == nil {
		return kv.ErrOldFormat
	}
	l := b.changeLog(table)
	if l.last == 0 {
		l = changeLog{generation: b.generation.number, last: b.nextID()}
	}
	l.until = b.now() + ceil(kv.FollowedFor)
	b.saveChangeLog(table, l)
	if !slices.Contains(b.settings.followed, table) {
		b.settings.followed = append(slices.Clip(b.settings.followed), table)
		b.saveSettings()
	}
	return nil
}

// logFollowed comes after all of a batch's changes to records.
func (b *Batch) logFollowed() {
	if len(b.settings.followed) == 0 {
		return
	}
	names := map[string][]byte{}
	for _, row := range b.changed {
		if slot := slotOf(row.Key); slot >= 0 {
			if k, _ := splitKey(row.Key); slices.Contains(b.settings.followed, k.Space) && b.settings.owns(slot) {
				names[k.Space] = field.AppendBytes(names[k.Space], k.Name)
			}
		}
	}
	var arrived spans
	if !slices.Equal(b.settings.owned, b.ownedBefore) {
		arrived = b.settings.owned.without(b.ownedBefore...)
	}
	for _, table := range b.settings.followed {
		if len(names[table])+len(arrived) > 0 {
			b.log(table, append(appendSpans(field.AppendUints(nil, uint64(len(arrived))), arrived...), names[table]...))
		}
	}
}

func (b *Batch) log(table string, entry []byte) {
	l := b.changeLog(table)
	if l.last == 0 {
		b.set(followTag+table, nil)
		b.settings.followed = slices.DeleteFunc(slices.Clone(b.settings.followed), func(t string) bool { return t == table })
		b.saveSettings()
		return
	}
	row := stored{revision: l.last, value: entry, expiry: kv.Expiry{DeleteAfter: kv.ChangesKept}, written: b.now()}
	l.last = b.nextID()
	// Without the row, followers scan again. That costs less than a batch that cannot commit.
	if b.size+len(entry) < engine.MaxChanges-kv.MaxValue/2 {
		b.keep(logKey(table, l.last), row, alarm{})
	}
	b.saveChangeLog(table, l)
}

// Followed answers a follower, unless the table NeedsFollow.
func (v *View) Followed(want kv.Following) kv.Followed {
	served, last := v.settings.owned.without(v.settings.barred...), v.changeLog(want.Table).last
	reply := kv.Followed{Cursor: want.Cursor, Serves: served, Instant: v.Instant()}
	if want.Cursor != last && !v.readLog(want.Table, &reply) {
		reply.Cursor, reply.Broken, reply.Changes = last, served, nil
	}
	reply.Behind = reply.Cursor != last
	if lacked := served.without(everySlot.without(want.Scan...)...); len(lacked) > 0 {
		reply.Rows, reply.Scanned = v.scanSlots(want.Table, lacked[0])
	}
	return reply
}

// readLog advances a reply's cursor, and reports whether the log goes on from it.
func (v *View) readLog(table string, reply *kv.Followed) bool {
	rows := v.scanUpTo(logKey(table, reply.Cursor+1), logKey(table, maxRevision), 4*pageRows, pageBytes/4)
	seen := map[string]bool{}
	for next := rows; len(next) > 0 && len(reply.Changes) < followBytes; {
		var keys []string // They are fetched together, since each fetch is a round trip to a database.
		for ; len(next) > 0 && len(keys) < pageRows/4; next = next[1:] {
			var s stored
			if v.check(next[0].Key, s.parse(next[0].Value)); s.revision != reply.Cursor {
				return false
			}
			in := field.Read(s.value)
			reply.Cursor, reply.Broken = idOf(next[0].Key), append(reply.Broken, readSpans(&in, in.Int(kv.Slots))...)
			for in.More() {
				if key := recordKey(kv.Key{Space: table, Name: string(in.Bytes())}); !seen[key] && v.serves(slotOf(key)) {
					seen[key], keys = true, append(keys, key)
				}
			}
			v.check(next[0].Key, in.End())
		}
		for some := range slices.Chunk(keys, pageRows/2) {
			v.fetch(slices.Clone(some))
			for _, key := range some {
				reply.Changes = reply.Changes.With(v.change(key, v.row(key), kv.LockedLately))
			}
			if len(reply.Changes) > maxFollowBytes {
				return false
			}
		}
	}
	return len(rows) > 0
}

func idOf(logKey string) (id uint64) {
	for _, b := range []byte(logKey[len(logKey)-8:]) {
		id = id<<8 | uint64(b)
	}
	return id
}

// change returns the state of a record's row, which may be nil.
func (v *View) change(key string, row []byte, ifLocked kv.LockAge) kv.Change {
	var s stored
	k, err := splitKey(key)
	v.check(key, err)
	v.check(key, s.parse(row))
	c := kv.Change{Name: []byte(k.Name), Value: v.record(s).Value}
	if s.intent != nil {
		c.Lock = ifLocked
	}
	return c
}

// scanSlots returns all records of the first slots of a span.
func (v *View) scanSlots(table string, span kv.Span) (list kv.Changes, scanned kv.Span) {
	slot := span.From
	for from := position(table, slot, ""); ; {
		rows := v.scan(from, position(table, span.To, ""), pageRows)
		if len(rows) == 0 {
			return list, span
		}
		for _, row := range rows {
			if slotOf(row.Key) != slot && len(list) >= followBytes {
				return list, kv.Span{From: span.From, To: slotOf(row.Key)}
			}
			list, slot = list.With(v.change(row.Key, row.Value, kv.LockedEarlier)), slotOf(row.Key)
		}
		from = rows[len(rows)-1].Key + "\x00"
	}
}

func appendFollowed(buf []byte, tables []string) []byte {
	if len(tables) > 0 {
		buf = field.AppendUints(buf, uint64(len(tables)))
	}
	for _, table := range tables {
		buf = field.AppendBytes(buf, table)
	}
	return buf
}

func readFollowed(in *field.Reader, present bool) (tables []string) {
	if present {
		for range in.Int(maxFollowed) {
			tables = append(tables, string(in.Bytes()))
		}
	}
	return tables
}
