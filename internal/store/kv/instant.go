package kv

import (
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/field"
)

// An Instant orders the commits of all shards. It is a hybrid logical clock, in microseconds since 1970.
// A commit's instant is above that of every commit that it may depend on, so the commits up
// to any one instant are a state in which the store could have crashed. Rows of a format below 3 have none.
type Instant uint64

// InstantOf returns the instant of a date.
func InstantOf(date time.Time) Instant { return Instant(max(date.UnixMicro(), 0)) }

// Time returns the date of i.
func (i Instant) Time() time.Time { return time.UnixMicro(int64(i)).UTC() }

// String returns the date of i in the form of RFC 3339.
func (i Instant) String() string { return i.Time().Format(time.RFC3339Nano) }

// An InstantClock holds the highest instant that its owner has seen. It is safe for concurrent use.
type InstantClock struct{ highest atomic.Uint64 }

// Instant returns the highest instant seen.
func (c *InstantClock) Instant() Instant { return Instant(c.highest.Load()) }

// Witness raises the clock to seen.
func (c *InstantClock) Witness(seen Instant) {
	for old := c.highest.Load(); old < uint64(seen); old = c.highest.Load() {
		c.highest.CompareAndSwap(old, uint64(seen))
	}
}

// instantFor returns the Instant of a request on p. It is 0 for a follower of a shard that has no instants yet.
func (c *Client) instantFor(p *path) Instant {
	if p.description.Instant == 0 && p.via != 0 {
		return 0
	}
	return max(c.Instant(), 1)
}

// These bits of an answer's status and of a receipt's sequence say that an instant follows.
const timedAnswer, timedReceipt = 1 << 6, 1 << 55

func (i Instant) appendIfSet(buf []byte) []byte {
	if i == 0 {
		return buf
	}
	return field.AppendUints(buf, uint64(i))
}

// appendAfter appends a number, and then i if it is set, which the given bit of the number says.
func (i Instant) appendAfter(buf []byte, number, bit uint64) []byte {
	if i != 0 {
		number |= bit
	}
	return i.appendIfSet(field.AppendUints(buf, number))
}

func readInstant(in *field.Reader, present bool) Instant {
	if !present {
		return 0
	}
	return Instant(in.Uint())
}

// readTimed reverses appendAfter.
func readTimed(in *field.Reader, bit uint64) (uint64, Instant) {
	number := in.Uint()
	return number &^ bit, readInstant(in, number&bit != 0)
}

// A Clock is a client's highest instant. Whoever hands work from one client to another passes that on.
type Clock interface {
	Instant() Instant
	Witness(seen Instant)
}

// ClockOf returns the clock of a store. One in memory has none, and needs none.
func ClockOf(s Store) Clock {
	if clock, ok := s.(Clock); ok {
		return clock
	}
	return new(InstantClock)
}
