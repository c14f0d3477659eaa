package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/pace"
	"github.com/placewell/placewell/internal/store/engine"
)

const (
	// stampKey holds the stamp of the last command applied. No row has this key.
	stampKey = "\x00stamp"
	// longestRest is the most that storing a generation rests for each unit of work. A
	// collection that meets it at full speed is drawn out, and stops every batch meanwhile.
	longestRest = 12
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
	// A replica stops at a format that it does not know, or it might lead a shard whose rows it cannot read.
	buf := field.AppendUints(make([]byte, 0, size), max(c.Format, 1))
	buf = field.AppendBytes(field.AppendBytes(buf, c.base), c.stamp)
	buf = field.AppendBytes(field.AppendBytes(buf, c.DropFrom), c.DropTo)
	if c.Format >= newRowsFormat {
		buf = field.AppendBytes(buf, markNewRows(c.Rows))
	}
	for _, row := range c.Rows {
		buf = field.AppendBytes(field.AppendBytes(buf, row.Key), row.Value)
	}
	return buf
}

// machine applies commands. It implements replica.Buffer: most rows are rewritten
// within milliseconds, and a hash table takes them for a fraction of what Pebble's
// skip list does. A full generation is so large that it bypasses that list too.
type machine struct {
	// capacity is about the bytes of commands in a generation.
	capacity int

	mu            sync.RWMutex
	stamp         []byte
	young, sealed *generation // sealed is nil unless it is being stored
	whole         int32       // young's versions below it are of whole commands
	summary       summary
	nextFilter    *filter // nil unless it is being built
	crowded       bool    // the last count found too many keys for a filter
}

// newMachine varies the capacity, so that replicas do not flush and compact in step.
func newMachine(capacity int) *machine {
	return &machine{capacity: capacity*3/4 + rand.IntN(capacity/2), young: newGeneration(), summary: summary{short: new(shortRows)}}
}

// Restore implements replica.Machine.
func (m *machine) Restore(state pebble.Reader) error {
	stamp, err := readRow(state, []byte(stampKey))
	if err != nil {
		return err
	}
	short, err := readShortRows(state)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stamp, m.summary, m.nextFilter = stamp, summary{short: short}, nil
	return nil
}

// Apply stops the replica at a command that it cannot read. Only a store writes
// commands, and to skip one that others apply would split the shard.
func (m *machine) Apply(_ *pebble.Batch, index uint64, encoded []byte) (any, error) {
	c, err := ParseCommand(encoded)
	if err != nil {
		return nil, fmt.Errorf("command %d: %w", index, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !bytes.Equal(c.base, m.stamp) {
		return errOvertaken, nil
	}
	if err := m.young.add(c.rows, c.fresh, c.drop); err != nil {
		return nil, fmt.Errorf("command %d: %w", index, err)
	}
	m.stamp, m.whole = c.stamp, int32(len(m.young.versions))
	return nil, nil
}

// Full implements replica.Buffer.
func (m *machine) Full() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.young.weight() >= m.capacity
}

// restRatio is how long storing the sealed generation may rest for each unit of work. It
// falls to nothing well before the young one is full, when commands would have to wait.
func (m *machine) restRatio() float64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return longestRest * max(1-4*float64(m.young.weight())/float64(m.capacity), 0)
}

// Seal implements replica.Buffer.
func (m *machine) Seal() (write func(*pebble.Batch) error, stored func()) {
	next := newGeneration()
	m.mu.Lock()
	defer m.mu.Unlock()
	sealed, stamp := m.young, m.stamp
	next.room = max(next.room, 1<<bits.Len(uint(len(sealed.versions))))
	m.young, m.sealed, m.whole = next, sealed, 0
	write = func(batch *pebble.Batch) error {
		var rester pace.Rester
		return errors.Join(
			// A batch that grows is copied. That can start a collection and then hold it up, and with it every command.
			batch.SetRepr(make([]byte, batchrepr.HeaderLen, sealed.batchSize())),
			batch.Set([]byte(stampKey), stamp, nil),
			sealed.write(batch, func() { rester.Rest(m.restRatio()) }),
		)
	}
	return write, m.stored
}
