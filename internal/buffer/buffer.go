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
