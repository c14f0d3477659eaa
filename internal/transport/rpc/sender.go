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

// A yield that takes maxYield costs more than the writes that it saves, and the
// next yieldPause batches go without.
const (
	maxYield   = 3 * time.Millisecond
	yieldPause = 8
)

var errBacklog = errors.New("the peer does not read what it is sent")

// sender writes the frames of one connection in numbered batches. At most one
// goroutine is the flusher, and while frames are queued there is one, or a Replies
// that has yet to be flushed, or a timer.
type sender struct {
	socket *socket

	mu       sync.Mutex
	queue    []byte
	taken    uint64        // the last batch given to the flusher; the queue is the next
	left     uint64        // the last batch of which the socket took any byte
	flushing bool          // there is a flusher
	flushed  sync.Cond     // flushing became false
	room     chan struct{} // if not nil, closed when the queue is next emptied
	err      error         // why nothing more is accepted

	// The flusher may be yielding, since yielded, and then anyone may take its place.
	yielding bool
	yielded  time.Duration
	noYields int // how many more batches are written without one

	coalescer

	// Only the flusher uses these.
	batch   []byte
	written int
}

func newSender(s *socket, filler kind) *sender {
	out := &sender{socket: s, coalescer: coalescer{filler: filler}}
	out.flushed.L = &out.mu
	return out
}

// message queues a call or a reply, and returns the batch of its last frame.
// After an error that frame was not queued. See frame for busy.
func (s *sender) message(ctx context.Context, h header, payload []byte, busy bool) (uint64, error) {
	limit := messageLimit
	part := h
	part.flags |= flagMore
	part.number = int64(len(payload))
	for ; len(payload) > maxPayload; payload = payload[maxPayload:] {
		limit = bulkLimit
		if _, err := s.frame(ctx, part, payload[:maxPayload], limit, false); err != nil {
			return 0, err
		}
	}
	return s.frame(ctx, h, payload, limit, busy)
}

// frame queues a frame once fewer than limit bytes are ahead of it. Busy says
// that other calls are under way: then the goroutines that are ready run first,
// so that their frames share the write. On one core nothing else batches them.
func (s *sender) frame(ctx context.Context, h header, payload []byte, limit int, busy bool) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) >= limit && s.err == nil {
		if err := s.awaitRoom(ctx); err != nil {
			return 0, err
		}
	}
	if s.err != nil {
		return 0, s.err
	}
	s.queue = appendFrame(s.queue, h, payload)
	batch := s.taken + 1
	switch {
	case s.coalesce(h.delay()):
	case s.flushing && (!s.yielding || time.Since(epoch)-s.yielded < maxYield):
	case !s.flushing && busy && s.noYields == 0:
		s.yieldAndFlush()
	default:
		s.flushOnce()
	}
	return batch, nil
}

// control queues a small frame and never waits.
func (s *sender) control(h header, payload []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) >= controlLimit {
		s.fail(errBacklog)
	}
	if s.err != nil {
		return
	}
	s.queue = appendFrame(s.queue, h, payload)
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

func (s *sender) awaitRoom(ctx context.Context) error {
	if s.room == nil {
		s.room = make(chan struct{})
	}
	room := s.room
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-room:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *sender) makeRoom() {
	if s.room != nil {
		close(s.room)
		s.room = nil
	}
}

// fail accepts no more frames. The reader gets a moment before it fails too,
// since answers and a goodbye may still be waiting in the socket.
func (s *sender) fail(err error) {
	if s.err == nil {
		s.err = err
		s.makeRoom()
		_ = s.socket.SetReadDeadline(time.Now().Add(linger)) // fails only if closed
	}
}

// yieldAndFlush lets the goroutines that are ready add their frames. If they turn
// out to have long work, the next sender takes over, and yields stop for a while.
func (s *sender) yieldAndFlush() {
	began, batch := time.Since(epoch), s.taken
	s.flushing, s.yielding, s.yielded = true, true, began
	s.mu.Unlock()
	runtime.Gosched()
	s.mu.Lock()
	if time.Since(epoch)-began >= maxYield {
		s.noYields = yieldPause
	}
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
	return s.err == nil && (len(s.queue) > 0 || s.written < len(s.batch))
}

func (s *sender) rest() {
	s.queue, s.batch, s.written = trimmed(s.queue), trimmed(s.batch), 0
	s.flushing = false
	s.flushed.Broadcast()
}

// write goes on with the unfinished batch, or else begins the next.
func (s *sender) write(block bool) {
	fresh := s.written == len(s.batch)
	if fresh {
		s.taken++
		s.batch, s.queue, s.written = s.prepare(s.queue), s.batch[:0], 0
		s.makeRoom()
	}
	s.mu.Unlock()
	var n int
	var err error
	if fresh {
		s.batch, err = s.socket.seal(s.batch)
	}
	if err == nil && block {
		n, err = s.socket.Conn.Write(s.batch[s.written:])
	} else if err == nil {
		n = s.socket.tryWrite(s.batch)
	}
	s.mu.Lock()
	if s.written += n; n > 0 {
		s.left = s.taken
	}
	if err != nil {
		s.fail(err)
	}
}
