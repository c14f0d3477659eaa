package relay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/placewell/placewell/internal/field"
)

func appendNumber(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// appendHeader keeps names without values, with which a handler tells net/http
// to leave a header out.
func appendHeader(b []byte, h http.Header) []byte {
	b = appendNumber(b, len(h))
	for name, values := range h {
		b = appendNumber(field.AppendBytes(b, name), len(values))
		for _, value := range values {
			b = field.AppendBytes(b, value)
		}
	}
	return b
}

func appendHead(b []byte, status int, h http.Header) []byte {
	return appendHeader(appendNumber(b, status), h)
}

// checkFormat returns nil if b starts as this build's requests and answers do.
func checkFormat(b []byte) error {
	if len(b) == 0 || b[0] != format {
		return fmt.Errorf("it is not in format %d, which this build reads", format)
	}
	return nil
}

// decoder reads what the append functions wrote.
type decoder struct {
	field.Reader
	// copied, if set, is a copy of the input. Texts are then cut from it, at no
	// allocation each.
	copied string
}

// count reads the number of things that follow, each of at least one byte.
func (d *decoder) count() int { return d.Int(d.Left()) }

func (d *decoder) text() string {
	b := d.Bytes()
	if d.copied == "" {
		return string(b)
	}
	end := len(d.copied) - d.Left()
	return d.copied[end-len(b) : end]
}

// header returns nil for an empty header.
func (d *decoder) header() http.Header {
	const usual = 32
	names := d.count()
	if names == 0 {
		return nil
	}
	h, all := make(http.Header, min(names, usual)), make([]string, 0, min(names, usual))
	for ; names > 0 && !d.Failed(); names-- {
		name, first := d.text(), len(all)
		for n := d.count(); n > 0 && !d.Failed(); n-- {
			all = append(all, d.text())
		}
		if h[name] = nil; len(all) > first {
			h[name] = slices.Clip(all[first:])
		}
	}
	return h
}

// head returns a status, which may be 0, and a header.
func (d *decoder) head() (status int, header http.Header, ok bool) {
	status, header = d.Int(999), d.header()
	return status, header, !d.Failed() && (status == 0 || status >= 100)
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
	return field.AppendBytes(append(b, kind), payload)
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
