package shard

import (
	"cmp"
	"encoding/binary"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// lockSpace has a row for each intent and hold, in its key's slot and in order of key. So the locks can be found
// without reading a table, and move with their slots. A locked record's own row names only the transaction.
const lockSpace = "@lock"

// A lock is the value of such a row. Its txn is zero if there is none.
type lock struct {
	txn kv.Txn
	// taken and given are the sums of a hold.
	taken, given int64
	// next is the row that an intent puts in its record's place, or nil if it only locks it.
	next []byte
}

// lockKey returns the row key of t's lock on k. The name in lockSpace is the slot, k and t's ID.
func lockKey(k kv.Key, t kv.Txn) string {
	slot := k.Slot()
	name := binary.BigEndian.AppendUint16(make([]byte, 0, 128), uint16(slot))
	return position(lockSpace, slot, binary.BigEndian.AppendUint64(k.Append(name), t.ID))
}

func (l *lock) encode() []byte {
	value := field.AppendUints(l.txn.Append(make([]byte, 0, 48+len(l.next))), uint64(l.taken), uint64(l.given))
	row := stored{revision: 1, value: field.AppendBytes(value, l.next)}
	return row.encode()
}

func (l *lock) parse(b []byte) error {
	if b == nil {
		return nil
	}
	var row stored
	err := row.parse(b)
	in := field.Read(row.value)
	*l = lock{kv.ReadTxn(&in), int64(in.Uint()), int64(in.Uint()), in.Bytes()}
	return cmp.Or(err, in.End())
}

func (v *View) lock(key string) (l lock) {
	v.check(key, l.parse(v.row(key)))
	return l
}

// owner returns the transaction that has locked s, or the zero Txn.
func (s *stored) owner() kv.Txn {
	in := field.Read(s.intent)
	return kv.ReadTxn(&in)
}

// seenBy returns a record's row as t has left it. The status is Own if t has locked it, and Blocked if another has.
func (v *View) seenBy(t kv.Txn, k kv.Key) (stored, kv.Status) {
	key := recordKey(k)
	s := v.stored(key)
	switch {
	case s.intent == nil:
		return s, kv.OK
	case s.owner().ID != t.ID:
		return stored{}, kv.Blocked
	}
	if next := v.lock(lockKey(k, t)).next; next != nil {
		v.check(key, s.parse(next))
	}
	return s, kv.Own
}

// stillHolds reports whether a record has the revision that t read, and can have been changed by nobody else.
// A transaction that has only locked the record has not changed it. If it does so later, it comes after t.
func (v *View) stillHolds(t kv.Txn, k kv.Key, revision uint64) bool {
	s := v.stored(recordKey(k))
	unchanged := v.visible(s).Revision == revision || s.former == revision && revision != 0
	return unchanged && (s.intent == nil || s.owner().ID == t.ID || v.lock(lockKey(k, s.owner())).next == nil)
}

// intend answers kv.StepLock and kv.StepSwap.
func (b *Batch) intend(r *kv.Request) kv.Answer {
	t := r.Step.Txn
	seen, status := b.seenBy(t, r.Key)
	answer, l := kv.Answer{Record: b.record(seen)}, lock{txn: t}
	if b.isCancelled(r.Key) {
		answer.Record = kv.Record{}
	}
	switch {
	case status == kv.Blocked:
		return kv.Answer{Status: kv.Blocked}
	case r.Step.Kind == kv.StepLock && status == kv.Own:
		return answer
	case r.Step.Kind == kv.StepLock:
	case !r.Matches(answer.Record):
		answer.Status = cmp.Or(status, kv.Lost)
		return answer
	case b.lacksRoomFor(&r.Write):
		return kv.Answer{Status: kv.Full}
	default:
		var next stored
		if !r.Delete {
			next = stored{revision: b.nextID(), value: r.Value}
		}
		if line, commanded := r.Key.CommandedLine(); commanded {
			if next.value, answer.Status = b.intendCommands(t, line, seen.value, &r.Write); answer.Status != kv.OK {
				return kv.Answer{Status: answer.Status}
			}
		}
		l.next, answer.Record = next.encode(), kv.Record{Revision: next.revision}
	}
	b.set(lockKey(r.Key, t), l.encode())
	if status != kv.Own {
		seen.intent = t.Append(nil)
		b.set(recordKey(r.Key), seen.encode())
	}
	return answer
}

// resolve applies or drops t's lock on k, if it is still there.
func (b *Batch) resolve(t kv.Txn, k kv.Key, fate kv.Fate) {
	key := lockKey(k, t)
	l := b.lock(key)
	if l.txn.ID == 0 {
		return
	}
	b.set(key, nil)
	b.Freed = append(b.Freed, k)
	if k.IsCounter() {
		b.resolveHold(recordKey(k), l, fate)
	} else {
		b.resolveIntent(k, l, fate)
	}
}

func (b *Batch) resolveIntent(k kv.Key, l lock, fate kv.Fate) {
	key := recordKey(k)
	s := b.stored(key)
	if s.owner().ID != l.txn.ID {
		return // A claim has expired under its lock.
	}
	s.intent = nil
	if fate == kv.Apply && l.next != nil {
		b.cancel(s.alarm)
		b.check(key, s.parse(l.next))
		s.date = b.today() // A record's expiry counts from when it can be seen.
	}
	if line, commanded := k.CommandedLine(); commanded && !b.KeepsCommands {
		b.set(key, nil)
		b.carryOut(line, s.value)
	} else if s.revision == 0 {
		b.deleteRecord(k, key)
	} else {
		b.set(key, s.encode())
	}
}

// locksOn returns the first locks on a key.
func (v *View) locksOn(k kv.Key) (locks []kv.Lock) {
	if locks, onLine := v.locksOnLine(k); onLine {
		return locks
	}
	if s := v.stored(recordKey(k)); s.intent != nil {
		return []kv.Lock{{Txn: s.owner(), Key: k}}
	}
	if k.IsCounter() {
		for _, row := range v.scan(lockKey(k, kv.Txn{}), lockKey(k, kv.Txn{ID: 1<<64 - 1})+"\x00", kv.MaxLocks) {
			locks = append(locks, v.lockIn(row.Key, row.Value))
		}
	}
	return locks
}

// lockIn returns the lock that a row of lockSpace holds.
func (v *View) lockIn(key string, row []byte) kv.Lock {
	var l lock
	v.check(key, l.parse(row))
	name := field.Read([]byte(key[len(recordKey(kv.Pin(lockSpace, 0, ""))):]))
	return kv.Lock{Txn: l.txn, Key: kv.ReadKey(&name)}
}
