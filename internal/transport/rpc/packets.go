package rpc

import (
	"context"
	"time"
)

// Between machines a packet costs more CPU than all else in a small call, so a busy
// link saves them in two ways. Messages that can wait share a packet with later ones.
// And batches are padded, so that the peer's kernel sends fewer bare acknowledgements:
// Linux sends one as soon as it owes more than the size that it takes for a full segment.
// That is the largest that it has seen, or the last that it saw twice in a row.
const (
	// A link counts as busy once it has had busyAfter batches, or reads.
	busyAfter = 32
	// A shorter round trip than minNetworkRoundTrip stays within a host, where packets are cheap.
	minNetworkRoundTrip = 50 * time.Microsecond
	// One batch in largeEvery is padded to largeBatch bytes, which fills a jumbo frame.
	largeEvery, largeBatch = 2048, 9000
	// Linux draws no conclusion from a repeated size below this.
	leastRepeated = 500

	// A delay travels in the upper bits of a call's flags, in units of delayUnit.
	delayShift, delayUnit, mostDelayUnits = 4, 250 * time.Microsecond, 15
	// leastDelay is the shortest delay that is worth a timer.
	leastDelay = 300 * time.Microsecond
	// A message waits only if the link's mean gap is under this many times its delay.
	gapsPerDelay = 8
)

var padding [largeBatch]byte

// Coalescing makes calls whose request and reply may each wait for up to Delay, to share
// a packet with other messages. They do so only on a busy link,
// and for no longer than two of its round trips.
type Coalescing struct {
	*Conn
	Delay time.Duration
}

// Call is Conn.Call.
func (c Coalescing) Call(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	return c.call(ctx, header{kind: kindCall, flags: c.flags(), op: op}, request, reply)
}

// Open is Conn.Open. The bytes of the stream never wait.
func (c Coalescing) Open(ctx context.Context, op uint16, request []byte) (*Stream, error) {
	return c.open(ctx, header{kind: kindCall, flags: flagStream | c.flags(), op: op}, request)
}

// OpenNarrow is Open for a stream that holds a sixteenth of the memory when its reader is slow.
// In return it carries only 16 KiB from the handler in each round trip, and 64 KiB to it.
func (c Coalescing) OpenNarrow(ctx context.Context, op uint16, request []byte) (*Stream, error) {
	return c.open(ctx, header{kind: kindCall, flags: flagStream | flagNarrow | c.flags(), op: op}, request)
}

func (c Coalescing) flags() uint8 { return uint8(min(c.Delay/delayUnit, mostDelayUnits)) << delayShift }

func (h header) delay() time.Duration { return time.Duration(h.flags>>delayShift) * delayUnit }

// coalescer is what a sender knows of its link's packets. The sender's mutex guards it.
type coalescer struct {
	// filler is a kind of frame that the peer ignores.
	filler kind
	// roundTrip is 0 unless the link is busy and crosses a network.
	roundTrip time.Duration
	lastSize  int
	// gap is the mean time between messages, of which the last came at lastMessage.
	gap, lastMessage time.Duration
	// due is when timer writes the queue, or 0 if nothing waits for it.
	due   time.Duration
	timer *time.Timer
}

// coalesce reports whether the message that was just queued is left for a later write.
func (s *sender) coalesce(delay time.Duration) bool {
	if s.roundTrip == 0 {
		return false
	}
	now := time.Since(epoch)
	s.gap, s.lastMessage = s.gap+(min(now-s.lastMessage, time.Second/20)-s.gap)/16, now
	delay = min(delay, 2*s.roundTrip)
	switch {
	case delay < leastDelay || s.flushing || len(s.queue) >= largeBatch*3/4:
		return false
	case s.due != 0:
		return now < s.due && s.due <= now+delay
	case s.gap > gapsPerDelay*delay:
		return false
	}
	if s.due = now + delay; s.timer == nil {
		s.timer = time.AfterFunc(delay, s.flush)
	} else {
		s.timer.Reset(delay)
	}
	return true
}

// prepare returns a batch that is about to be written, with any padding.
func (s *sender) prepare(batch []byte) []byte {
	if s.due != 0 {
		s.due = 0
		s.timer.Stop()
	}
	fill := -1
	if s.taken%largeEvery == busyAfter {
		if s.roundTrip = s.socket.networkRoundTrip(); s.roundTrip > 0 {
			fill = largeBatch - len(batch)
		}
	} else if s.roundTrip > 0 && len(batch) == s.lastSize && len(batch) >= leastRepeated {
		fill = 0
	}
	if fill >= 0 {
		batch = appendFrame(batch, header{kind: s.filler}, padding[:fill])
	}
	s.lastSize = len(batch)
	return batch
}
