package datagram

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/transport/buffer"
)

const (
	// After a loss the sender keeps to the stream for firstBackoff. That doubles with each
	// loss that follows within calmAfter of its return, and with each probe that is not answered.
	firstBackoff, longestBackoff = 20 * time.Millisecond, 30 * time.Second
	calmAfter                    = time.Second
)

type sender struct {
	peerID uint32
	keys   keys
	write  func(datagrams []byte, size int)
	// size is what pathSize gave for the last probe.
	size       int
	pathSize   func() int
	congestion congestion

	packet uint64 // the last one's number
	// unacknowledged holds the last of the lane's bytes, up to offset, unless they have been repaired.
	offset         uint64
	unacknowledged []byte

	// The lane is open once the peer has had packet confirmedBy, which is never until a probe is sent.
	confirmedBy uint64
	probeAt     time.Duration
	backoff     time.Duration
}

// Send sends a batch as datagrams, after so many bytes of the stream. If it reports
// false, the batch must go on the stream, behind a Repair.
func (l *Link) Send(batch []byte, streamed uint64, now time.Duration) bool {
	s := &l.sender
	l.forgetAcknowledged()
	before, after := len(s.unacknowledged), len(s.unacknowledged)+len(batch)
	// A batch that takes most of the window would be sent twice, as a repair, if another followed it.
	window := s.congestion.current(now)
	if len(batch) > min(MaxBatch, window/2) {
		return false
	}
	open, lost := l.open(), l.lost.Load()
	if lost {
		l.lost.Store(false)
		s.congestion.lost()
	}
	switch {
	case open && (lost || after > window):
		s.backOff(now, now-s.probeAt < calmAfter)
		s.confirmedBy = never
		return false
	case !open:
		l.probe(now)
		return false
	}
	s.unacknowledged = append(s.unacknowledged, batch...)
	s.congestion.sent(after, now)
	// The peer acknowledges by itself too late for a small window, so the batch that nearly fills one asks it to.
	nearlyFull, end := 3*window/4, s.offset+uint64(len(batch))
	ask := before < nearlyFull && nearlyFull <= after && nearlyFull < acknowledgeAfter
	out := buffer.Get(len(batch) + overhead*(len(batch)/(s.size-overhead)+1))
	for data := range slices.Chunk(batch, s.size-overhead) {
		g := segment{offset: s.offset, after: streamed, data: data}
		s.offset = g.end()
		g.probe = ask && s.offset == end
		out.B = l.appendDatagram(out.B, g)
	}
	s.write(out.B, s.size)
	out.Free()
	return true
}

// Size returns that of the largest packet that the path is known to carry, or 0.
func (l *Link) Size() int {
	if !l.open() {
		return 0
	}
	return l.sender.size
}

func (l *Link) open() bool { return l.peerReceived.packet.Load() >= l.sender.confirmedBy }

func (s *sender) backOff(now time.Duration, again bool) {
	if !again {
		s.backoff = 0
	}
	s.backoff = min(max(2*s.backoff, firstBackoff), longestBackoff)
	s.probeAt = now + s.backoff
}

// probe asks the peer to confirm the path, if it is time to.
func (l *Link) probe(now time.Duration) {
	s := &l.sender
	if now < s.probeAt {
		return
	}
	size := min(max(s.pathSize(), MinSize), MaxSize)
	if s.confirmedBy == never {
		s.confirmedBy, s.size = s.packet+1, size
		s.probeAt = now + max(s.backoff, firstBackoff)
	} else {
		s.size = min(s.size, size) // An earlier probe may yet confirm the path.
		s.backOff(now, true)
	}
	l.transmitEmpty(true)
}

// ProbeFirst sends the link's first probe, which also acknowledges. It reports false if there has been one.
// Without it the first batch probes, and so takes the stream and several more packets.
func (l *Link) ProbeFirst(now time.Duration) bool {
	first := l.sender.packet == 0
	if first {
		l.probe(now)
	}
	return first
}

// Acknowledge sends a datagram with no data, as Owed asks for.
func (l *Link) Acknowledge() { l.transmitEmpty(false) }

var padding [MaxSize]byte

// transmitEmpty pads any datagram whose arrival would open the lane, so that the lane opens only
// if the path carries full ones, as in RFC 8899. Padding ends at offset 0, so every receiver has had it.
func (l *Link) transmitEmpty(probe bool) {
	g := segment{probe: probe}
	if s := &l.sender; s.confirmedBy != never && !l.open() {
		g.data = padding[:s.size-overhead]
		g.offset = -uint64(len(g.data))
	}
	out := buffer.Get(len(g.data) + overhead)
	l.sender.write(l.appendDatagram(out.B, g), MaxSize)
	out.Free()
}

// appendDatagram appends the link's next datagram to b, which must have room for it.
func (l *Link) appendDatagram(b []byte, g segment) []byte {
	s := &l.sender
	s.packet++
	counts.all.Add(1)
	l.tell(&g)
	nonce := le.AppendUint64(le.AppendUint32(b[len(b):], s.peerID), s.packet)
	return b[:len(b)+len(s.keys.seal(g.append(nonce)))]
}

func (l *Link) tell(g *segment) {
	g.receivedOffset, g.receivedPacket = l.received.offset.Load(), l.received.packet.Load()
	l.told.Store(g.receivedOffset)
}

func (l *Link) forgetAcknowledged() {
	s := &l.sender
	if left := s.offset - l.peerReceived.offset.Load(); left < uint64(len(s.unacknowledged)) {
		s.congestion.acknowledged(len(s.unacknowledged)-int(left), len(s.unacknowledged), s.size)
		kept := s.unacknowledged[len(s.unacknowledged)-int(left):]
		s.unacknowledged = s.unacknowledged[:copy(s.unacknowledged, kept)]
	}
}

// Repair gives write what must precede any other bytes on the stream, in parts for
// the peer's ReceiveRepair. None is much over MaxBatch, and write must not keep them.
func (l *Link) Repair(write func(repair []byte)) {
	s := &l.sender
	l.forgetAcknowledged()
	for rest := s.unacknowledged; len(rest) > 0 || l.told.Load() != l.received.offset.Load(); {
		g := segment{offset: s.offset - uint64(len(rest)), data: rest[:min(len(rest), MaxBatch)]}
		rest = rest[len(g.data):]
		l.tell(&g)
		out := buffer.Get(segmentHeaderSize + len(g.data))
		write(g.append(out.B))
		out.Free()
	}
	s.unacknowledged = s.unacknowledged[:0]
}

// Unacknowledged returns the offset of the oldest byte that may have been lost, if there is one.
func (l *Link) Unacknowledged() (offset uint64, waiting bool) {
	s := &l.sender
	l.forgetAcknowledged()
	return s.offset - uint64(len(s.unacknowledged)), len(s.unacknowledged) > 0
}

// NoteLoss is told of the peer's report of a loss, after which the owner must use the stream.
// Any goroutine may call it.
func (l *Link) NoteLoss() {
	l.lost.Store(true)
	counts.lost.Add(1)
}
