package shard

import (
	"bytes"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// Claims delete rows from the start of a queue, and an engine passes each deleted row again in every
// scan until it has compacted them. At 5,000 claims a second that took tens of milliseconds a scan.
// So each queue has a record with its front, where scans begin. These records also list a space's queues.
//
// Invariant: no record of a queue has a name below the front, unless it is locked. Resolving
// the lock sets its row again, and setting a row lowers the front.

const (
	// frontPrefix and the space of some queues make the pinned space of their fronts.
	frontPrefix = "@front"
	// A front has only the first frontSize bytes of a name, so that one page holds thousands.
	frontSize = 16
	// queueStampTag and a name make the key of a stamp, which is the least instant of the last batch that added to one of its queues.
	queueStampTag = "q"
)

// frontKey returns the row key of the front of k's queue.
func frontKey(k kv.Key) string {
	name := k.Unpinned()
	return recordKey(kv.Pin(frontPrefix+k.Space, k.Slot(), name[:min(len(name), 1)]))
}

// inQueue reports whether a row is a record of a queue.
func inQueue(key string) bool {
	return len(key) > 2 && strings.HasPrefix(key[2:], kv.QueuePrefix) && key[:1] == recordTag
}

// lowerFront makes the front of a queue include one of its rows.
func (b *Batch) lowerFront(row string) {
	k, err := splitKey(row)
	b.check(row, err)
	if front := b.stored(frontKey(k)); front.revision == 0 || k.Unpinned() < string(front.value) {
		b.setFront(k)
	}
	key, stamp := queueStampTag+kv.QueueStampName(k.Space), field.AppendUints(nil, uint64(b.previous+1))
	if b.head.format >= kv.QueueStampFormat && !bytes.Equal(b.rows[key], stamp) {
		b.set(key, stamp)
	}
}

// queueStamps returns the entries of kv.QueueStamps. Tasks also appear with their slots, and with a new generation.
func (v *View) queueStamps() (entries []kv.Entry) {
	if v.head.format < kv.QueueStampFormat {
		return nil
	}
	keys := make([]string, len(kv.QueueStampNames))
	for i, name := range kv.QueueStampNames {
		keys[i] = queueStampTag + name
	}
	v.fetch(slices.Clone(keys))
	for i, key := range keys {
		if stamp := v.row(key); stamp != nil {
			entries = append(entries, kv.Entry{Name: kv.QueueStampNames[i], Record: kv.Record{Revision: 1, Value: stamp}})
		}
	}
	served := v.settings.owned.without(v.settings.barred...)
	common := appendSpans(field.AppendUints(nil, v.generation.number, v.settings.shards.Epoch, uint64(len(served))), served...)
	return append(entries, kv.Entry{Name: kv.QueuePrefix, Record: kv.Record{Revision: 1, Value: common}})
}

// raiseFront moves the front to the last record that a claim has passed. The claim did not see what its own batch had added.
func (b *Batch) raiseFront(passed kv.Key) {
	b.setFront(passed)
	queue := recordKey(kv.Pin(passed.Space, passed.Slot(), passed.Unpinned()[:1]))
	for _, row := range b.queued {
		if strings.HasPrefix(row, queue) && b.rows[row] != nil {
			b.lowerFront(row)
		}
	}
}

func (b *Batch) setFront(k kv.Key) {
	name := k.Unpinned()
	front := stored{revision: 1, value: []byte(name[:min(len(name), frontSize)])}
	b.set(frontKey(k), front.encode())
}

// queueSlots returns the served slots in which a space has ever had a record.
func (v *View) queueSlots(space string) (slots []int) {
	for _, row := range v.scan(position(frontPrefix+space, 0, ""), position(frontPrefix+space, kv.Slots, ""), kv.Slots) {
		if _, known := v.rows[row.Key]; !known {
			v.rows[row.Key] = row.Value // This spares the walk of each queue a read.
		}
		if slot := slotOf(row.Key); v.serves(slot) {
			slots = append(slots, slot)
		}
	}
	return slices.Compact(slots)
}
