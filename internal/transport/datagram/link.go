// Package datagram carries the small messages of a TLS connection as sealed UDP datagrams.
//
// Between machines a packet costs more CPU than all else in a small call, and TCP spends up to one
// packet in three on acknowledgements. Here every acknowledgement travels with other data, however late.
//
// A [Link] is a lane beside the connection's stream. Its invariant is that the peer gets every byte
// exactly once and in the order of sending, whichever way it went. Three rules keep that:
//
//   - The lane's bytes are numbered, and the receiver drops those that it has had. So a duplicate,
//     a replay and a repair are all harmless.
//   - The sender keeps the lane's bytes until they are acknowledged. Whenever it uses the stream, it
//     first sends them again there, as a repair. No datagram is ever sent twice.
//   - A datagram says how much of the stream came before it, and is held until that has arrived.
//
// A gap reveals a loss. The last datagram leaves no gap, so the owner must use the stream when it has
// waited too long, as a ping does. After a loss the sender keeps to the stream, for longer each
// time, so that TCP controls congestion. It also does so until the peer has answered a probe,
// which is as large as any datagram that will follow, and whenever its own window is full.
//
// A Link has no socket, clock or lock. Its sending and its receiving methods may run side by side,
// but each kind must run one at a time.
package datagram

import (
	"encoding/binary"
	"sync/atomic"
)

const (
	// MaxBatch is the most bytes that one Send takes.
	MaxBatch = 16 << 10
	// mostWindow is the most bytes that may await an acknowledgement, and that a receiver holds.
	mostWindow = 64 << 10
	// acknowledgeAfter is how many bytes earn an acknowledgement a datagram of its own.
	acknowledgeAfter = mostWindow / 4
	// MaxSize is the size of the largest datagram, which fills a jumbo frame.
	MaxSize = 8900
	// MinSize is the least size with which a link is worth having.
	MinSize = 512
)

// Config describes one end of a link.
type Config struct {
	// PeerID is the name under which the peer's Port knows the link.
	PeerID uint32
	// SendSecret and ReceiveSecret are the peer's, the other way round. Each serves one link alone.
	SendSecret, ReceiveSecret []byte
	// Size returns that of the largest datagram that the path now carries whole. It is called before each probe.
	Size func() int
	// Write sends datagrams, or drops them. They lie end to end, and all but the last have that size. It must not keep the bytes.
	Write func(datagrams []byte, size int)
	// Deliver is given the lane's bytes in order. It must not keep them.
	Deliver func(data []byte) error
}

// Link is one end of the lane.
type Link struct {
	// The receiving half tells the sending half what it has had, and what the peer says that it has had.
	received, peerReceived progress
	// told is the received offset that the peer was last sent.
	told atomic.Uint64
	// lost is set when the peer reports a loss, until the sending half has backed off.
	lost atomic.Bool

	sender   sender
	receiver receiver
}

// progress is how much of one direction has arrived. Both numbers only rise.
type progress struct {
	// offset counts the bytes that were delivered, and packet is the highest datagram's number.
	offset, packet atomic.Uint64
}

// NewLink returns a link that has yet to probe its path.
func NewLink(c Config) *Link {
	return &Link{
		sender: sender{
			peerID: c.PeerID, keys: keys{secret: c.SendSecret}, pathSize: c.Size, write: c.Write,
			confirmedBy: never, congestion: newCongestion(),
		},
		receiver: receiver{keys: keys{secret: c.ReceiveSecret}, deliver: c.Deliver, reportedAt: never},
	}
}

const never = ^uint64(0)

// A segment is the contents of a datagram or a repair. It is encoded as four
// little-endian numbers, a byte for probe, and the data.
type segment struct {
	// offset is that of data in the lane, and after is how many bytes of the stream precede it.
	offset, after uint64
	// These two are the sender's progress in the other direction.
	receivedOffset, receivedPacket uint64
	// probe asks for an acknowledgement at once.
	probe bool
	data  []byte
}

const segmentHeaderSize = 33

var le = binary.LittleEndian

func (s *segment) append(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(b, s.offset), s.after)
	b = le.AppendUint64(le.AppendUint64(b, s.receivedOffset), s.receivedPacket)
	var probe byte
	if s.probe {
		probe = 1
	}
	return append(append(b, probe), s.data...)
}

func parseSegment(b []byte) (_ segment, ok bool) {
	if len(b) < segmentHeaderSize {
		return segment{}, false
	}
	return segment{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:]), b[32] == 1, b[segmentHeaderSize:]}, true
}

func (s *segment) end() uint64 { return s.offset + uint64(len(s.data)) }
