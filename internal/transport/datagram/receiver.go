package datagram

import (
	"cmp"
	"errors"
	"slices"
)

var errBadRepair = errors.New("a repair does not follow on from the datagrams")

type receiver struct {
	keys    keys
	deliver func([]byte) error

	// streamed is how many bytes of the stream have been delivered.
	streamed uint64
	// early holds the segments that came before their turn, by offset.
	early     []segment
	earlySize int

	owed Owed
	// reportedAt is the offset at which a gap was last reported.
	reportedAt uint64
}

// Owed is what the receiving half needs to have sent.
type Owed struct {
	// Acknowledgement asks for a call of Acknowledge, or of Send.
	Acknowledgement bool
	// LossReport asks for a message on the stream, which makes the peer call NoteLoss.
	LossReport bool
}

// Receive takes a datagram, whose bytes it overwrites. It ignores one that the peer did not
// seal. An error is that of Deliver, and ends the link.
func (l *Link) Receive(datagram []byte) error {
	r := &l.receiver
	plain, ok := r.keys.open(datagram)
	if !ok {
		return nil
	}
	g, _ := parseSegment(plain) // open has checked its length
	counts.all.Add(1)
	if packet, last := packetNumber(datagram), l.received.packet.Load(); packet > last {
		if packet > last+1 {
			counts.lost.Add(1)
		}
		l.received.packet.Store(packet)
		r.owed.Acknowledgement = r.owed.Acknowledgement || g.probe
	}
	l.noteProgress(&g)
	if g.end() <= l.received.offset.Load() {
		return nil
	}
	if l.due(&g) {
		if err := l.take(&g); err != nil {
			return err
		}
	} else {
		r.hold(g)
	}
	return l.Streamed(r.streamed)
}

// ReceiveRepair takes a part of the peer's Repair.
func (l *Link) ReceiveRepair(repair []byte) error {
	g, ok := parseSegment(repair)
	if !ok || !l.due(&g) {
		return errBadRepair
	}
	l.noteProgress(&g)
	if g.end() > l.received.offset.Load() {
		l.reportLoss()
	}
	return l.take(&g)
}

// Streamed says how many bytes of the stream have now been delivered, and delivers what was waiting for them.
func (l *Link) Streamed(streamed uint64) error {
	r := &l.receiver
	r.streamed = streamed
	for len(r.early) > 0 && r.early[0].after <= streamed {
		g := r.early[0]
		if !l.due(&g) {
			l.reportLoss()
			break
		}
		r.early, r.earlySize = slices.Delete(r.early, 0, 1), r.earlySize-len(g.data)
		if err := l.take(&g); err != nil {
			return err
		}
	}
	return nil
}

// TakeOwed returns what the peer must be sent after a call of the other receiving methods.
func (l *Link) TakeOwed() Owed {
	owed := l.receiver.owed
	l.receiver.owed = Owed{}
	if l.received.offset.Load()-l.told.Load() >= acknowledgeAfter {
		owed.Acknowledgement = true
	}
	return owed
}

// due reports whether all that was sent before g has been delivered.
func (l *Link) due(g *segment) bool {
	return g.offset <= l.received.offset.Load() && g.after <= l.receiver.streamed
}

// take delivers what is new in a segment that is due.
func (l *Link) take(g *segment) error {
	next := l.received.offset.Load()
	if g.end() <= next {
		return nil
	}
	l.received.offset.Store(g.end()) // first, so that a reply carries the acknowledgement
	return l.receiver.deliver(g.data[next-g.offset:])
}

// hold keeps a segment for later. Without room it is lost, like any other.
func (r *receiver) hold(g segment) {
	at, held := slices.BinarySearchFunc(r.early, g.offset, func(e segment, offset uint64) int { return cmp.Compare(e.offset, offset) })
	if !held && r.earlySize+len(g.data) <= mostWindow {
		g.data = slices.Clone(g.data)
		r.early, r.earlySize = slices.Insert(r.early, at, g), r.earlySize+len(g.data)
	}
}

func (l *Link) reportLoss() {
	if r, next := &l.receiver, l.received.offset.Load(); r.reportedAt != next {
		r.reportedAt, r.owed.LossReport = next, true
	}
}

func (l *Link) noteProgress(g *segment) {
	if g.receivedOffset > l.peerReceived.offset.Load() {
		l.peerReceived.offset.Store(g.receivedOffset)
	}
	if g.receivedPacket > l.peerReceived.packet.Load() {
		l.peerReceived.packet.Store(g.receivedPacket)
	}
}
