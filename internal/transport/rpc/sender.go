package rpc

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"
)

// How many bytes may already be queued when a frame is added.
const (
	bulkLimit    = 64 << 10 // for a stream, or a part of a large message
	messageLimit = 1 << 20  // for a message of one frame
	controlLimit = 8 << 20  // for what cannot wait; past it the link is dropped
)

// A yield delays its message, so it must earn its place. After one that gathered no other
// message, or took maxYield, so many batches go without: twice as many each time, up to longestYieldPause.
const (
	maxYield          = 3 * time.Millisecond
	longestYieldPause = 16
)

var errBacklog = errors.New("the peer does not read what it is sent")

// sender writes the frames of one connection in numbered batches. At most one
// goroutine is the flusher, and while frames are queued there is one, or a Replies
// that has yet to be flushed, or a timer, unless all of them were deferred.
type sender struct {
	socket *socket

	mu       sync.Mutex
	queue    []byte
	taken    uint64    // the last batch given to the flusher; the queue is the next
	left     uint64    // the last batch of which the socket took any byte
	flushing bool      // there is a flusher
	flushed  sync.Cond // flushing became false
	err      error     // why nothing more is accepted

	promised    bool // a Replies will flush the queue
	streamOnly  bool // the queue must not go as datagrams
	acknowledge bool // the lane owes an acknowledgement

	// These wait for room in the queue (blocked.go).
	bulk, messages blockedSenders

	// The flusher may be yielding, since yielded, and then anyone may take its place.
	yielding bool
	yielded  time.Duration
	// noYields is how many more batches are written without one, of the latest pause.
	noYields, yieldPause int

	coalescer

	// Only the flusher uses these.
	batch   []byte
	written int
}

func newSender(s *socket) *sender {
	out := &sender{socket: s}
	out.roundTrip = s.roundTrip
	if s.lane != nil {
		out.shares = s.lane.peer
	}
	out.flushed.L = &out.mu
	out.bulk.limit, out.messages.limit = bulkLimit, messageLimit
	return out
}

// message queues a call or a reply, and returns the batch of its last frame.
// After an error that frame was not queued.
//
// Busy says that other calls are under way: then the goroutines that are ready run first,
// so that their frames share the write. On one core nothing else batches them.
func (s *sender) message(ctx context.Context, h header, payload []byte, busy bool) (batch uint64, err error) {
	return s.send(ctx, outgoing{header: h, rest: payload, size: len(payload)}, busy)
}

// send is message for a stream's bytes too.
func (s *sender) send(ctx context.Context, m outgoing, busy bool) (batch uint64, err error) {
	h, line := m.header, &s.messages
	if m.size > maxPayload || h.kind == kindData {
		line = &s.bulk
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for last := false; !last; {
		if s.err != nil {
			return 0, s.err
		}
		if len(s.queue) >= line.limit {
			return s.awaitRoom(ctx, line, m)
		}
		s.queue, last = m.appendNext(s.queue)
		batch = s.taken + 1
		switch {
		case s.coalesce(h.delay()):
		case s.flushing && (!s.yielding || time.Since(epoch)-s.yielded < maxYield):
		case !s.flushing && busy && last && s.noYields == 0:
			s.yieldAndFlush()
		default:
			s.flushOnce()
		}
	}
	return batch, nil
}

// control queues a small frame and never waits. It goes on the stream, where it cannot be lost.
func (s *sender) control(h header, payload []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) >= controlLimit {
		s.fail(errBacklog)
	}
	if s.err != nil {
		return
	}
	s.queue, s.streamOnly = appendFrame(s.queue, h, payload), true
	if !s.flushing || s.yielding {
		s.flushOnce()
	}
}

// stop closes the socket and waits for the flusher, after which left is final.
func (s *sender) stop() {
	s.socket.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fail(net.ErrClosed)
	for s.flushing {
		s.flushed.Wait()
	}
}

// neverLeft reports, after stop, whether no byte of a batch was written.
func (s *sender) neverLeft(batch uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return batch > s.left
}

// The methods below are called with mu held, and may release it meanwhile.

// fail accepts no more frames. The reader gets a moment before it fails too,
// since answers and a goodbye may still be waiting in the socket.
func (s *sender) fail(err error) {
	if s.err == nil {
		s.err = err
		s.expire()
		s.bulk.fail(err)
		s.messages.fail(err)
		_ = s.socket.SetReadDeadline(time.Now().Add(linger)) // fails only if closed
	}
}

// yieldAndFlush lets the goroutines that are ready add their frames. If they turn
// out to have long work, the next sender takes over, and yields stop for a while.
func (s *sender) yieldAndFlush() {
	began, batch, queued := time.Since(epoch), s.taken, len(s.queue)
	s.flushing, s.yielding, s.yielded = true, true, began
	s.mu.Unlock()
	runtime.Gosched()
	s.mu.Lock()
	switch {
	case time.Since(epoch)-began >= maxYield:
		s.yieldPause = longestYieldPause
	case s.taken == batch && len(s.queue) == queued:
		s.yieldPause = min(2*s.yieldPause+1, longestYieldPause)
	default:
		s.yieldPause = 0
	}
	s.noYields = s.yieldPause
	if s.yielding && s.taken == batch {
		s.flushOnce()
	}
}

// flushOnce writes one batch without blocking, and leaves the rest to drain.
func (s *sender) flushOnce() {
	s.flushing, s.yielding, s.noYields = true, false, max(s.noYields-1, 0)
	if s.err == nil {
		s.write(false)
	}
	if s.hasWork() {
		go s.drain()
		return
	}
	s.rest()
}

func (s *sender) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.hasWork() {
		s.write(true)
	}
	s.rest()
}

func (s *sender) hasWork() bool {
	return s.err == nil && (len(s.queue) > 0 || s.acknowledge || s.written < len(s.batch))
}

func (s *sender) rest() {
	s.queue, s.batch, s.written = trimmed(s.queue), trimmed(s.batch), 0
	s.flushing = false
	s.flushed.Broadcast()
}

// write goes on with the unfinished batch, or else begins the next.
func (s *sender) write(block bool) {
	fresh, streamOnly, acknowledge := s.written == len(s.batch), s.streamOnly, s.acknowledge
	if fresh {
		s.taken++
		s.endWait()
		s.promised, s.streamOnly, s.acknowledge = false, false, false
		s.batch, s.queue, s.written = s.queue, s.batch[:0], 0
		s.queue = s.bulk.fill(s.queue, s.taken+1)
		s.queue = s.messages.fill(s.queue, s.taken+1)
	}
	s.mu.Unlock()
	var n int
	var err error
	if lane := s.socket.lane; fresh && lane != nil && lane.send(s, s.batch, streamOnly, acknowledge) {
		n = len(s.batch)
	} else {
		n, err = s.stream(fresh, block)
	}
	s.mu.Lock()
	s.written += n
	if n > 0 {
		s.left = s.taken
	}
	if err != nil {
		s.fail(err)
	}
}

// stream writes the rest of the batch to the socket. It is called without mu.
func (s *sender) stream(fresh, block bool) (n int, err error) {
	if fresh {
		if s.batch, err = s.socket.seal(s.batch); err != nil {
			return 0, err
		}
	}
	if block {
		return s.socket.Conn.Write(s.batch[s.written:])
	}
	return s.socket.tryWrite(s.batch), nil
}
