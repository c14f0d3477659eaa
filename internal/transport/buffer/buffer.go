// Package buffer lends byte slices, so that a hot path allocates none. Slices
// are pooled by size, and so one large message does not make every later small
// one hold its memory.
package buffer

import (
	"math/bits"
	"sync"
)

const (
	smallest = 10 // 1 KiB
	largest  = 24 // 16 MiB
)

var pools [largest - smallest + 1]sync.Pool

// Buffer holds a borrowed slice. B may be replaced by a larger one of its own.
type Buffer struct{ B []byte }

// Get returns an empty buffer with room for at least size bytes.
func Get(size int) *Buffer {
	class := max(bits.Len(uint(max(size, 1)-1)), smallest)
	if class > largest {
		return &Buffer{B: make([]byte, 0, size)}
	}
	if b, ok := pools[class-smallest].Get().(*Buffer); ok {
		return b
	}
	return &Buffer{B: make([]byte, 0, 1<<class)}
}

// Free gives the buffer back. Nothing may refer to its bytes afterwards.
func (b *Buffer) Free() {
	if class := bits.Len(uint(cap(b.B))) - 1; class >= smallest && class <= largest {
		b.B = b.B[:0]
		pools[class-smallest].Put(b)
	}
}

// Grow returns b with room for n more bytes. If that takes a larger slice, b is given
// back, so nothing else may refer to its bytes.
func Grow(b []byte, n int) []byte {
	if n <= cap(b)-len(b) {
		return b
	}
	larger := append(Get(len(b)+n).B, b...)
	Recycle(b)
	return larger
}

// Append is append, with room from Grow.
func Append(b, more []byte) []byte { return append(Grow(b, len(more)), more...) }

// Reuse empties a slice that its owner keeps for its next message. One that has grown large is given back instead.
func Reuse(b []byte) []byte {
	if cap(b) > 8<<10 {
		Recycle(b)
		return nil
	}
	return b[:0]
}

// Recycle is Free, for a slice that has left its Buffer.
func Recycle(b []byte) { (&Buffer{B: b}).Free() }
