package shard

import (
	"math"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// readQueue answers kv.StepReadQueue.
func (v *View) readQueue(r *kv.Request) kv.Answer {
	wanted, _ := kv.ParseQueueRange(r.Value) // The request has been validated.
	space := r.Key.Space
	page := kv.QueuePage{Instant: v.head.instant, Generation: v.generation.number, Began: v.generation.began}
	page.Next.From.Space = space
	slots := []int{r.Key.Slot()}
	if wanted.EverySlot && space == kv.QueuePrefix {
		slots, page.Entries = nil, v.queueStamps()
	} else if wanted.EverySlot {
		slots = v.queueSlots(space)
	}
	for _, slot := range slots {
		left, size := wanted.Limit, 0
		v.walkQueue(space, slot, wanted, func(key kv.Key, s stored) bool {
			e := kv.Entry{Name: key.Name, Record: kv.Record{Revision: s.revision}}
			if wanted.Values {
				e.Value = s.value
			}
			page.Entries = append(page.Entries, e)
			left, size = left-1, size+len(e.Value)
			return left > 0 && size < pageBytes
		})
	}
	return kv.Answer{Record: kv.Record{Value: page.Append(nil)}}
}

// walkQueue visits the records of a range until visit returns false. It heeds what the batch has done to them, but shows none that it has added.
func (v *View) walkQueue(space string, slot int, r kv.QueueRange, visit func(kv.Key, stored) bool) {
	r.From = max(r.From, string(v.stored(frontKey(kv.Pin(space, slot, r.From))).value))
	for from, to := recordKey(kv.Pin(space, slot, r.From)), recordKey(kv.Pin(space, slot, r.To)); from < to; {
		rows, size := v.scan(from, to, r.Limit), 0
		if r.Live {
			v.fetchLines(rows)
		}
		for _, row := range rows {
			if size += len(row.Value); row.Key < from {
				continue
			}
			from = row.Key + "\x00"
			if changed, has := v.rows[row.Key]; has {
				row.Value = changed
			}
			var s stored
			key, err := splitKey(row.Key)
			v.check(row.Key, err)
			v.check(row.Key, s.parse(row.Value))
			if r.Live {
				if next, cancelled := v.skipCancelled(key); cancelled {
					from = max(from, next)
					continue
				}
			}
			if s.revision != 0 && !visit(key, s) {
				return
			}
		}
		if len(rows) < r.Limit && size < pageBytes {
			return
		}
	}
}

// lineOf returns the line of a task, parked or not, if it has a key.
func lineOf(task kv.Key) (kv.Line, bool) {
	_, name := task.Unparked()
	return kv.Pin(task.Space, task.Slot(), name).HeadedLine()
}

// fetchLines reads the states of the lines of some tasks in one trip.
func (v *View) fetchLines(tasks []engine.Row) {
	var states []string
	for _, row := range tasks {
		key, _ := splitKey(row.Key) // The walk reports any error.
		if name, keyed := lineOf(key); keyed {
			states = append(states, recordKey(name.StateKey()))
		}
	}
	v.fetch(slices.Compact(states))
}

// skipCancelled reports whether a task is cancelled and not running. If it is parked, so are all the rows before next.
func (v *View) skipCancelled(task kv.Key) (next string, cancelled bool) {
	name, keyed := lineOf(task)
	if !keyed {
		return "", false
	}
	l := v.line(name)
	if position, _ := task.Unparked(); position != 0 {
		return recordKey(l.Parked(l.Cancelled+1, "")), position <= l.Cancelled
	}
	return "", l.Head == task.Unpinned() && l.HeadCancelled() && l.Head[0] != kv.RunningState
}

// locksInQueues returns a page of the locks on a space's records, as kv.ClearQueues describes.
func (v *View) locksInQueues(space string, last []kv.Key) kv.Record {
	var locks []kv.Lock
	var passed string
	if len(last) > 0 {
		passed = lockKey(last[0], kv.Txn{ID: math.MaxUint64}) + "\x00"
	}
	size := 0
	for _, slot := range v.queueSlots(space) {
		prefix := recordKey(kv.Pin(lockSpace, slot, string(field.AppendBytes(nil, space))))
		from, to := max(prefix, passed), prefix+"\xff\xff"
		if from >= to {
			continue
		}
		for _, row := range v.scan(from, to, kv.MaxLocks-len(locks)) {
			locks, size = append(locks, v.lockIn(row.Key, row.Value)), size+len(row.Value)
		}
		if len(locks) == kv.MaxLocks || size >= pageBytes {
			return kv.Record{Revision: 1, Value: kv.AppendLocks(nil, locks)}
		}
	}
	return kv.Record{Value: kv.AppendLocks(nil, locks)}
}

// claimQueue answers kv.StepClaim. The count is the answer's revision, which the client's session remembers.
// Its value has any kv.ClaimHints.
func (b *Batch) claimQueue(r *kv.Request) (answer kv.Answer) {
	wanted, _ := kv.ParseQueueRange(r.Value) // The request has been validated.
	prefix := kv.Pin(r.Key.Space, r.Key.Slot(), wanted.Prefix)
	due, hints := b.claimable(prefix, wanted)
	var passed kv.Key
	for _, task := range due {
		passed = task.Key
		if l := b.lineHeadedBy(task.Key); l != nil && l.First < l.Last {
			hints |= kv.MoreParked
		}
		if !b.moveRecord(task.Key, kv.Key{Space: prefix.Space, Name: prefix.Name + task.Key.Name[len(prefix.Name):]}, task.Value) {
			hints |= kv.MoreDue // Its line has moved on, which may have taken the rest of the batch's room.
			break
		}
		answer.Revision++
	}
	if len(due) > 0 {
		b.raiseFront(passed)
	}
	if hints != 0 {
		answer.Value = []byte{byte(hints)}
	}
	return answer
}

// claimable returns the records that a claim takes, and reads the states of their lines.
func (v *View) claimable(prefix kv.Key, wanted kv.QueueRange) (due []kv.Write, hints kv.ClaimHints) {
	var lines []string
	size := 0
	v.walkQueue(prefix.Space, prefix.Slot(), wanted, func(key kv.Key, s stored) bool {
		if s.intent == nil && len(key.Name) >= len(prefix.Name) {
			due, lines = append(due, kv.Write{Key: key, Value: s.value}), appendLineKey(lines, key)
			size += 2*len(key.Name) + len(s.value)
		}
		if len(due) == wanted.Limit || size >= pageBytes {
			hints = kv.MoreDue
		}
		return hints == 0
	})
	v.fetch(lines)
	return due, hints
}

// rename answers kv.StepRename. Like a claim, it is not refused for a full disk, since a queue shrinks only through them.
func (b *Batch) rename(r *kv.Request) kv.Answer {
	switch old := b.stored(recordKey(r.Key)); {
	case old.intent != nil:
		return kv.Answer{Status: kv.Blocked}
	case old.revision == 0, r.If != 0 && r.If != old.revision:
		return kv.Answer{Status: kv.Lost}
	}
	b.moveRecord(r.Key, r.Step.Writes[0].Key, r.Step.Writes[0].Value)
	return kv.Answer{}
}

// moveRecord reports false if the record was a cancelled task, which it deletes instead.
func (b *Batch) moveRecord(from, to kv.Key, value []byte) (moved bool) {
	if l := b.lineHeadedBy(from); l != nil && !b.renameHead(l, to) {
		return false
	}
	b.set(recordKey(from), nil)
	b.put(recordKey(to), stored{}, kv.Record{Revision: b.nextID(), Value: value}, kv.Expiry{})
	return true
}
