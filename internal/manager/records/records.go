// Package records is the managers' replicated state: a few named CBOR values.
// The leader decides, and the log only stores, so replicas of different builds
// cannot diverge. Each key has one writer at a time.
package records

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/replica"
)

// Format is the first byte of a command and of a value. All formats are encoded alike. A
// later one says that the state may hold keys and fields that an earlier reader would drop.
type Format byte

const (
	// Original is what v0.5.0 and earlier releases wrote.
	Original Format = 1
	// Previous is the latest format that v0.9.0 reads.
	Previous Format = 5
	// Current must be raised by each release that adds a key or a field.
	Current Format = 6
)

// ErrFormat marks a command or value that this build cannot read.
var ErrFormat = errors.New("unknown format of the managers' state")

// MaxElements bounds each list and map of a value that is logged.
const MaxElements = 1 << 17

var (
	encoding = must.Get(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	// A manager of v0.5.0 logged values with more elements, and those must still be read.
	decoding = must.Get(cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode())
	loggable = must.Get(cbor.DecOptions{MaxArrayElements: MaxElements, MaxMapPairs: MaxElements}.DecMode())
)

// Key names a value of type T.
type Key[T any] string

// Family is a set of numbered keys.
type Family[T any] string

// Write sets a key or, with no Value, deletes it.
type Write struct {
	Key   string
	Value []byte
	// Reclaims means that the write is a step toward more room, or a Repair, so nearly full disks take its command.
	Reclaims bool `cbor:"-"`
	err      error
}

// Repair returns w as a write by which the cluster gets over a fault. It must replace a bounded value, and not recur without one.
func (w Write) Repair() Write {
	w.Reclaims = true
	return w
}

// Set returns the write that stores value. The write fails if some manager could not
// decode the value, since that one could then never lead.
func (k Key[T]) Set(value T) Write {
	encoded, err := Encode(value)
	if err == nil {
		err = loggable.Wellformed(encoded[1:])
	}
	return Write{Key: string(k), Value: encoded, err: err}
}

// Delete returns the write that removes the key.
func (k Key[T]) Delete() Write { return Write{Key: string(k)} }

// Get reads the key. It returns the zero value if there is none.
func (k Key[T]) Get(state replica.Getter) (value T, err error) {
	encoded, closer, err := state.Get([]byte(k))
	if errors.Is(err, pebble.ErrNotFound) {
		return value, nil
	} else if err != nil {
		return value, err
	}
	defer closer.Close()
	if err = decode(encoded, &value); err != nil {
		err = fmt.Errorf("reading %s: %w", k, err)
	}
	return value, err
}

// Key returns the family's key with the given number.
func (f Family[T]) Key(n uint64) Key[T] { return Key[T](fmt.Sprintf("%s/%d", f, n)) }

// All reads the whole family.
func (f Family[T]) All(state pebble.Reader) (map[uint64]T, error) {
	iter, err := state.NewIter(&pebble.IterOptions{LowerBound: []byte(f + "/0"), UpperBound: []byte(f + "/:")})
	if err != nil {
		return nil, err
	}
	all := map[uint64]T{}
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		var value T
		n, notNumber := strconv.ParseUint(string(iter.Key()[len(f)+1:]), 10, 64)
		if err = errors.Join(notNumber, decode(iter.Value(), &value)); err != nil {
			err = fmt.Errorf("reading %s: %w", iter.Key(), err)
		}
		all[n] = value
	}
	return all, errors.Join(err, iter.Close())
}

// Command encodes writes that are to be applied together.
func Command(format Format, writes ...Write) ([]byte, error) {
	for _, w := range writes {
		if w.err != nil {
			return nil, fmt.Errorf("encoding %s: %w", w.Key, w.err)
		}
		if len(w.Value) > 0 {
			w.Value[0] = byte(format)
		}
	}
	command, err := Encode(writes)
	command[0] = byte(format)
	return command, err
}

// Commit logs writes if group leads in term. Unless the error matches
// outcome.ErrUnknown, they have been applied or never will be.
func Commit(ctx context.Context, group *replica.Group, term uint64, format Format, writes ...Write) error {
	command, err := Command(format, writes...)
	if err != nil {
		return err
	}
	reclaims := slices.ContainsFunc(writes, func(w Write) bool { return w.Reclaims })
	result, err := group.Propose(ctx, replica.Proposal{Command: command, Term: term, Reclaims: reclaims})
	if err != nil && !errors.Is(err, outcome.ErrRefused) {
		return outcome.Unknown("logging a decision: %w", err)
	}
	if rejected, ok := result.(error); ok {
		return rejected
	}
	return err
}

// Machine applies commands for a replica.Group.
type Machine struct{}

// Restore implements replica.Machine. Nothing is cached.
func (Machine) Restore(pebble.Reader) error { return nil }

// Apply implements replica.Machine. A command of a later format stops the
// replica, since skipping it would make this one diverge from newer builds.
func (Machine) Apply(state *pebble.Batch, _ uint64, command []byte) (any, error) {
	if len(command) > 0 && Format(command[0]) > Current {
		return nil, fmt.Errorf("%w: upgrade this manager", ErrFormat)
	}
	var writes []Write
	if err := decode(command, &writes); err != nil {
		return err, nil
	}
	for _, w := range writes {
		if w.Key == "" || w.Key[0] == replica.Reserved {
			return fmt.Errorf("the key %q is reserved", w.Key), nil
		}
	}
	var err error
	for _, w := range writes {
		if w.Value == nil {
			err = errors.Join(err, state.Delete([]byte(w.Key), nil))
		} else {
			err = errors.Join(err, state.Set([]byte(w.Key), w.Value, nil))
		}
	}
	return nil, err
}

// Encode returns a value in the Original format.
func Encode(value any) ([]byte, error) {
	encoded, err := encoding.Marshal(value)
	return append([]byte{byte(Original)}, encoded...), err
}

// Decode reverses Encode.
func Decode[T any](encoded []byte) (value T, err error) {
	err = decode(encoded, &value)
	return value, err
}

func decode(encoded []byte, value any) error {
	if len(encoded) == 0 || Format(encoded[0]) < Original || Format(encoded[0]) > Current {
		return ErrFormat
	}
	return decoding.Unmarshal(encoded[1:], value)
}
