// Package frame cuts a byte stream into checksummed pieces. Each checksum also
// covers a salt, so that a frame is rejected anywhere but in its own place.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// Overhead is what a frame adds to its payload: a length and a checksum.
const Overhead = 8

// ErrCorrupt marks bytes that are not the frame that was expected.
var ErrCorrupt = errors.New("corrupt frame")

var table = crc32.MakeTable(crc32.Castagnoli)

// Append appends a frame to buf. Its payload is what fill appends.
func Append(buf []byte, salt uint64, fill func([]byte) []byte) []byte {
	start := len(buf)
	buf = fill(append(buf, make([]byte, Overhead)...))
	payload := buf[start+Overhead:]
	binary.BigEndian.PutUint32(buf[start:], uint32(len(payload)))
	binary.BigEndian.PutUint32(buf[start+4:], checksum(salt, payload))
	return buf
}

// checksum is never zero for an empty payload, so zeros are not a frame.
func checksum(salt uint64, payload []byte) uint32 {
	return crc32.Update(uint32(salt)<<1|1, table, payload)
}

// Ready reports whether Read needs no more than the given bytes.
func Ready(b []byte, limit int) bool {
	if len(b) < Overhead {
		return false
	}
	size := int(binary.BigEndian.Uint32(b))
	return size > limit || size <= len(b)-Overhead
}

// Read returns the next payload, in buf if it fits. It returns io.EOF only
// between frames, and ErrCorrupt for a payload of over limit bytes.
func Read(r io.Reader, salt uint64, limit int, buf []byte) ([]byte, error) {
	buf = slices.Grow(buf[:0], Overhead)[:Overhead]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	size, sum := int(binary.BigEndian.Uint32(buf)), binary.BigEndian.Uint32(buf[4:])
	if size > limit {
		return nil, fmt.Errorf("%w: %d bytes, over the limit of %d", ErrCorrupt, size, limit)
	}
	buf = slices.Grow(buf[:0], size)[:size]
	if _, err := io.ReadFull(r, buf); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	if sum != checksum(salt, buf) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrCorrupt)
	}
	return buf, nil
}
