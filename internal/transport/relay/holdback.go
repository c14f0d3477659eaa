package relay

import (
	"sync/atomic"

	"github.com/placewell/placewell/internal/transport/buffer"
)

const (
	// narrowPiece is the most data in a chunk of a narrow stream. With its head it fits a buffer of 8 KiB.
	narrowPiece = 8<<10 - 16
	// maxLargeHolds is how many exchanges with narrow streams may hold back more than a narrowPiece
	// at once, in one process. An exchange counts until what it held has been sent on.
	maxLargeHolds = 128
)

var largeHolds atomic.Int32

// piece is the most data that waits for a flush, once the response is streamed.
func (x *Exchange) piece() int {
	if x.narrow {
		return narrowPiece
	}
	return copySize
}

// holdLimit returns how much of the body may wait for a flush, given that it could be so much.
//
// The memory of responses is bounded however many clients are slow. A gateway gives a route only
// a few wide streams, and the narrow ones share maxLargeHolds. Any other starts to stream early.
func (x *Exchange) holdLimit(size int) int {
	if x.Streaming() {
		return x.piece()
	}
	if x.request.atomic {
		return MaxBuffered
	}
	if x.request.streamsEarly {
		return narrowPiece
	}
	if x.narrow && size > narrowPiece && !x.holdsLarge {
		if x.holdsLarge = largeHolds.Add(1) <= maxLargeHolds; !x.holdsLarge {
			uncountHold()
			return narrowPiece
		}
	}
	return MaxBuffered
}

// releaseHold empties pending, and gives back its room if that is more than a stream needs.
func (x *Exchange) releaseHold() {
	if x.pending.B, x.headSize = x.pending.B[:0], 0; cap(x.pending.B) > 2*x.piece() {
		x.pending.Free()
		x.pending = buffer.Get(0)
	}
	if x.holdsLarge {
		x.holdsLarge = false
		uncountHold()
	}
}

func uncountHold() { largeHolds.Add(-1) }
