package shard

import (
	"math"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// These are the shard's rules for the lines of kv/line.go.
//
// Invariant: a line has a state just while it has a head, and the state has the head's name. Only the head can be claimed,
// and it is the line's earliest task. A running head keeps its place even if it is cancelled, so attempts do not overlap.
//
// A transaction that cancels a line may commit on another shard long before its lock is resolved here. So it also locks the head,
// which then neither starts, commits nor changes. That lock is only the intent in the head's row, and is resolved with the commands.

// discardsPerBatch bounds the cancelled tasks that a batch deletes. A line with more gets a cancelled head, and its claim goes on with them.
const discardsPerBatch = 512

// cancelBytes is about the most that a cancellation writes beside those, which is the old head and the new one.
const cancelBytes = 256 << 10

type line struct {
	kv.Line
	kv.LineState
}

func (v *View) line(name kv.Line) *line {
	l, key := &line{Line: name}, recordKey(name.StateKey())
	v.check(key, l.Parse(v.stored(key).value))
	return l
}

// lineHeadedBy returns nil unless k is the head of a line.
func (v *View) lineHeadedBy(k kv.Key) *line {
	if name, keyed := k.HeadedLine(); keyed {
		if l := v.line(name); l.Head == k.Unpinned() {
			return l
		}
	}
	return nil
}

func (l *line) head() kv.Key { return kv.Pin(l.Space, l.Slot(), l.Head) }

// headOf returns the row of a line's head, or none.
func (v *View) headOf(l *line) stored {
	if l.Head == "" {
		return stored{}
	}
	return v.stored(recordKey(l.head()))
}

// appendLineKey adds the row of the state that an operation on k will need, if there is one.
func appendLineKey(keys []string, k kv.Key) []string {
	name, keyed := k.CommandedLine()
	if !keyed {
		name, keyed = k.HeadedLine()
	}
	if keyed {
		return append(keys, recordKey(name.StateKey()))
	}
	return keys
}

func (b *Batch) saveLine(l *line) {
	if key := recordKey(l.StateKey()); l.Head != "" {
		b.set(key, (&stored{revision: 1, value: l.Append(nil)}).encode())
	} else if b.row(key) != nil {
		b.set(key, nil)
	}
}

func (v *View) commands(name kv.Line, encoded []byte) []kv.LineCommand {
	commands, err := kv.ParseLineCommands(encoded)
	v.check(recordKey(name.CommandKey()), err)
	return commands
}

// cancelledBy returns the line that a write would cancel, if that has a head.
func (v *View) cancelledBy(w *kv.Write) *line {
	if name, ok := w.Key.CommandedLine(); ok && slices.ContainsFunc(v.commands(name, w.Value), kv.LineCommand.Cancels) {
		if l := v.line(name); l.Head != "" {
			return l
		}
	}
	return nil
}

// lacksRoomFor reports whether a full disk refuses a write. Deletions and cancellations make room.
func (b *Batch) lacksRoomFor(w *kv.Write) bool {
	if !b.full || w.Delete {
		return false
	}
	name, commanded := w.Key.CommandedLine()
	return !commanded || slices.ContainsFunc(b.commands(name, w.Value), func(c kv.LineCommand) bool { return !c.Cancels() })
}

// waitsForHead reports whether a write would cancel a task that another transaction than t has locked, as an atomic attempt does.
func (v *View) waitsForHead(t kv.Txn, w *kv.Write) bool {
	l := v.cancelledBy(w)
	if l == nil {
		return false
	}
	head := v.headOf(l)
	return head.intent != nil && head.owner().ID != t.ID
}

// intendCommands returns all the commands of t for a line, given its earlier ones and a write of more.
func (b *Batch) intendCommands(t kv.Txn, name kv.Line, earlier []byte, w *kv.Write) (all []byte, _ kv.Status) {
	all = slices.Concat(earlier, w.Value)
	switch {
	case len(all) > kv.MaxLineBytes || len(b.commands(name, all)) > kv.MaxLineCommands:
		return nil, kv.Lost
	case b.waitsForHead(t, w):
		return nil, kv.Blocked
	}
	if l := b.cancelledBy(w); l != nil {
		head := b.headOf(l)
		l.Canceller = t.Append(nil)
		head.intent = l.Canceller
		b.set(recordKey(l.head()), head.encode())
		b.saveLine(l)
	}
	return all, kv.OK
}

// carryOut ends any lock on a line's commands, and carries out the given ones.
func (b *Batch) carryOut(name kv.Line, encoded []byte) {
	l := b.line(name)
	if head := b.headOf(l); len(l.Canceller) > 0 && !b.holds(head.owner(), l.head()) {
		head.intent = nil
		b.set(recordKey(l.head()), head.encode())
		b.Freed = append(b.Freed, l.head())
	}
	l.Canceller = nil
	purging := false // The head is a cancelled task, and its claim goes on. A request has room to delete only one page.
	for _, c := range b.commands(name, encoded) {
		switch {
		case !c.Cancels() && l.Head == "":
			first := b.nextID() // A seek for a parked task then passes no deleted rows of the key's earlier lines.
			l.LineState = kv.LineState{Key: c.Key, Head: c.Name, First: first, Last: first}
			b.putTask(l.head(), c.Value, nil)
		case !c.Cancels():
			l.Last++
			b.putTask(l.Parked(l.Last, c.Name), c.Value, nil)
		case l.Head != "":
			if l.Cancelled = l.Last; l.Head[0] != kv.RunningState && !purging {
				b.dropHead(l)
				purging = l.Head != ""
			}
		}
	}
	b.saveLine(l)
}

func (b *Batch) putTask(k kv.Key, value, intent []byte) {
	task := stored{revision: b.nextID(), value: value, parts: parts{date: b.today(), intent: intent}}
	b.set(recordKey(k), task.encode())
}

// dropHead deletes the head, and queues the next task that is not cancelled. The caller must save the line.
func (b *Batch) dropHead(l *line) {
	b.set(recordKey(l.head()), nil)
	if l.Head = ""; l.First == l.Last {
		return
	}
	cancelled := min(l.Cancelled-min(l.Cancelled, l.First), uint64(discardsPerBatch-b.discards))
	parked, more := b.parked(l, int(cancelled)+1)
	now := b.previous
	if b.wall != 0 { // Instants stay ahead once the servers' clocks have been.
		now = min(now, kv.Instant(b.wall.Microseconds()))
	}
	for i, row := range parked {
		k, _ := splitKey(row) // It is a record's.
		position, name := k.Unparked()
		value := b.stored(row).value
		b.set(row, nil)
		// A task that fell due while it was parked is due from now on. The front of its queue need then not go back.
		due := max(kv.TimeOf(name), now)
		if l.First = position; l.HeadCancelled() {
			if b.discards < discardsPerBatch && (i < len(parked)-1 || !more) {
				b.discards++
				continue
			}
			due = now
		}
		l.Head = kv.WithTime(name, due)
		b.putTask(l.head(), value, l.Canceller)
		return
	}
}

// parked returns the rows of the first tasks behind the head, and whether there may be more. That is false if it returns none.
func (b *Batch) parked(l *line, limit int) (rows []string, more bool) {
	from, to := recordKey(l.Parked(l.First+1, "")), recordKey(l.Parked(math.MaxUint64, ""))
	for next := from; ; {
		page, size, end := b.scan(next, to, limit), 0, to
		for _, row := range page {
			if _, known := b.rows[row.Key]; !known {
				b.rows[row.Key] = row.Value
			}
			rows, size = append(rows, row.Key), size+len(row.Value)
		}
		if more = len(page) == limit || size >= pageBytes; more {
			end = page[len(page)-1].Key + "\x00"
		}
		for _, row := range b.queued { // A scan does not show what the batch has done.
			if next <= row && row < end {
				rows = append(rows, row)
			}
		}
		if rows = slices.DeleteFunc(rows, func(row string) bool { return b.rows[row] == nil }); len(rows) > 0 || !more {
			slices.Sort(rows)
			return slices.Compact(rows), more
		}
		next = end
	}
}

// deleteRecord deletes a record, and advances the line if that was the head of one.
func (b *Batch) deleteRecord(k kv.Key, row string) {
	if l := b.lineHeadedBy(k); l != nil {
		b.dropHead(l)
		b.saveLine(l)
		b.Freed = append(b.Freed, l.CommandKey())
	} else {
		b.set(row, nil)
	}
}

// isCancelled reports whether k is a head that has been cancelled. No transaction sees such a record, so no atomic attempt at it commits.
func (v *View) isCancelled(k kv.Key) bool {
	l := v.lineHeadedBy(k)
	return l != nil && l.HeadCancelled()
}

// locksOnLine returns the locks for which an operation on k may wait, if that is the head of a line or the key of its commands.
func (v *View) locksOnLine(k kv.Key) (locks []kv.Lock, ok bool) {
	l := v.lineHeadedBy(k)
	if name, commanded := k.CommandedLine(); commanded {
		l = v.line(name)
	}
	if l == nil {
		return nil, false
	}
	if commands := v.stored(recordKey(l.CommandKey())); commands.intent != nil && (k == l.CommandKey() || len(l.Canceller) > 0) {
		locks = append(locks, kv.Lock{Txn: commands.owner(), Key: l.CommandKey()})
	}
	if head := v.headOf(l); head.intent != nil && v.holds(head.owner(), l.head()) {
		locks = append(locks, kv.Lock{Txn: head.owner(), Key: l.head()})
	}
	return locks, true
}

// renameHead follows a head to its new name, and reports whether it may take that. A cancelled one is deleted instead.
func (b *Batch) renameHead(l *line, to kv.Key) (renamed bool) {
	if renamed = !l.HeadCancelled(); renamed {
		l.Head = to.Unpinned()
	} else {
		b.dropHead(l)
	}
	b.saveLine(l)
	return renamed
}
