package kv

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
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

// Indexed returns the key of the record whose entry k is.
func (k Key) Indexed() Key {
	end := len(k.Name) - 2
	escaped := k.Name[end-int(binary.BigEndian.Uint16([]byte(k.Name[end:]))) : end-2]
	return Key{strings.TrimPrefix(k.Space, indexPrefix), strings.ReplaceAll(escaped, "\x00\xff", "\x00")}
}

// Range returns the first entries of a group that are not below from, as they were at one moment. It does not wait. An entry
// that a transaction has locked is among them whatever becomes of it, with the Mark 0. Any other has its revision.
//
// A version below the floor is refused, since nobody tells it any more when its index goes out of date.
func Range(ctx context.Context, s Store, version uint64, from Key, limit int) (entries []Read, _ error) {
	answer, err := s.Step(ctx, Write{Key: from, Version: version}, Step{Kind: StepRange, Number: uint64(limit)})
	for in := field.Read(answer.Value); in.More(); {
		entries = append(entries, Read{Key{from.Space, string(in.Bytes())}, in.Uint()})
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
