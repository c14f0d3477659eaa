package gateway

import (
	"io"
	"sync"
)

// A readAhead reads the start of a body before its handler does, since net/http does not
// say how much it has taken in. It stops once the body is found large, or someone else reads.
type readAhead struct {
	body io.Reader

	mu      sync.Mutex
	arrived sync.Cond
	data    []byte
	err     error
	// wanted is set by the first Read, and stopped once body is free for it.
	wanted, stopped bool
}

// startReadAhead calls large if over smallMessages bytes come before they are wanted.
func startReadAhead(body io.Reader, large func()) *readAhead {
	a := &readAhead{body: body}
	a.arrived.L = &a.mu
	go func() {
		var piece [512]byte
		for more := true; more; {
			n, err := body.Read(piece[:])
			more = a.add(piece[:n], err, large)
		}
	}()
	return a
}

func (a *readAhead) add(piece []byte, err error, large func()) (more bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.data, a.err = append(a.data, piece...), err
	a.stopped = err != nil || a.wanted
	if !a.stopped && len(a.data) > smallMessages {
		a.stopped = true
		large()
	}
	a.arrived.Signal()
	return !a.stopped
}

func (a *readAhead) Read(p []byte) (int, error) {
	if n, err := a.take(p); n > 0 || err != nil || len(p) == 0 {
		return n, err
	}
	return a.body.Read(p)
}

// take returns nothing only once all that was read ahead has been taken.
func (a *readAhead) take(p []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.wanted = true; len(a.data) == 0 && !a.stopped; {
		a.arrived.Wait()
	}
	n := copy(p, a.data)
	if a.data = a.data[n:]; len(a.data) > 0 {
		return n, nil
	}
	a.data = nil // which frees its memory
	return n, a.err
}
