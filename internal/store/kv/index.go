package kv

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
)

// The entries of a table's indexes are empty records in one pinned space. An entry's name is
//
//	group    groupSize bytes of a hash, which begin with the slot
//	order    the record's ordering fields, encoded to sort as bytes
//	key      the record's key, by AppendOrdered
//	size     that of the last part, in two bytes
//
// So a group's entries lie together and in order, and each names its record to a reader who has no declaration.
const (
	indexPrefix = PinnedPrefix + "index/"
	groupSize   = 16
	// MaxPosition bounds what follows the group. It leaves room for the name that comes next in order.
	MaxPosition = MaxName - groupSize - 1
	// MaxRange is the most entries that one Range returns.
	MaxRange = 128
)

// IndexStateSpace has the records that say whether an index may be read.
const IndexStateSpace = "/indexes"

// IndexSpace returns the space of a table's entries.
func IndexSpace(table string) string { return indexPrefix + table }

// IsIndex reports whether a space is that of a table's entries.
func IsIndex(space string) bool { return strings.HasPrefix(space, indexPrefix) }

// Group returns the key with which the entries of a group begin. The identity covers the index and the group's value.
func Group(table string, identity []byte) Key {
	hash := sha256.Sum256(identity)
	return Pin(IndexSpace(table), int(binary.BigEndian.Uint16(hash[:]))%Slots, string(hash[pinSize:groupSize]))
}

// AppendOrdered appends text so that it sorts as it does alone, whatever follows it.
func AppendOrdered(buf []byte, text string) []byte {
	return append(append(buf, strings.ReplaceAll(text, "\x00", "\x00\xff")...), 0, 0)
}

// Entry returns the key of a record's entry in the group k.
func (k Key) Entry(order []byte, record string) Key {
	name := AppendOrdered(order, record)
	k.Name += string(binary.BigEndian.AppendUint16(name, uint16(len(name)-len(order))))
	return k
}

// SplitEntry divides the name of an entry into its group and its position there.
func (k Key) SplitEntry() (group, position string) {
	size := min(len(k.Name), groupSize)
	return k.Name[:size], k.Name[size:]
}

// Indexed returns the key of the record whose entry k is. It has no name if k is no entry.
func (k Key) Indexed() Key {
	record, end := Key{Space: strings.TrimPrefix(k.Space, indexPrefix)}, len(k.Name)-2
	if end < 0 {
		return record
	}
	if size := int(binary.BigEndian.Uint16([]byte(k.Name[end:]))); 2 <= size && size <= end {
		record.Name = strings.ReplaceAll(k.Name[end-size:end-2], "\x00\xff", "\x00")
	}
	return record
}

// A Ranged is an entry that Range has found. One that a transaction has locked has the Mark 0, and any other its revision.
type Ranged struct {
	Read
	// Record is what a Get would have returned at the same moment, if HasRecord is set.
	Record    Record
	HasRecord bool
	// RecordLocked says that the shard has left the record out because a transaction has locked it.
	RecordLocked bool
}

// RangeHasRecords is the Revision of an answer to StepRange whose entries are encoded by Ranged.Append. A server
// of release.Previous sends only the name and the mark of each, and so does any other if the request's If is 0.
const RangeHasRecords = 1

// Append appends the encoding of r.
func (r *Ranged) Append(buf []byte, withRecords bool) []byte {
	buf = field.AppendUints(field.AppendBytes(buf, r.Key.Name), r.Mark)
	if withRecords {
		buf = r.Record.append(field.AppendUints(buf, field.Flags(r.HasRecord, r.RecordLocked)))
	}
	return buf
}

// Range returns the first entries of a group that are not below from, as they were at one moment. It does not wait, and an entry
// that a transaction has locked is among them whatever becomes of it. The shard may add the records of the first so many.
//
// A version below the floor is refused, since nobody tells it any more when its index goes out of date.
func Range(ctx context.Context, s Store, version uint64, from Key, limit, records int) ([]Ranged, error) {
	answer, err := s.Step(ctx, Write{Key: from, Version: version, If: uint64(records)}, Step{Kind: StepRange, Number: uint64(limit)})
	var entries []Ranged
	for in := field.Read(answer.Value); in.More(); {
		entry := Ranged{Read: Read{Key{from.Space, string(in.Bytes())}, in.Uint()}}
		if answer.Revision == RangeHasRecords {
			in.Flags(&entry.HasRecord, &entry.RecordLocked)
			entry.Record = readRecord(&in)
		}
		entries = append(slices.Grow(entries, limit-min(limit, len(entries))), entry)
	}
	return entries, err
}

// Prune deletes an entry that its record did not call for when that was read, which must have been after the entry.
// Whoever makes the record call for it again writes the entry anew, so the revision keeps a needed one from being deleted.
func Prune(ctx context.Context, s Store, version uint64, entry Read) (err error) {
	if entry.Mark != 0 {
		_, _, err = s.Swap(ctx, Write{Key: entry.Key, If: entry.Mark, Delete: true, Version: version})
	}
	return err
}
