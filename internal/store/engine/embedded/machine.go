package embedded

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/field"
	"github.com/placewell/placewell/internal/outcome"
	"github.com/placewell/placewell/internal/store/engine"
)

const (
	// commandFormat is the first field of every command.
	commandFormat = 1
	// stampKey holds the stamp of the last command applied. No row has this key.
	stampKey = "\x00stamp"
)

var errOvertaken = outcome.Refused("the shard changed while the batch was being prepared")

// A command takes the state with the stamp base to one with the given stamp.
type command struct {
	base, stamp []byte
	engine.Changes
}

func (c *command) encode() []byte {
	size := 128
	for _, row := range c.Rows {
		size += len(row.Key) + len(row.Value) + 5
	}
	buf := field.AppendUints(make([]byte, 0, size), commandFormat)
	buf = field.AppendBytes(field.AppendBytes(buf, c.base), c.stamp)
	buf = field.AppendBytes(field.AppendBytes(buf, c.DropFrom), c.DropTo)
	for _, row := range c.Rows {
		buf = field.AppendBytes(field.AppendBytes(buf, row.Key), row.Value)
	}
	return buf
}

// machine applies commands. It implements replica.Machine.
type machine struct{}

func (machine) Restore(pebble.Reader) error { return nil }

// Apply stops the replica at a command that it cannot read. Only a store writes
// commands, and to skip one that others apply would split the shard.
func (machine) Apply(state *pebble.Batch, index uint64, encoded []byte) (any, error) {
	in := field.Read(encoded)
	if format := in.Uint(); format != commandFormat {
		return nil, fmt.Errorf("command %d has format %d, and this program knows only %d", index, format, commandFormat)
	}
	base, stamp, dropFrom, dropTo := in.Bytes(), in.Bytes(), in.Bytes(), in.Bytes()
	if current, err := hasStamp(state, base); err != nil || !current {
		return errOvertaken, err
	}
	err := state.Set([]byte(stampKey), stamp, nil)
	if err == nil && bytes.Compare(dropFrom, dropTo) < 0 {
		err = state.DeleteRange(dropFrom, dropTo, nil)
	}
	for err == nil && in.More() {
		if key, value := in.Bytes(), in.Bytes(); value != nil {
			err = state.Set(key, value, nil)
		} else {
			err = state.Delete(key, nil)
		}
	}
	return nil, errors.Join(err, in.End())
}

func hasStamp(state pebble.Reader, stamp []byte) (bool, error) {
	current, closer, err := state.Get([]byte(stampKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return stamp == nil, nil
	}
	if err != nil {
		return false, err
	}
	defer closer.Close()
	return bytes.Equal(current, stamp), nil
}
