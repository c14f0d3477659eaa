package rpc

import (
	"sync/atomic"

	"github.com/placewell/placewell/internal/transport/buffer"
)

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

// leastHeld is the size from which a request counts in held. Only a backlog of smaller ones takes much memory.
const leastHeld = 64 << 10

var held atomic.Int64

// HeldBytes returns what the process holds for the large requests that it is serving:
// the buffer of each, and the copy that decoding makes of it.
func HeldBytes() int64 { return held.Load() }

func countHeld(request *buffer.Buffer, sign int) {
	if len(request.B) >= leastHeld {
		held.Add(int64(sign * (cap(request.B) + len(request.B))))
	}
}
