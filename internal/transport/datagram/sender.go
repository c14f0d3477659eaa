package datagram

import (
	"slices"
	"time"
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
	size   int
	write  func([]byte)

	packet  uint64 // the last one's number
	scratch []byte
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
	if len(batch) > MaxBatch {
		return false
	}
	open := l.peerReceived.packet.Load() >= s.confirmedBy
	congested := l.lost.Load() || len(s.unacknowledged)+len(batch) > window
	if congested {
		l.lost.Store(false)
	}
	switch {
	case open && congested:
		s.backOff(now, now-s.probeAt < calmAfter)
		s.confirmedBy = never
		return false
	case !open:
		l.probe(now)
		return false
	}
	s.unacknowledged = append(s.unacknowledged, batch...)
	for data := range slices.Chunk(batch, s.size-overhead) {
		l.transmit(segment{offset: s.offset, after: streamed, data: data})
		s.offset += uint64(len(data))
	}
	return true
}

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
	if s.confirmedBy == never {
		s.confirmedBy = s.packet + 1
		s.probeAt = now + max(s.backoff, firstBackoff)
	} else {
		s.backOff(now, true)
	}
	l.transmit(segment{probe: true})
}

// Acknowledge sends a datagram with no data, as Owed asks for.
func (l *Link) Acknowledge() { l.transmit(segment{}) }

func (l *Link) transmit(g segment) {
	s := &l.sender
	s.packet++
	counts.all.Add(1)
	l.tell(&g)
	s.scratch = slices.Grow(s.scratch[:0], overhead+len(g.data))
	nonce := le.AppendUint64(le.AppendUint32(s.scratch, s.peerID), s.packet)
	s.write(s.keys.seal(g.append(nonce)))
}

func (l *Link) tell(g *segment) {
	g.receivedOffset, g.receivedPacket = l.received.offset.Load(), l.received.packet.Load()
	l.told.Store(g.receivedOffset)
}

func (l *Link) forgetAcknowledged() {
	s := &l.sender
	if left := s.offset - l.peerReceived.offset.Load(); left < uint64(len(s.unacknowledged)) {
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
		write(g.append(s.scratch[:0]))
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
