package rpc

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/placewell/placewell/internal/transport/buffer"
)

// A frame is a header and a payload. The header is, in little-endian order:
//
//	length uint32, kind uint8, flags uint8, op uint16, id uint32, number int64
const (
	headerSize = 20
	// maxPayload is small enough for other calls to pass between the frames of
	// a large message.
	maxPayload = 32<<10 - headerSize
)

type kind uint8

const (
	kindHello   kind = iota + 1 // a greeting; the answer is a kindReply
	kindCall                    // number is the nanoseconds left, or 0
	kindReply                   // op is a status; for number, see queueing.go
	kindCancel                  // the caller has gone
	kindData                    // bytes of a stream
	kindEnd                     // the caller's side of a stream has ended
	kindWindow                  // number more bytes of a stream may be sent
	kindPing                    // asks for a kindPong
	kindPong                    // shows that the server is alive
	kindClosing                 // the server starts no more calls
	kindGoodbye                 // it has answered every call that it started
	kindRepair                  // datagrams' bytes again; see lane.go
	kindLoss                    // a datagram was lost
	kindNotice                  // a message from the server that belongs to no call
)

const (
	// flagMore says that the message goes on in a later frame. Until its last
	// frame, number is the size of the whole.
	flagMore = 1 << iota
	// flagStream marks a call that was made by Open.
	flagStream
	// flagWaiting marks a kindCancel whose caller still takes the reply.
	flagWaiting
	// flagNarrow marks a stream that should hold little memory; see narrowWindow.
	flagNarrow
	// flagDeclinable marks a kindCall as Coalescing.Declinable says. Earlier releases never send it, and ignore it.
	flagDeclinable = flagWaiting
)

// A reply has the server's cores.Pressure in place of the last three of those flags. Earlier releases send 0, and ignore it.
const pressureShift, pressureMask = 1, 7

type header struct {
	kind   kind
	flags  uint8
	op     uint16
	id     uint32
	number int64
}

func appendFrame(b []byte, h header, payload []byte) []byte {
	return append(h.append(buffer.Grow(b, headerSize+len(payload)), len(payload)), payload...)
}

func (h header) append(b []byte, length int) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(length))
	b = append(b, byte(h.kind), h.flags)
	b = binary.LittleEndian.AppendUint16(b, h.op)
	b = binary.LittleEndian.AppendUint32(b, h.id)
	return binary.LittleEndian.AppendUint64(b, uint64(h.number))
}

// frameReader cuts a byte stream into frames. Its buffer starts small, since
// most connections never see a large frame.
type frameReader struct {
	from       io.Reader
	buf        []byte
	start, end int
	// consumed counts the bytes of the frames that were returned.
	consumed uint64
}

// next returns a frame, whose payload is valid until the following call.
func (r *frameReader) next() (header, []byte, error) {
	if err := r.fill(headerSize); err != nil {
		return header{}, nil, err
	}
	length := binary.LittleEndian.Uint32(r.buf[r.start:])
	if length > maxPayload {
		return header{}, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", length, maxPayload)
	}
	size := headerSize + int(length)
	if err := r.fill(size); err != nil {
		return header{}, nil, err
	}
	b := r.buf[r.start : r.start+size]
	r.start += size
	r.consumed += uint64(size)
	return parseHeader(b), b[headerSize:], nil
}

func parseHeader(b []byte) header {
	return header{
		kind:   kind(b[4]),
		flags:  b[5],
		op:     binary.LittleEndian.Uint16(b[6:]),
		id:     binary.LittleEndian.Uint32(b[8:]),
		number: int64(binary.LittleEndian.Uint64(b[12:])),
	}
}

// fill reads until at least size bytes are waiting.
func (r *frameReader) fill(size int) error {
	const smallest, largest = 4 << 10, 128 << 10
	if r.end-r.start >= size {
		return nil
	}
	waiting, room := r.buf[r.start:r.end], len(r.buf)
	switch {
	case size > room || r.end == room:
		room = min(max(2*room, 2*size, smallest), largest)
	case len(waiting) == 0 && r.end < smallest/4:
		room = min(room, keptCapacity) // the large messages are over
	}
	old := r.buf
	if room != len(old) {
		r.buf = buffer.Get(room).B[:room]
	}
	r.start, r.end = 0, copy(r.buf, waiting)
	if room != len(old) {
		buffer.Recycle(old)
	}
	n, err := io.ReadAtLeast(r.from, r.buf[r.end:], size-r.end)
	r.end += n
	return err
}
