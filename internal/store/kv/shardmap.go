package kv

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"
	"unsafe"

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
	// Shards holds the addresses of each shard's servers.
	Shards [][]string
	// Moving is set while the last shard is still being set up and filled.
	Moving bool
}

// Add returns the map with one more shard. The caller makes it durable, passes
// it to Client.Install until that succeeds, and then replaces it by Settled.
func (m *Map) Add(servers []string) (*Map, error) {
	next := &Map{Epoch: 1, Shards: [][]string{slices.Clone(servers)}, Moving: true}
	if m != nil {
		if m.Moving {
			return nil, fmt.Errorf("%w: shard %d is still being added", ErrBadMap, len(m.Shards))
		}
		next.Epoch, next.Shards = m.Epoch+1, slices.Concat(m.Shards, next.Shards)
	}
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, nil
}

// Settled returns the map that follows m once its last shard has been filled.
func (m *Map) Settled() *Map { return &Map{Epoch: m.Epoch + 1, Shards: m.Shards} }

// Replace returns the map in which a server has a new address.
func (m *Map) Replace(old, replacement string) (*Map, error) {
	for i := range m.size() {
		if at := slices.Index(m.Shards[i], old); at >= 0 {
			next := &Map{Epoch: m.Epoch + 1, Shards: slices.Clone(m.Shards), Moving: m.Moving}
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

// sameShape reports whether two maps differ in their epochs at most.
func (m *Map) sameShape(other *Map) bool {
	return m.Moving == other.Moving && slices.EqualFunc(m.Shards, other.Shards, SameServers)
}

func (m *Map) size() int {
	if m == nil {
		return 0
	}
	return len(m.Shards)
}

// Newer reports whether m is later than the map of the given epoch.
func (m *Map) Newer(epoch uint64) bool { return m != nil && m.Epoch > epoch }

// Append appends the encoding of m.
func (m *Map) Append(buf []byte) []byte {
	buf = field.AppendUints(buf, m.Epoch, field.Flags(m.Moving), uint64(len(m.Shards)))
	for _, servers := range m.Shards {
		buf = field.AppendUints(buf, uint64(len(servers)))
		for _, address := range servers {
			buf = field.AppendBytes(buf, address)
		}
	}
	return buf
}

// ReadMap reverses Append, and validates the map.
func ReadMap(in *field.Reader) (*Map, error) {
	m := &Map{Epoch: in.Uint()}
	in.Flags(&m.Moving)
	m.Shards = make([][]string, in.Int(MaxShards))
	for i := range m.Shards {
		for range in.Int(MaxServers) {
			m.Shards[i] = append(m.Shards[i], string(in.Bytes()))
		}
	}
	return m, m.Validate()
}

// Validate reports whether m is within the limits and names no server twice.
func (m *Map) Validate() error {
	if m.size() == 0 || m.size() > MaxShards {
		return fmt.Errorf("%w: it must have 1 to %d shards", ErrBadMap, MaxShards)
	}
	seen := map[string]bool{}
	for _, servers := range m.Shards {
		if len(servers) == 0 || len(servers) > MaxServers {
			return fmt.Errorf("%w: a shard must have 1 to %d servers, not %d", ErrBadMap, MaxServers, len(servers))
		}
		for _, address := range servers {
			if address == "" || seen[address] {
				return fmt.Errorf("%w: the address %q is empty or already in use", ErrBadMap, address)
			}
			seen[address] = true
		}
	}
	return nil
}

// Owner returns the shard that holds slot once m has settled.
func (m *Map) Owner(slot int) int { return OwnerAmong(len(m.Shards), slot) }

// OwnerAmong is Owner for any map of so many shards.
func OwnerAmong(shards, slot int) int { return int(owners(shards)[slot]) }

// Spans returns, in order, the slots that a shard holds once m has settled.
func (m *Map) Spans(shard int) []Span { return SpansAmong(len(m.Shards), shard) }

// SpansAmong is Spans for any map of so many shards.
func SpansAmong(shards, shard int) (spans []Span) {
	table := owners(shards)[:]
	for at := 0; ; {
		skip := bytes.IndexByte(table[at:], byte(shard))
		if skip < 0 {
			return spans
		}
		from := at + skip
		at = Slots - len(bytes.TrimLeft(table[from:], string(rune(shard))))
		spans = append(spans, Span{from, at})
	}
}

// Slot returns the slot of the records with the given name, in every space.
// It is part of the stored format.
func Slot(name string) int {
	// The multiplication breaks up the CRC's linearity, which would otherwise
	// crowd names that differ in a few digits.
	unchanged := unsafe.Slice(unsafe.StringData(name), len(name)) // A copy would be on the heap.
	return int(crc32.ChecksumIEEE(unchanged) * 0x9e3779b1 >> 16)
}

var ownerTables sync.Map // by number of shards

// owners returns each slot's shard. A new shard takes an equal share from the
// top of every other, so slots move in long runs, only to the newest shard, and
// never back. It is part of the stored format.
func owners(shards int) *[Slots]uint8 {
	if table, ok := ownerTables.Load(shards); ok {
		return table.(*[Slots]uint8)
	}
	table := new([Slots]uint8)
	for n := 2; n <= shards; n++ {
		var kept [MaxShards]int
		share := Slots / n
		for slot, shard := range table {
			if kept[shard]++; kept[shard] > share {
				table[slot] = uint8(n - 1)
			}
		}
	}
	ownerTables.Store(shards, table)
	return table
}
