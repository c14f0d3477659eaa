package buffer

import (
	"strings"
	"sync"
)

const (
	textBlock = 8 << 10
	// maxSharedText bounds the part of a block that is wasted when a text does not fit.
	maxSharedText = textBlock / 4
)

var textBlocks = sync.Pool{New: func() any { return new(strings.Builder) }}

// Text is string(b) for a string that is soon forgotten. Many share one allocation, which is
// never written over. So it is safe to keep one, but that keeps 8 KiB from the collector.
func Text(b []byte) string {
	if len(b) == 0 || len(b) > maxSharedText {
		return string(b)
	}
	block := textBlocks.Get().(*strings.Builder)
	if block.Cap()-block.Len() < len(b) {
		block.Reset()
		block.Grow(textBlock)
	}
	start := block.Len()
	block.Write(b)
	text := block.String()[start:]
	textBlocks.Put(block)
	return text
}
