// Package field reads and writes the variable-length fields from which call
// headers, the log's records and the store's messages and rows are made. They are
// on the path of every operation, and so do without reflection.
package field

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is the error of a Reader whose bytes are short, or too many.
var ErrMalformed = errors.New("malformed fields")

// AppendUints appends each number.
func AppendUints(buf []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		buf = binary.AppendUvarint(buf, n)
	}
	return buf
}

// AppendBytes appends b with its length.
func AppendBytes[B string | []byte](buf []byte, b B) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(b))), b...)
}

// Flags packs its arguments into a number, the first in the lowest bit.
func Flags(flags ...bool) (bits uint64) {
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}

// A Reader takes fields from the front of some bytes. After the first error it
// yields zero values, so that a parser needs one check, at its End.
type Reader struct {
	rest   []byte
	failed bool
}

// Read returns a Reader of b.
func Read(b []byte) Reader { return Reader{rest: b} }

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		*r = Reader{failed: true}
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// Int reads a number that must not exceed limit.
func (r *Reader) Int(limit int) int {
	n := r.Uint()
	if n > uint64(limit) {
		*r = Reader{failed: true}
		return 0
	}
	return int(n)
}

// Flags reverses the function Flags.
func (r *Reader) Flags(flags ...*bool) {
	bits := r.Int(1<<len(flags) - 1)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}

// Bytes reads what AppendBytes wrote, without copying it. Empty is nil.
func (r *Reader) Bytes() []byte {
	size := r.Uint()
	if size > uint64(len(r.rest)) {
		*r = Reader{failed: true}
		return nil
	}
	if size == 0 {
		return nil
	}
	b := r.rest[:size:size]
	r.rest = r.rest[size:]
	return b
}

// Rest reads all the bytes that are left.
func (r *Reader) Rest() []byte {
	rest := r.rest
	r.rest = nil
	return rest
}

// Left returns how many bytes are left.
func (r *Reader) Left() int { return len(r.rest) }

// More reports whether any bytes are left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Failed reports whether a field could not be read.
func (r *Reader) Failed() bool { return r.failed }

// End reports whether every field was read whole, with nothing left over.
func (r *Reader) End() error {
	if r.failed || r.More() {
		return ErrMalformed
	}
	return nil
}
