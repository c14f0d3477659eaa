package kv

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
)

const (
	// Slots is the number of parts into which keys are hashed. A slot is the
	// least that moves between shards.
	Slots = 1 << 16
	// MaxShards is the most shards that a Map may have.
	MaxShards = 128
	// MaxServers is the most servers that a shard may have.
	MaxServers = 9
)

// Map says which shard holds each key. It is immutable, and nil is the map with
// no shards. A map is only a hint: each shard knows which slots it owns, and
// turns away the rest.
type Map struct {
	// Epoch rises with each change. Its upper half is the Store.
	Epoch uint64
	// Shards holds the addresses of each shard's servers. One that has been removed keeps its place, and has none.
	Shards [][]string
	// Moving is set while slots are on their way from the last layout to this one.
	Moving bool
	// Rearranged counts the layouts that did not add a shard. From the first, Runs lists every slot in order.
	// Until then the slots follow from the number of shards.
	Rearranged int   `cbor:",omitempty" json:",omitempty"`
	Runs       []Run `cbor:",omitempty" json:",omitempty"`
}

// Clone returns a copy of m, whose list of shards may be changed.
func (m *Map) Clone() *Map {
	clone := *m
	clone.Shards = slices.Clone(m.Shards)
	return &clone
}

// Present lists the shards that have not been removed.
func (m *Map) Present() (shards []int) {
	for i := range m.Size() {
		if !m.Removed(i) {
			shards = append(shards, i)
		}
	}
	return shards
}

// Removed reports whether a shard has left the store.
func (m *Map) Removed(shard int) bool { return len(m.Shards[shard]) == 0 }

// Settled returns the map that follows m once its slots have moved.
func (m *Map) Settled() *Map {
	next := m.Clone()
	next.Epoch++
	next.Settle()
	return next
}

// Settle ends the move, and removes any shard that has given up all its slots.
func (m *Map) Settle() {
	m.Moving = false
	for i := range m.Shards {
		if m.Listed() && m.Spans(i) == nil {
			m.Shards[i] = nil
		}
	}
}

// Replace returns the map in which a server has a new address.
func (m *Map) Replace(old, replacement string) (*Map, error) {
	for i := range m.Size() {
		if at := slices.Index(m.Shards[i], old); at >= 0 {
			next := m.Clone()
			next.Epoch++
			next.Shards[i] = slices.Clone(m.Shards[i])
			next.Shards[i][at] = replacement
			return next, next.Validate()
		}
	}
	return nil, fmt.Errorf("%w: no shard has the server %q", ErrBadMap, old)
}

// Store numbers the stores that a cluster has had. It changes only when
// one is given up and another begun, and then rises.
func (m *Map) Store() uint64 { return m.Epoch >> 32 }

// Stamp raises the epoch of a map that is about to replace the one of epoch last.
// Managers that were restored cannot know which epochs were used after their backup.
// So both halves keep up with the cluster's age in seconds, which all backups share.
// With fresh, m is the first map of another store.
func (m *Map) Stamp(last uint64, age time.Duration, fresh bool) {
	seconds := uint64(max(age, 0) / time.Second)
	if fresh {
		m.Epoch = max(last>>32+1, seconds) << 32
	}
	m.Epoch = max(m.Epoch, last+1, m.Store()<<32|seconds)
}

// SameServers reports whether two lists have the same addresses, in any order.
func SameServers(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// SameShape reports whether two maps differ in their epochs at most.
func (m *Map) SameShape(other *Map) bool {
	return m.Moving == other.Moving && m.Layout() == other.Layout() && slices.EqualFunc(m.Shards, other.Shards, SameServers)
}

// Size counts the shards, with those that have been removed.
func (m *Map) Size() int {
	if m == nil {
		return 0
	}
	return len(m.Shards)
}

// Newer reports whether m is later than the map of the given epoch.
func (m *Map) Newer(epoch uint64) bool { return m != nil && m.Epoch > epoch }

// Append appends the encoding of m.
func (m *Map) Append(buf []byte) []byte {
	buf = field.AppendUints(buf, m.Epoch, field.Flags(m.Moving, m.Listed()), uint64(len(m.Shards)))
	for _, servers := range m.Shards {
		buf = field.AppendUints(buf, uint64(len(servers)))
		for _, address := range servers {
			buf = field.AppendBytes(buf, address)
		}
	}
	if m.Listed() {
		buf = field.AppendUints(buf, uint64(m.Rearranged), uint64(len(m.Runs)))
		for _, run := range m.Runs {
			buf = field.AppendUints(buf, uint64(run.To), uint64(run.Owner), uint64(run.Giver))
		}
	}
	return buf
}

// ReadMap reverses Append, and validates the map.
func ReadMap(in *field.Reader) (*Map, error) {
	m := &Map{Epoch: in.Uint()}
	var listed bool
	in.Flags(&m.Moving, &listed)
	m.Shards = make([][]string, in.Int(MaxShards))
	for i := range m.Shards {
		for range in.Int(MaxServers) {
			m.Shards[i] = append(m.Shards[i], string(in.Bytes()))
		}
	}
	if listed {
		m.Rearranged, m.Runs = in.Int(math.MaxInt32), make([]Run, in.Int(Slots))
		for i := range m.Runs {
			m.Runs[i] = Run{To: in.Int(Slots), Owner: in.Int(MaxShards), Giver: in.Int(MaxShards)}
		}
	}
	return m, m.Validate()
}

// Validate reports whether m is within the limits and names no server twice.
func (m *Map) Validate() error {
	if m.Size() == 0 || m.Size() > MaxShards {
		return fmt.Errorf("%w: it must have 1 to %d shards", ErrBadMap, MaxShards)
	}
	seen := map[string]bool{}
	for _, servers := range m.Shards {
		if len(servers) == 0 && !m.Listed() || len(servers) > MaxServers {
			return fmt.Errorf("%w: a shard must have 1 to %d servers, not %d", ErrBadMap, MaxServers, len(servers))
		}
		for _, address := range servers {
			if address == "" || seen[address] {
				return fmt.Errorf("%w: the address %q is empty or already in use", ErrBadMap, address)
			}
			seen[address] = true
		}
	}
	return m.validateRuns()
}

// Outgrows reports whether m is of a later store than other, or of the same one in a later layout.
// Epochs cannot say that, since managers that went back in time stamp an old map with a new one.
func (m *Map) Outgrows(other *Map) bool {
	switch {
	case m == nil || other == nil:
		return m != nil
	case m.Store() != other.Store():
		return m.Store() > other.Store()
	}
	return m.Layout() > other.Layout()
}
