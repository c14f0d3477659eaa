package shard

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/kv/field"
)

const (
	// alarmGrain is the interval between the times at which alarms may be due, so
	// that keys which expire together share a row.
	alarmGrain millis = 64
	// alarmLag is how late an alarm is set. A row that is rewritten within that
	// time, as a claim is by its answer, is due by the time its first alarm rings.
	alarmLag millis = 3000
	// tailsEvery is how often the tails that are due are dropped.
	tailsEvery millis = 500
)

// keep writes a row, and sees that some alarm names it if it is to be deleted.
// Alarm is that of the row which it replaces, or 0.
func (b *Batch) keep(key string, s stored, alarm millis) {
	if s.alarm = alarm; s.expiry.DeleteAfter > 0 {
		wanted := (max(s.deleteDue(), b.now()) + alarmLag) / alarmGrain * alarmGrain
		if alarm == 0 || alarm > wanted {
			s.alarm, b.alarms[wanted] = wanted, field.AppendBytes(b.alarms[wanted], key)
			b.size += len(key) + 2
		}
	}
	b.set(key, s.encode())
}

func (b *Batch) saveAlarms() {
	for _, due := range slices.Sorted(maps.Keys(b.alarms)) {
		key := numberedKey(alarmTag, due, b.nextID())
		b.size -= len(b.alarms[due])
		b.set(key, b.alarms[due])
		if b.head.nextAlarm == "" || key < b.head.nextAlarm {
			b.head.nextAlarm = key
		}
	}
}

// Expire rings alarms that are due, for about the given number of keys, and
// reports whether more may be. It reads nothing unless one is. A batch may call
// it once.
func (b *Batch) Expire(limit int) (more bool) {
	notDue := numberedKey(alarmTag, b.now()+1)
	if b.head.nextAlarm == "" || b.head.nextAlarm >= notDue {
		return false
	}
	type ringing struct {
		key string
		due millis
	}
	var keys []string
	var rung []ringing
	rows := b.scan(b.head.nextAlarm, after(alarmTag), min(limit, 64))
	b.head.nextAlarm = ""
	for _, row := range rows {
		if b.head.nextAlarm = row.Key; row.Key >= notDue || len(keys) >= limit {
			break
		}
		in := field.Read(row.Value)
		for len(row.Key) == 17 && in.More() {
			key := string(in.Bytes())
			keys, rung = append(keys, key), append(rung, ringing{key, binary.BigEndian.Uint64([]byte(row.Key[1:9]))})
		}
		b.check(row.Key, in.End())
		b.set(row.Key, nil)
		b.head.nextAlarm += "\x00"
	}
	b.fetch(keys)
	for _, r := range rung {
		b.ring(r.key, r.due)
	}
	return b.head.nextAlarm != "" && b.head.nextAlarm < notDue
}

// ring deletes a row, or sets its next alarm if it was rewritten since this one.
func (b *Batch) ring(key string, due millis) {
	switch s := b.stored(key); {
	case s.alarm == 0 || s.alarm > due:
	case b.visible(s).Revision == 0:
		b.set(key, nil)
	case b.Room():
		b.keep(key, s, 0)
	default:
		later := b.now() + alarmGrain
		b.alarms[later] = field.AppendBytes(b.alarms[later], key)
		b.size += len(key) + 2
	}
}

// dropTails returns the range of keys of the tails that have come due.
func (b *Batch) dropTails() (from, to string) {
	if b.now() < b.head.tailsFrom+tailsEvery || b.head.tailsFrom > b.head.tailsTo {
		return "", ""
	}
	from, to = numberedKey(tailTag, b.head.tailsFrom), numberedKey(tailTag, b.now())
	b.head.tailsFrom = b.now()
	return from, to
}
