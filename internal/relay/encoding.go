package relay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func appendNumber(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

func appendText(b []byte, s string) []byte { return append(appendNumber(b, len(s)), s...) }

// appendHeader keeps names without values, with which a handler tells net/http
// to leave a header out.
func appendHeader(b []byte, h http.Header) []byte {
	b = appendNumber(b, len(h))
	for name, values := range h {
		b = appendNumber(appendText(b, name), len(values))
		for _, value := range values {
			b = appendText(b, value)
		}
	}
	return b
}

func appendHead(b []byte, status int, h http.Header) []byte {
	return appendHeader(appendNumber(b, status), h)
}

// decoder reads what the append functions wrote. After an error it returns zeros.
type decoder struct {
	rest []byte
	// copied, if set, is a copy of all the input. Texts are then cut from it, at
	// no allocation each.
	copied string
	err    error
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.rest, d.err = nil, err
	}
}

func (d *decoder) number(limit int) int {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 || n > uint64(limit) {
		d.fail(errors.New("a number is missing or too large"))
		return 0
	}
	d.rest = d.rest[size:]
	return int(n)
}

// count reads the number of things that follow, each of at least one byte.
func (d *decoder) count() int {
	n := d.number(len(d.rest))
	if n > len(d.rest) {
		d.fail(io.ErrUnexpectedEOF)
		return 0
	}
	return n
}

func (d *decoder) format() {
	if got := d.number(255); got != format {
		d.fail(fmt.Errorf("this build reads format %d, not %d", format, got))
	}
}

func (d *decoder) text() string {
	n := d.count()
	b, at := d.rest[:n], len(d.copied)-len(d.rest)
	d.rest = d.rest[n:]
	if d.copied == "" {
		return string(b)
	}
	return d.copied[at : at+n]
}

// header returns nil for an empty header.
func (d *decoder) header() http.Header {
	const usual = 32
	names := d.count()
	if names == 0 {
		return nil
	}
	h, all := make(http.Header, min(names, usual)), make([]string, 0, min(names, usual))
	for ; names > 0 && d.err == nil; names-- {
		name, first := d.text(), len(all)
		for n := d.count(); n > 0 && d.err == nil; n-- {
			all = append(all, d.text())
		}
		if h[name] = nil; len(all) > first {
			h[name] = slices.Clip(all[first:])
		}
	}
	return h
}

func (d *decoder) head() (int, http.Header) {
	status := d.number(999)
	if status != 0 && status < 100 {
		d.fail(fmt.Errorf("%d is not a status", status))
	}
	return status, d.header()
}

// A stream is a series of chunks: a kind, a length and that many bytes.
const (
	chunkData     = iota + 1 // of a body or an upgraded connection
	chunkEnd                 // to the process: the body is whole; holds its trailer
	chunkBroken              // to the process: the body cannot be read; holds why
	chunkWantBody            // to the gateway: the handler has begun to read
	chunkHead                // to the gateway: status and header
	chunkUpgrade             // to the gateway: a head, after which the connection is raw

	maxChunk = 2 << 20
	// copySize is how much of a stream is read at a time.
	copySize = 32 << 10
)

func appendChunk(b []byte, kind byte, payload []byte) []byte {
	return append(appendNumber(append(b, kind), len(payload)), payload...)
}

// chunkReader returns io.EOF only between chunks.
type chunkReader struct {
	from    *bufio.Reader
	payload []byte
}

// next returns a chunk, whose payload is valid until the following call.
func (r *chunkReader) next() (kind byte, payload []byte, err error) {
	if kind, err = r.from.ReadByte(); err != nil {
		return 0, nil, err
	}
	size, err := binary.ReadUvarint(r.from)
	if err == nil && size > maxChunk {
		err = fmt.Errorf("a chunk of %d bytes is over the limit of %d", size, maxChunk)
	}
	if err == nil {
		r.payload = slices.Grow(r.payload[:0], int(size))[:size]
		_, err = io.ReadFull(r.from, r.payload)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return kind, r.payload, err
}
