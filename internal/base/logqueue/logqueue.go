// Package logqueue keeps a log that has stalled from stopping the server that writes to it.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// patience is how long a line is waited for. Until then nothing is lost, not even if the server crashes next.
	patience = 200 * time.Millisecond
	// capacity bounds the bytes that wait for a log that has stalled.
	capacity = 4 << 20
)

// Writer passes lines on in order. Once one has waited too long, the rest are queued without
// a wait until the log has caught up. It drops and counts those that the queue has no room for.
type Writer struct {
	to io.Writer

	mu      sync.Mutex
	queued  []byte
	dropped int
	// written is closed once what is queued now has been written.
	written          chan struct{}
	writing, stalled bool
}

// New returns a Writer to a log.
func New(to io.Writer) *Writer { return &Writer{to: to, written: make(chan struct{})} }

// Write never fails, since a broken log must not stop a server either.
func (w *Writer) Write(line []byte) (int, error) {
	written := w.add(line)
	if written == nil {
		return len(line), nil
	}
	select {
	case <-written:
	case <-time.After(patience):
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stalled = w.writing
	}
	return len(line), nil
}

// add queues a line, and returns what to wait for, or nil.
func (w *Writer) add(line []byte) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stalled && len(w.queued)+len(line) > capacity {
		w.dropped++
		return nil
	}
	w.queued = append(w.queued, line...)
	if !w.writing {
		w.writing = true
		go w.drain()
	}
	if w.stalled {
		return nil
	}
	return w.written
}

func (w *Writer) drain() {
	for {
		lines, written := w.take()
		if len(lines) > 0 {
			_, _ = w.to.Write(lines) // There is nowhere to report it.
		}
		close(written)
		if len(lines) == 0 {
			return
		}
	}
}

// take empties the queue. If it was empty, the log has caught up.
func (w *Writer) take() (lines []byte, written chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, written = w.queued, w.written
	if w.dropped > 0 {
		lines = fmt.Appendf(lines, "placewell: %d lines were dropped here, because this log had stalled\n", w.dropped)
	}
	w.queued, w.dropped, w.written = nil, 0, make(chan struct{})
	if len(lines) == 0 {
		w.writing, w.stalled = false, false
	}
	return lines, written
}
