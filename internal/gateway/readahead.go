package gateway

import (
	"io"
	"sync"
	"time"
)

// A readAhead reads the start of a body as it arrives, since net/http does not say how much it has
// taken in. While it goes on, net/http holds nothing. It stops at the body's end, or past maxInlineBody.
type readAhead struct {
	hold func(bytes int64) // is told how much of the body may be in memory

	mu      sync.Mutex
	arrived sync.Cond
	data    []byte
	err     error
	stopped bool
}

func startReadAhead(body io.Reader, hold func(bytes int64)) *readAhead {
	a := &readAhead{hold: hold}
	a.arrived.L = &a.mu
	go a.run(body)
	return a
}

func (a *readAhead) run(body io.Reader) {
	piece := make([]byte, 512)
	for total, stopped := 0, false; !stopped; {
		n, err := body.Read(piece)
		total += n
		stopped = err != nil || total > maxInlineBody
		a.add(piece[:n], err, stopped)
		if n == len(piece) && n < smallMessages {
			piece = make([]byte, 4*n)
		}
	}
}

func (a *readAhead) add(piece []byte, err error, stopped bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.data, a.err, a.stopped = append(a.data, piece...), err, stopped
	a.count()
	a.arrived.Signal()
}

// count is called with mu held.
func (a *readAhead) count() {
	if a.stopped && a.err == nil {
		a.hold(http2Window)
	} else {
		a.hold(int64(len(a.data)))
	}
}

// peek returns what has arrived and is not yet taken. If there is nothing, it waits for at most d.
func (a *readAhead) peek(d time.Duration) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.data) == 0 && !a.stopped {
		defer time.AfterFunc(d, func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.arrived.Signal()
		}).Stop()
		a.arrived.Wait()
	}
	return a.data
}

// take returns nothing only once all that was read ahead has been taken, and the rest of the body is free to read.
func (a *readAhead) take(p []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.data) == 0 && !a.stopped {
		a.arrived.Wait()
	}
	n := copy(p, a.data)
	a.data = a.data[n:]
	if a.count(); len(a.data) > 0 {
		return n, nil
	}
	a.data = nil // which frees its memory
	return n, a.err
}
