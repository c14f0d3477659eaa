package rpc

import "github.com/placewell/placewell/internal/transport/buffer"

// keptCapacity is the largest buffer that a connection keeps while it rests. A
// manager has thousands of connections, and most see a large message only once.
const keptCapacity = 8 << 10

// trimmed returns an empty b, or nil if b was too large to keep.
func trimmed(b []byte) []byte {
	if cap(b) <= keptCapacity {
		return b[:0]
	}
	buffer.Recycle(b)
	return nil
}
