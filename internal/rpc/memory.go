package rpc

import "github.com/placewell/placewell/internal/buffer"

// keptCapacity is the largest buffer that a connection keeps while it rests. A
// manager has thousands of connections, and most see a large message only once.
const keptCapacity = 8 << 10

// grown returns b with room for n more bytes, from the pool if it needs more.
func grown(b []byte, n int) []byte {
	if n <= cap(b)-len(b) {
		return b
	}
	larger := append(buffer.Get(len(b)+n).B, b...)
	recycle(b)
	return larger
}

// trimmed returns an empty b, or nil if b was too large to keep.
func trimmed(b []byte) []byte {
	if cap(b) <= keptCapacity {
		return b[:0]
	}
	recycle(b)
	return nil
}

func recycle(b []byte) { (&buffer.Buffer{B: b}).Free() }
