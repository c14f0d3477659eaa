package gateway

import (
	"net/http"
	"sync"
)

// A backlog writes to a client on a goroutine of its own. While a keyed answer still fits the ledger,
// its handler then never waits for a client that has gone silent, whose retry needs the answer.
type backlog struct {
	to      http.ResponseWriter
	writers sync.WaitGroup

	mu             sync.Mutex
	unsent         []byte
	flush, writing bool
}

// add copies p.
func (b *backlog) add(p []byte, flush bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unsent, b.flush = append(b.unsent, p...), b.flush || flush
	if !b.writing {
		b.writing = true
		b.writers.Go(b.write)
	}
}

// write drops its errors, since they only say that the client has gone, and every later write repeats them.
func (b *backlog) write() {
	for {
		b.mu.Lock()
		p, flush := b.unsent, b.flush
		b.unsent, b.flush, b.writing = nil, false, len(p) > 0 || flush
		b.mu.Unlock()
		if len(p) == 0 && !flush {
			return
		}
		_, _ = b.to.Write(p)
		if flush {
			_ = http.NewResponseController(b.to).Flush()
		}
	}
}

// wait returns once the client's writer may be used again.
func (b *backlog) wait() { b.writers.Wait() }
