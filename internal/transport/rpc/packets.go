package rpc

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/transport/datagram"
)

// Between machines a packet costs more CPU than all else in a small call, so
// on a busy link the messages that can wait share a packet with later ones.
const (
	// A delay travels in the upper bits of a call's flags, in units of delayUnit.
	delayShift, delayUnit, mostDelayUnits = 4, 250 * time.Microsecond, 15
	// leastDelay is the shortest delay that is worth a timer.
	leastDelay = 300 * time.Microsecond
	// A message waits only if the link's mean gap is under this many times its delay.
	gapsPerDelay = 8
	// fullPacket is how many queued bytes are worth a packet without waiting for more.
	fullPacket = 6 << 10
)

// Coalescing makes calls whose request and reply may each wait for up to Delay, to share
// a packet with other messages. They do so only on a busy link,
// and for no longer than two of its round trips. On one processor, the handler
// and then the caller also let the work of calls without a Delay go first.
type Coalescing struct {
	*Conn
	Delay time.Duration
	// Declinable says that the caller will try again after a refusal, and at last without this. The
	// server may then refuse a call that it could run, because others would do better.
	Declinable bool
}

// Call is Conn.Call.
func (c Coalescing) Call(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	return c.call(ctx, header{kind: kindCall, flags: c.flags(), op: op}, request, reply)
}

// Open is Conn.Open in the caller's memory. It is given a zero Stream, and appends the call's reply to reply.
// The bytes of the stream never wait.
//
// A narrow stream holds a sixteenth of the memory when its reader is slow. In return it
// carries only 16 KiB from the handler in each round trip, and 64 KiB to it.
func (c Coalescing) Open(ctx context.Context, s *Stream, op uint16, request, reply []byte, narrow bool) error {
	h := header{kind: kindCall, flags: flagStream | c.flags(), op: op}
	if narrow {
		h.flags |= flagNarrow
	}
	s.call.reply = reply
	return c.open(ctx, s, h, request)
}

func (c Coalescing) flags() (flags uint8) {
	if c.Declinable {
		flags = flagDeclinable
	}
	return flags | uint8(min(c.Delay/delayUnit, mostDelayUnits))<<delayShift
}

// Declinable returns the caller's Coalescing.Declinable, given the handler's context.
func Declinable(ctx context.Context) bool {
	k, ok := ctx.Value(servedKey{}).(*served)
	return ok && k.declinable
}

func (h header) delay() time.Duration { return time.Duration(h.flags>>delayShift) * delayUnit }

// coalescer is what a sender knows of its link's packets. The sender's mutex guards it.
type coalescer struct {
	// roundTrip is that of the handshake, or 0 for a link within the machine.
	roundTrip time.Duration
	// gap is the mean time between messages, of which the last came at lastMessage.
	gap, lastMessage time.Duration
	// due is when timer writes the queue, or 0 if nothing waits for it.
	due   time.Duration
	timer *time.Timer
	// shares is set if what waits may also leave with another connection to the same peer.
	shares *datagram.Peer
}

// coalesce reports whether the message that was just queued is left for a later write.
func (s *sender) coalesce(delay time.Duration) bool {
	if 2*s.roundTrip < leastDelay {
		return false
	}
	now := time.Since(epoch)
	s.gap, s.lastMessage = s.gap+(min(now-s.lastMessage, time.Second/20)-s.gap)/16, now
	delay = min(delay, 2*s.roundTrip)
	switch {
	case delay < leastDelay || s.flushing || len(s.queue) >= fullPacket:
		return false
	case s.due != 0:
		return now < s.due && s.due <= now+delay
	case s.gap > gapsPerDelay*delay:
		return false
	}
	s.due = now + delay
	if s.shares != nil {
		s.shares.Wait(s)
	}
	if s.timer == nil {
		s.timer = time.NewTimer(delay)
		go s.flushWhenDue()
	} else {
		s.timer.Reset(delay)
	}
	return true
}

// flushWhenDue lasts until the sender fails. A timer's own goroutine would have to grow its stack for each write.
func (s *sender) flushWhenDue() {
	for failed := false; !failed; {
		<-s.timer.C
		s.mu.Lock()
		if len(s.queue) > 0 && !s.flushing {
			s.flushOnce()
		}
		failed = s.err != nil
		s.mu.Unlock()
	}
}

// expire ends flushWhenDue, once the sender has failed.
func (c *coalescer) expire() {
	c.due = 0
	if c.timer != nil {
		c.timer.Reset(0)
	}
}

// endWait is called when the queue is about to be written.
func (c *coalescer) endWait() {
	if c.due != 0 {
		c.due = 0
		c.timer.Stop()
	}
}
