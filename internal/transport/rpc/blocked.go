package rpc

import (
	"container/list"
	"context"

	"github.com/placewell/placewell/internal/transport/buffer"
)

// framesPerTurn is how much of a large message is queued before the next sender has its turn. Most
// messages fit one turn, so the peer holds few that are half received, and none holds up the others.
const framesPerTurn = 8

// outgoing is a message, of which head and rest have yet to be queued. Only one that fits a frame may have a head.
type outgoing struct {
	header     header
	head, rest []byte
	size       int
}

// appendNext appends the message's next frame to queue, and reports whether that was its last.
func (m *outgoing) appendNext(queue []byte) (_ []byte, last bool) {
	if size := len(m.head) + len(m.rest); size <= maxPayload {
		queue = m.header.append(buffer.Grow(queue, headerSize+size), size)
		return append(append(queue, m.head...), m.rest...), true
	}
	part := m.header
	part.flags |= flagMore
	part.number = int64(m.size)
	queue = appendFrame(queue, part, m.rest[:maxPayload])
	m.rest = m.rest[maxPayload:]
	return queue, false
}

// blockedSenders are the goroutines that found limit bytes or more in a sender's queue, oldest first.
// The flusher queues their frames for them, so each is woken once, however many wait. The sender's mutex guards it.
type blockedSenders struct {
	limit   int
	waiting list.List // of *blocked
}

// blocked is one of them. Batch and err are set before done is closed.
type blocked struct {
	outgoing
	frames int // that have been queued for it
	batch  uint64
	err    error
	done   chan struct{}
}

// awaitRoom leaves the rest of m to the flusher. It is called with mu held, and releases it meanwhile.
func (s *sender) awaitRoom(ctx context.Context, line *blockedSenders, m outgoing) (uint64, error) {
	b := &blocked{outgoing: m, done: make(chan struct{})}
	place := line.waiting.PushBack(b)
	s.mu.Unlock()
	select {
	case <-b.done:
	case <-ctx.Done():
	}
	s.mu.Lock()
	if b.batch == 0 && b.err == nil {
		line.waiting.Remove(place)
		return 0, ctx.Err()
	}
	return b.batch, b.err
}

// fill appends frames to the queue of that batch, until it is full or nobody waits.
func (l *blockedSenders) fill(queue []byte, batch uint64) []byte {
	for l.waiting.Len() > 0 && len(queue) < l.limit {
		place := l.waiting.Front()
		b := place.Value.(*blocked)
		var last bool
		queue, last = b.appendNext(queue)
		b.frames++
		if last {
			l.waiting.Remove(place)
			b.batch = batch
			close(b.done)
		} else if b.frames%framesPerTurn == 0 {
			l.waiting.MoveToBack(place)
		}
	}
	return queue
}

func (l *blockedSenders) fail(err error) {
	for l.waiting.Len() > 0 {
		b := l.waiting.Remove(l.waiting.Front()).(*blocked)
		b.err = err
		close(b.done)
	}
}
