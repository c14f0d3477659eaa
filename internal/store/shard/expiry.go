package shard

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
)

// An alarm deletes a row without reading it, since a row that old is in no cache.
// So whoever replaces or deletes a row must cancel its alarm, unless the new row
// is also gone by then.
type alarm struct {
	due millis
	id  uint64 // 0 for no alarm
}

const (
	// alarmGrain is the interval between the times at which alarms may be due, so
	// that those of a batch share a row.
	alarmGrain millis = 64
	// alarmLag is how late an alarm is set. A row that is rewritten within that
	// time, as a claim is by its answer, keeps its alarm.
	alarmLag millis = 10_000
	// tailsEvery is how often the tails that are due are dropped.
	tailsEvery millis = 500
	// alarmRows is the most rows of alarms that one batch rings.
	alarmRows = 32
)

func (a alarm) cancelKey() string { return numberedKey(cancelTag, a.due, a.id) }

func (b *Batch) cancel(a alarm) {
	if a.id != 0 {
		b.set(a.cancelKey(), []byte{1})
	}
}

// keep writes a row in place of one with the given alarm.
func (b *Batch) keep(key string, s stored, old alarm) {
	due := (max(s.deleteDue(), b.now()) + alarmLag) / alarmGrain * alarmGrain
	switch {
	case s.expiry.DeleteAfter == 0:
		b.cancel(old)
	case s.deleteDue() <= old.due && old.due <= due:
		s.alarm = old
	default:
		b.cancel(old)
		s.alarm = alarm{due, b.nextID()}
		b.alarms[due] = field.AppendBytes(field.AppendUints(b.alarms[due], s.alarm.id), key)
		b.size += len(key) + 12
	}
	b.set(key, s.encode())
}

// saveAlarms gives each row of alarms an id above theirs and below those of any
// later batch. So the rows list alarms in the order of their cancelKeys.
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

// expire rings about the given number of alarms, if so many are due. It must
// come before the batch's other changes, which scans do not show.
func (b *Batch) expire(limit int) {
	alarms, keys := b.takeAlarms(limit)
	if len(alarms) == 0 {
		return
	}
	cancelled := map[string]bool{}
	for _, row := range b.scan(alarms[0].cancelKey(), alarms[len(alarms)-1].cancelKey()+"\x00", len(alarms)) {
		cancelled[row.Key] = true
		b.set(row.Key, nil)
	}
	for i, a := range alarms {
		if (len(cancelled) == 0 || !cancelled[a.cancelKey()]) && !b.orphaned(a, keys[i]) {
			b.set(keys[i], nil)
		}
	}
}

// Backlog reports whether alarms may be due that the batch has not rung.
func (b *Batch) Backlog() bool { return b.due(b.head.nextAlarm) }

func (b *Batch) due(alarmKey string) bool {
	return alarmKey != "" && alarmKey < numberedKey(alarmTag, b.now()+1)
}

// takeAlarms removes the first rows of alarms, and returns them with their keys.
func (b *Batch) takeAlarms(limit int) (alarms []alarm, keys []string) {
	if !b.Backlog() {
		return nil, nil
	}
	rows := b.scan(b.head.nextAlarm, after(alarmTag), alarmRows)
	b.head.nextAlarm = ""
	for _, row := range rows {
		if b.head.nextAlarm = row.Key; !b.due(row.Key) || len(keys) >= limit {
			break
		}
		in := field.Read(row.Value)
		for len(row.Key) == len(numberedKey(alarmTag, 0, 0)) && in.More() {
			alarms = append(alarms, alarm{binary.BigEndian.Uint64([]byte(row.Key[1:])), in.Uint()})
			keys = append(keys, string(in.Bytes()))
		}
		b.check(row.Key, in.End())
		b.set(row.Key, nil)
		b.head.nextAlarm += "\x00"
	}
	return alarms, keys
}

// dropTails drops those that have come due, unless the batch drops something else.
func (b *Batch) dropTails() {
	if b.dropTo == "" && b.now() >= b.head.tailsFrom+tailsEvery && b.head.hasTails() {
		b.dropFrom, b.dropTo = numberedKey(tailTag, b.head.tailsFrom), numberedKey(tailTag, b.now())
		b.head.tailsFrom = b.now()
	}
}
