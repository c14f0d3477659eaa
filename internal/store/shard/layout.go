// Package shard is the meaning of a shard's rows: records, their expiry, the
// memory of each client's recent writes, and which slots the shard owns. It is
// pure. It keeps nothing between transactions, and its only clock is the
// engine's reading, so every engine behaves alike and any server can take over.
//
// The rows, by the first byte of their keys:
//
//	a giver              how far the latest move from that shard has come
//	b                    how far the continuous backup has come
//	bt                   the timescales on which commits are dated
//	c                    settings: map, floor and owned slots
//	d id                 the key of a record that changed while it was being moved
//	f table              the end of a followed table's change log
//	g number             a stamp: the revision counter at the latest deletion in some slots
//	h                    head: format, revision counter, time, instant, progress of expiry
//	j table id           the change log: the records that one batch changed
//	l                    generation: its number, and whether the shard has stopped
//	m                    the managers' seal
//	n                    the mark of the latest restore
//	o                    engine.OriginKey
//	p                    the point at which the rows stood when each of their clocks ended
//	q name               the stamp of some spaces' queues
//	r space slot name    a record
//	s client             a session: the verdicts that a client may ask for again
//	t time id            a tail: the part of a value that is gone at that time
//	v time id            the cancellation of an alarm
//	w shard              no longer written or read
//	x time id            alarms: keys of records and sessions to delete at that time
//
// Reads judge expiry by the head's time, so reclaiming the space may lag.
package shard

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// originalFormat is the version of a new shard's rows, which every release reads. A shard keeps
// the format that it has until the managers raise it to kv.RowFormat.
const originalFormat = 1

// generationFormat is the first in which every shard has the row of its generation.
const generationFormat = 3

const (
	incomingTag   = "a"
	changeTag     = "d"
	settingsKey   = "c"
	headKey       = "h"
	generationKey = "l"
	recordTag     = "r"
	sessionTag    = "s"
	tailTag       = "t"
	cancelTag     = "v"
	alarmTag      = "x"
)

// millis is a duration, or a time on the shard's clock, in milliseconds.
type millis = uint64

func ceil(d time.Duration) millis { return millis((d + time.Millisecond - 1) / time.Millisecond) }

func duration(m millis) time.Duration { return time.Duration(m) * time.Millisecond }

// position returns the row key of a slot and name. The slot may be kv.Slots.
func position[Name string | []byte](space string, slot int, name Name) string {
	return recordTag + string([]byte{byte(len(space))}) + space + string([]byte{byte(slot >> 16), byte(slot >> 8), byte(slot)}) + string(name)
}

func recordKey(k kv.Key) string { return position(k.Space, k.Slot(), k.Name) }

// splitKey reverses recordKey.
func splitKey(key string) (kv.Key, error) {
	if len(key) < 2 || len(key) < int(key[1])+5 {
		return kv.Key{}, fmt.Errorf("row %q: %w", key, field.ErrMalformed)
	}
	end := 2 + int(key[1])
	return kv.Key{Space: key[2:end], Name: key[end+3:]}, nil
}

// slotOf returns the slot of a record's row, and -1 for any other.
func slotOf(key string) int {
	if len(key) < 2 || key[:1] != recordTag || len(key) < int(key[1])+5 {
		return -1
	}
	slot := key[2+int(key[1]):]
	return int(slot[1])<<8 | int(slot[2])
}

// numberedKey returns a key that sorts by its numbers.
func numberedKey(tag string, numbers ...uint64) string {
	key := append(make([]byte, 0, 17), tag...)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return string(key)
}

// after returns the least key above every key with the given tag.
func after(tag string) string { return string(rune(tag[0] + 1)) }

// head is the row that every transaction rewrites.
type head struct {
	format uint64
	// revision is the latest given out. Tails and alarms take their ids from it.
	revision uint64
	// now is the shard's time: the sum of intervals that some server saw pass. It
	// stands still between clocks, and so never runs ahead of true time.
	now     time.Duration
	reading engine.Reading
	// No alarm is below nextAlarm, which is empty if there is none.
	nextAlarm string
	// No tail is due before tailsFrom, or after tailsTo.
	tailsFrom, tailsTo millis
	// used is set by the first write of a client.
	used bool
	// instant is that of the commit which wrote the row.
	instant  kv.Instant
	calendar calendar
}

func (h *head) hasTails() bool { return h.tailsTo != 0 && h.tailsFrom <= h.tailsTo }

// origin is the time of a new shard. Records that move in may be older than it.
const origin = 10 * kv.MaxExpiry

func (h *head) append(buf []byte) []byte {
	buf = field.AppendUints(buf, h.format, h.revision, uint64(h.now), h.reading.Clock, uint64(h.reading.Time),
		h.tailsFrom, h.tailsTo, field.Flags(h.used))
	buf = field.AppendBytes(buf, h.nextAlarm)
	if h.instant != 0 {
		buf = field.AppendUints(buf, uint64(h.instant), uint64(h.calendar.date), uint64(h.calendar.behind))
	}
	if recent := h.calendar.recent; recent.lead != 0 {
		buf = field.AppendUints(buf, uint64(h.calendar.lead), uint64(recent.behind), uint64(recent.lead))
	} else if h.calendar.lead != 0 {
		buf = field.AppendUints(buf, uint64(h.calendar.lead))
	}
	return buf
}

