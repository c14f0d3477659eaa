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

// A stream is what an exchange needs of an rpc.Pipe.
type stream interface {
	Swap(spent []byte) ([]byte, error)
	WriteAfter(head, b []byte) error
}

// maxChunkHead is room for the kind and the length of a chunk.
const maxChunkHead = 4

func appendDataHead(b []byte, size int) []byte { return appendNumber(append(b, chunkData), size) }

// sendData sends all that it reads as data chunks. It returns nil at io.EOF.
func sendData(from io.Reader, narrow bool, send func(head, data []byte) error) error {
	head := make([]byte, 0, maxChunkHead)
	for room := leastRead; ; {
		data := buffer.Get(room)
		n, err := from.Read(data.B[:room])
		if n > 0 {
			if err := send(appendDataHead(head, n), data.B[:n]); err != nil {
				return err
			}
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
	from stream
	// unread lies at the end of buf, and err came after it.
	buf, unread []byte
	err         error
	// owed is how much is left of a data chunk whose start has been returned.
	owed int
}

// next returns a chunk, whose payload is valid until the following call. Data chunks that have
// arrived together are returned as one, and one that is over a narrowPiece may be returned in parts.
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

// span returns the kind of the first unread payload and its bounds, or zeros if its head is not all there.
func (r *chunkReader) span() (kind byte, start, end int) {
	if r.owed > 0 {
		return chunkData, 0, r.owed
	}
	size, width := binary.Uvarint(r.unread[min(1, len(r.unread)):])
	if width < 0 || size > maxChunk {
		r.err = fmt.Errorf("a chunk is over the limit of %d bytes", maxChunk)
	} else if width > 0 {
		return r.unread[0], 1 + width, 1 + width + int(size)
	}
	return 0, 0, 0
}

// atHand reports whether next would not wait.
func (r *chunkReader) atHand() bool {
	kind, start, end := r.span()
	if inParts := kind == chunkData && (r.owed > 0 || end-start > narrowPiece); inParts {
		return start < len(r.unread)
	}
	return end > 0 && end <= len(r.unread)
}

// hasPaused reports whether the sender may have nothing more to send for now.
func (r *chunkReader) hasPaused() bool { return r.owed == 0 && !r.atHand() }

func (r *chunkReader) take() (kind byte, payload []byte) {
	kind, start, end := r.span()
	have := min(end, len(r.unread))
	payload, r.unread, r.owed = r.unread[start:have], r.unread[have:], end-have
	return kind, payload
}

func (r *chunkReader) read() error {
	switch {
	case errors.Is(r.err, io.EOF) && len(r.unread)+r.owed > 0:
		return io.ErrUnexpectedEOF
	case r.err != nil:
		return r.err
	case len(r.unread) == 0:
		r.buf, r.err = r.from.Swap(r.buf)
	default:
		var more []byte
		more, r.err = r.from.Swap(nil)
		r.buf = buffer.Append(r.buf[:copy(r.buf, r.unread)], more)
		buffer.Recycle(more)
	}
	r.unread = r.buf
	return nil
}

// free ends the reader's use, and that of its last payload.
func (r *chunkReader) free() { buffer.Recycle(r.buf) }
