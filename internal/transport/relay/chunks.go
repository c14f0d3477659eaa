package relay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/transport/buffer"
)

// A stream is a series of chunks: a kind, a length and that many bytes.
const (
	chunkData     = iota + 1 // of a body or an upgraded connection
	chunkEnd                 // to the process: the body is whole; holds its trailer
	chunkBroken              // to the process: the body cannot be read; holds why
	chunkWantBody            // to the gateway: the handler has begun to read
	chunkHead                // to the gateway: status and header
	chunkUpgrade             // to the gateway: a head, after which the connection is raw
	chunkInterim             // to the gateway, if it has sent connDetails: the head of a 1xx response

	maxChunk = 2 << 20
	// copySize is how much of a response waits for a flush, once it is streamed.
	copySize = 32 << 10
	// A read has between leastRead and mostRead bytes of room. Each costs system calls and
	// wake-ups all along the way, but a quiet stream should hold little memory.
	leastRead, mostRead = 4 << 10, 128 << 10
)

func appendChunk(b []byte, kind byte, payload []byte) []byte {
	return field.AppendBytes(append(b, kind), payload)
}

// roomAfter returns the room for a read, given the bytes that the last one brought.
func roomAfter(n int, narrow bool) int {
	if narrow {
		return min(max(4*n, leastRead), narrowPiece)
	}
	return min(max(4*n, leastRead), mostRead)
}

// sendData sends all that it reads as data chunks. It returns nil at io.EOF.
func sendData(from io.Reader, narrow bool, send func([]byte) error) error {
	for room := leastRead; ; {
		data := buffer.Get(room)
		n, err := from.Read(data.B[:room])
		if n > 0 {
			chunk := buffer.Get(n + 16)
			if err := send(appendChunk(chunk.B, chunkData, data.B[:n])); err != nil {
				return err
			}
			chunk.Free()
		}
		data.Free()
		if room = roomAfter(n, narrow); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// chunkReader returns io.EOF only between chunks.
type chunkReader struct {
	from   io.Reader
	narrow bool
	// unread lies in buf. The last read brought that many bytes, and err.
	buf     *buffer.Buffer
	unread  []byte
	brought int
	err     error
}

// next returns a chunk, whose payload is valid until the following call. Data
// chunks that have arrived together are returned as one.
func (r *chunkReader) next() (kind byte, payload []byte, err error) {
	for !r.atHand() {
		if err := r.read(); err != nil {
			return 0, nil, err
		}
	}
	kind, payload = r.take()
	for kind == chunkData && r.atHand() && r.unread[0] == chunkData {
		_, more := r.take()
		payload = append(payload, more...) // in place, since more lies beyond it
	}
	return kind, payload, nil
}

// span returns the bounds of the first unread payload, or zeros if its head is not all there.
func (r *chunkReader) span() (start, end int) {
	size, width := binary.Uvarint(r.unread[min(1, len(r.unread)):])
	if width < 0 || size > maxChunk {
		r.err = fmt.Errorf("a chunk is over the limit of %d bytes", maxChunk)
	} else if width > 0 {
		return 1 + width, 1 + width + int(size)
	}
	return 0, 0
}

// atHand reports whether next would not wait.
func (r *chunkReader) atHand() bool {
	_, end := r.span()
	return end > 0 && end <= len(r.unread)
}

func (r *chunkReader) take() (kind byte, payload []byte) {
	start, end := r.span()
	kind, payload, r.unread = r.unread[0], r.unread[start:end], r.unread[end:]
	return kind, payload
}

func (r *chunkReader) read() error {
	if errors.Is(r.err, io.EOF) && len(r.unread) > 0 {
		return io.ErrUnexpectedEOF
	} else if r.err != nil {
		return r.err
	}
	_, end := r.span()
	if have := len(r.unread); end == 0 || end > cap(r.unread) {
		old := r.buf
		r.buf = buffer.Get(max(end, have+1) + roomAfter(r.brought, r.narrow) - 1)
		if r.unread = append(r.buf.B, r.unread...); old != nil {
			old.Free()
		}
	}
	r.brought, r.err = r.from.Read(r.unread[len(r.unread):cap(r.unread)])
	r.unread = r.unread[:len(r.unread)+r.brought]
	return nil
}

// free ends the reader's use, and that of its last payload.
func (r *chunkReader) free() {
	if r.buf != nil {
		r.buf.Free()
	}
}