func (h *head) parse(b []byte) error {
	if b == nil {
		*h = head{format: originalFormat, now: origin}
		return nil
	}
	in := field.Read(b)
	h.format = in.Uint()
	if h.format < originalFormat || h.format > kv.RowFormat {
		return fmt.Errorf("the shard has format %d, and this program knows only up to %d", h.format, kv.RowFormat)
	}
	h.revision, h.now = in.Uint(), time.Duration(in.Uint())
	h.reading = engine.Reading{Clock: in.Uint(), Time: time.Duration(in.Uint())}
	h.tailsFrom, h.tailsTo = in.Uint(), in.Uint()
	in.Flags(&h.used)
	h.nextAlarm = string(in.Bytes())
	if in.More() {
		h.instant = kv.Instant(in.Uint())
		h.calendar = calendar{date: time.Duration(in.Uint()), behind: time.Duration(in.Uint())}
	}
	if in.More() {
		h.calendar.lead = time.Duration(in.Uint())
	}
	if in.More() {
		h.calendar.recent = lag{time.Duration(in.Uint()), time.Duration(in.Uint())}
	}
	return in.End()
}

// stored is the row of a record or session. The zero value is none.
type stored struct {
	revision uint64
	value    []byte
	// The fields up to the parts are set only if the row expires.
	expiry  kv.Expiry
	written millis
	alarm   alarm
	// tail, if not 0, is the id of the row with tailSize more bytes of the value.
	tail     uint64
	tailSize int
	// generation is the one in which the record was written.
	generation uint64
	parts
}

// The numbers of the parts that may follow a row's generation, in this order. Each is followed by
// its bytes, with their length. None may be written below generationFormat.
const (
	datePart   = 1
	intentPart = 2
	formerPart = 3
)

// formerFormat is the first in which a row may have a formerPart.
const formerFormat = 4

// parts are those of a row. They name nothing outside it, so they can be copied to any shard as they are.
type parts struct {
	// date is what a table's expiry counts from, in seconds on the wall clock, or 0.
	date uint64
	// intent is what a transaction means to write, or nil. A row may have one and no revision.
	intent []byte
	// former is the revision that a sweep replaced without changing what the record means, or 0.
	former uint64
}

func (p *parts) noParts() bool { return p.date == 0 && len(p.intent) == 0 && p.former == 0 }

func (p *parts) appendParts(buf []byte) []byte {
	if p.date != 0 {
		buf = field.AppendBytes(append(buf, datePart), field.AppendUints(nil, p.date))
	}
	if len(p.intent) > 0 {
		buf = field.AppendBytes(append(buf, intentPart), p.intent)
	}
	if p.former != 0 {
		buf = field.AppendBytes(append(buf, formerPart), field.AppendUints(nil, p.former))
	}
	return buf
}

func (p *parts) readParts(in *field.Reader) error {
	for in.More() {
		switch number, content := in.Uint(), in.Bytes(); number {
		case datePart:
			date := field.Read(content)
			if p.date = date.Uint(); date.End() != nil {
				return field.ErrMalformed
			}
		case formerPart:
			former := field.Read(content)
			if p.former = former.Uint(); former.End() != nil {
				return field.ErrMalformed
			}
		case intentPart:
			p.intent = content
		default:
			return fmt.Errorf("it has a part %d, which this program does not know", number)
		}
	}
	return in.End()
}

func (s *stored) expires() bool { return s.expiry != kv.Expiry{} }

// tailDue is when the tail is gone, by trimming or with the record.
func (s *stored) tailDue() millis {
	if e := s.expiry; e.TrimAfter > 0 && (e.DeleteAfter == 0 || e.TrimAfter < e.DeleteAfter) {
		return s.written + ceil(e.TrimAfter)
	}
	return s.deleteDue()
}

func (s *stored) deleteDue() millis { return s.written + ceil(s.expiry.DeleteAfter) }

func (s *stored) encode() []byte {
	buf := field.AppendUints(make([]byte, 0, len(s.value)+len(s.intent)+56), s.revision)
	buf = field.AppendBytes(buf, s.value)
	more := s.generation != 0 || !s.noParts()
	if e := s.expiry; s.expires() || more {
		buf = field.AppendUints(buf, ceil(e.TrimAfter), uint64(e.TrimTo), ceil(e.DeleteAfter))
	}
	if s.expires() {
		buf = field.AppendUints(buf, s.written, s.alarm.due, s.alarm.id, s.tail, uint64(s.tailSize))
	}
	if more {
		buf = s.appendParts(field.AppendUints(buf, s.generation))
	}
	return buf
}

func (s *stored) parse(b []byte) error {
	if *s = (stored{}); b == nil {
		return nil
	}
	in := field.Read(b)
	s.revision, s.value = in.Uint(), in.Bytes()
	if in.More() {
		s.expiry = kv.Expiry{TrimAfter: duration(in.Uint()), TrimTo: in.Int(kv.MaxValue), DeleteAfter: duration(in.Uint())}
	}
	if s.expires() {
		s.written, s.alarm, s.tail, s.tailSize = in.Uint(), alarm{in.Uint(), in.Uint()}, in.Uint(), in.Int(kv.MaxValue)
	}
	if in.More() {
		s.generation = in.Uint()
	}
	return s.readParts(&in)
}
