package rpc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/transport/datagram"
	"github.com/placewell/placewell/internal/transport/rawsock"
)

// lane joins a connection to a datagram.Link. The link's bytes are whole batches of
// frames. A nil lane stands for a connection that has only its stream.
type lane struct {
	port   *datagram.Port
	id     uint32
	socket *socket
	// These two are set by join.
	link *datagram.Link
	peer *datagram.Peer

	// mu lets the connection's reader and the port's take turns.
	mu      sync.Mutex
	out     *sender
	receive func(header, []byte) error // nil unless the connection is being read
	partial []byte                     // the start of a frame
	err     error
}

// The keys of a lane are exported from its connection's TLS session under this label, as in RFC 5705.
const (
	exporterLabel = "EXPERIMENTAL-placewell-datagrams-1"
	secretSize    = 32
	offerSize     = 6
)

func newLane(port *datagram.Port, s *socket) *lane {
	if _, segmentSize := s.path(); port == nil || segmentSize < datagram.MinSize {
		return nil
	}
	l := &lane{port: port, socket: s}
	l.id = port.Attach(l.receiveDatagram)
	return l
}

// offer returns the ID and the port to which the peer should send.
func (l *lane) offer() []byte {
	if l == nil {
		return nil
	}
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(nil, l.id), l.port.Number())
}

// join makes l the socket's lane, given the peer's offer. Without one it closes l.
func (l *lane) join(offer []byte, client bool) {
	if l == nil || len(offer) != offerSize {
		l.close()
		return
	}
	state := l.socket.secure.ConnectionState()
	secrets, _ := state.ExportKeyingMaterial(exporterLabel, nil, 2*secretSize) // it fails only before TLS 1.3
	config := datagram.Config{PeerID: binary.LittleEndian.Uint32(offer), Deliver: l.deliver}
	config.SendSecret, config.ReceiveSecret = secrets[:secretSize], secrets[secretSize:]
	if client {
		config.SendSecret, config.ReceiveSecret = config.ReceiveSecret, config.SendSecret
	}
	config.Size = func() int {
		_, segmentSize := l.socket.path()
		return segmentSize
	}
	peer := l.socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	l.peer = l.port.Connect(l.id, netip.AddrPortFrom(peer, binary.LittleEndian.Uint16(offer[4:])))
	config.Write = l.peer.Write
	// The lane gives way to the stream at a loss, which helps only if the stream slows down too.
	l.socket.Conn.(*rawsock.Conn).HeedLoss()
	l.link, l.socket.lane = datagram.NewLink(config), l
}

func (l *lane) close() {
	if l != nil {
		l.port.Detach(l.id)
	}
}

// send is for the flusher. Unless it reports that the batch is gone, that must follow on the stream.
func (l *lane) send(out *sender, batch []byte, streamOnly, acknowledge bool) (gone bool) {
	if len(batch) > 0 && !streamOnly {
		l.peer.Share(out, l.link.Size(), func() { gone = l.link.Send(batch, l.socket.sealed, time.Since(epoch)) })
	}
	if gone {
		return true
	}
	if acknowledge && !l.link.ProbeFirst(time.Since(epoch)) {
		l.link.Acknowledge()
	}
	if len(batch) == 0 {
		return true
	}
	l.link.Repair(func(repair []byte) {
		frame := appendFrame(nil, header{kind: kindRepair}, repair)
		l.socket.sealed += uint64(len(frame))
		_, _ = l.socket.secure.Write(frame) // sealing the batch meets the same error
		trimmed(frame)
	})
	return false
}

// unacknowledged is datagram.Link.Unacknowledged. It reports none while there is a flusher.
func (s *sender) unacknowledged() (offset uint64, waiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.socket.lane == nil || s.flushing {
		return 0, false
	}
	return s.socket.lane.link.Unacknowledged()
}

// repair sends on the stream whatever the lane may have lost. Its own frame is empty.
func (s *sender) repair() { s.control(header{kind: kindRepair}, nil) }

func (s *sender) sendAcknowledgement() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acknowledge = true
	if !s.flushing {
		s.flushOnce()
	}
}

// readFrames gives receive a connection's frames, one at a time, until either fails.
func readFrames(out *sender, frames *frameReader, receive func(header, []byte) error) error {
	l := out.socket.lane
	for {
		h, payload, err := frames.next()
		switch {
		case l != nil:
			err = l.receiveStreamed(h, payload, frames.consumed, err)
		case err == nil:
			err = receive(h, payload)
		}
		if err != nil {
			return err
		}
	}
}

// begin lets datagrams in. It must precede readFrames, and anything that the peer would answer with a datagram.
func (l *lane) begin(out *sender, receive func(header, []byte) error, consumed uint64) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out, l.receive = out, receive
	_ = l.link.Streamed(consumed) // nothing is waiting for it yet
}

// receiveStreamed takes the stream's next frame, or its error. No frame is passed on after it has returned one.
func (l *lane) receiveStreamed(h header, payload []byte, consumed uint64, err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch err = cmp.Or(l.err, err); {
	case err != nil:
	case h.kind == kindRepair && len(payload) > 0:
		err = l.link.ReceiveRepair(payload)
	case h.kind == kindRepair:
	case h.kind == kindLoss:
		l.link.NoteLoss()
		l.out.repair()
	default:
		err = l.receive(h, payload)
	}
	if err == nil {
		err = l.link.Streamed(consumed)
	}
	if err != nil {
		l.receive = nil
		l.close()
		return err
	}
	l.sendOwed()
	return nil
}

func (l *lane) receiveDatagram(packet []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.receive == nil {
		return
	}
	if l.err = l.link.Receive(packet); l.err != nil {
		l.receive = nil
		l.socket.Close()
		return
	}
	l.sendOwed()
}

func (l *lane) sendOwed() {
	owed := l.link.TakeOwed()
	if owed.LossReport {
		l.out.control(header{kind: kindLoss}, nil)
	}
	if owed.Acknowledgement {
		l.out.sendAcknowledgement()
	}
}

// deliver cuts the link's bytes into frames.
func (l *lane) deliver(data []byte) error {
	if len(l.partial) > 0 {
		l.partial = append(l.partial, data...)
		data = l.partial
	}
	for len(data) >= headerSize {
		size := headerSize + int64(binary.LittleEndian.Uint32(data))
		if size > datagram.MaxBatch {
			return errors.New("a frame is too large for a datagram")
		}
		if size > int64(len(data)) {
			break
		}
		if err := l.receive(parseHeader(data), data[headerSize:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	l.partial = append(l.partial[:0], data...)
	return nil
}
