package kv

import (
	"context"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
)

// CounterPrefix begins the name of each space of counters. No table can have such a name. A counter
// is a quantity from 0 to MaxQuantity, and is 0 until something is given to it.
const CounterPrefix = "#"

// MaxQuantity is the most that a counter holds.
const MaxQuantity = 1 << 60

// ErrOverflow refuses a Give that could take a counter above MaxQuantity. It also matches outcome.ErrRefused.
var ErrOverflow = outcome.Refused("the counter would be over its limit of 2^60")

// IsCounter reports whether k names a counter.
func (k Key) IsCounter() bool { return strings.HasPrefix(k.Space, CounterPrefix) }

// Take holds an amount of a counter, which is subtracted if t commits. It counts t's own takes and gives
// as done. It succeeds, and locks the key, if the quantity suffices however the other open transactions
// end. If it falls short however they end, it changes nothing, and Commit needs the Read. Otherwise it waits.
//
// The zero Txn subtracts at once, outside any transaction.
func (t Txn) Take(ctx context.Context, s Store, by Writer, key Key, amount int64) (taken bool, short Read, _ error) {
	answer, err := s.Step(ctx, by.write(key), Step{Kind: StepTake, Txn: t, Number: uint64(amount)})
	if err != nil || answer.Status == OK {
		return err == nil, Read{}, err
	}
	in := field.Read(answer.Value)
	return false, Read{key, in.Uint()}, nil
}

// Give locks a counter, and adds an amount if t commits. It waits only for a deletion. The zero Txn adds at once.
func (t Txn) Give(ctx context.Context, s Store, by Writer, key Key, amount int64) error {
	_, err := s.Step(ctx, by.write(key), Step{Kind: StepGive, Txn: t, Number: uint64(amount)})
	return err
}

// Count returns the least and the most that a counter can be once its holds are resolved, with those
// of t counted as done. It does not wait, and is no Read. The zero Txn may call it.
func (t Txn) Count(ctx context.Context, s Store, key Key) (least, most int64, _ error) {
	answer, err := s.Step(ctx, Write{Key: key}, Step{Kind: StepCount, Txn: t})
	in := field.Read(answer.Value)
	return int64(in.Uint()), int64(in.Uint()), err
}

// DeleteCounter sets a counter to 0 and frees its row, outside any transaction. It waits until the counter has no holds,
// and meanwhile so does each transaction that has none yet.
func DeleteCounter(ctx context.Context, s Store, by Writer, key Key) error {
	w := by.write(key)
	w.Delete = true
	_, err := s.Step(ctx, w, Step{Kind: StepTake})
	return err
}

// Bounds is Count for a counter's record, as a scan gives it.
func Bounds(counter Record) (least, most int64) {
	in := field.Read(counter.Value)
	quantity, taken, given := int64(in.Uint()), int64(in.Uint()), int64(in.Uint())
	return max(quantity-taken, 0), quantity + given
}
