package kv

import "time"

// A Mark is a point in a shard's history: a generation, one start of its database, and the shard's time in a batch.
type Mark struct {
	// Shard is Unnamed while the rows have the format that v0.6.0 left.
	Shard      ShardID `cbor:",omitempty"`
	Generation uint64  `cbor:",omitempty"`
	// Clock is 0 if the server knows of no commit.
	Clock uint64
	Time  time.Duration
}

// After reports whether m is the later of two marks in one history.
func (m Mark) After(other Mark) bool {
	return m.Generation > other.Generation || m.Generation == other.Generation && m.Time > other.Time
}
