package wal

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockSize suits direct writes on nearly every disk.
const blockSize = 4 << 10

// A directWriter appends to a file that was written ahead, in whole blocks and past the
// page cache. That takes about a tenth off a sync (journal/write-latency.md). Like the page cache, it
// writes the last block again with each append, and leaves the bytes that were there as they are.
type directWriter struct {
	file vfs.File
	// blocks is aligned in memory, and holds the file's bytes from offset to its logical end.
	blocks []byte
	offset int64
}

// newDirectWriter writes from the start of file. Where the file system has no direct writes, it makes ordinary ones.
func newDirectWriter(file vfs.File) *directWriter {
	setDirect(file, true)
	return &directWriter{file: file}
}

// Write implements io.Writer.
func (w *directWriter) Write(b []byte) (int, error) {
	size := len(w.blocks) + len(b)
	padded := (size + blockSize - 1) / blockSize * blockSize
	if cap(w.blocks) < padded {
		w.blocks = append(aligned(2*padded), w.blocks...)
	}
	w.blocks = append(w.blocks, b...)[:padded]
	clear(w.blocks[size:])
	_, err := w.file.WriteAt(w.blocks, w.offset)
	if errors.Is(err, syscall.EINVAL) { // The disk's blocks are larger.
		setDirect(w.file, false)
		_, err = w.file.WriteAt(w.blocks, w.offset)
	}
	if err != nil {
		return 0, err
	}
	whole := size / blockSize * blockSize
	w.blocks = append(w.blocks[:0], w.blocks[whole:size]...)
	w.offset += int64(whole)
	return len(b), nil
}

// aligned returns an empty slice with room for size bytes, which starts at a multiple of blockSize.
func aligned(size int) []byte {
	room := make([]byte, size+blockSize)
	skip := -uintptr(unsafe.Pointer(&room[0])) % blockSize
	return room[skip:skip]
}
