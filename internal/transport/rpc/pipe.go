package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/placewell/placewell/internal/transport/buffer"
)

const (
	// window is how many unread bytes each direction of a stream may hold.
	window = 256 << 10
	// narrowWindow is the same for a narrow stream.
	narrowWindow = 16 << 10
)

var (
	errCallEnded = errors.New("the call has ended")
	errWriteEnd  = errors.New("write after CloseWrite")
)

// pipe is one end of a call's byte stream. One goroutine may read while another
// writes.
type pipe struct {
	out *sender
	id  uint32
	// sendWindow is how much this end sends without credit, and creditStep how much it reads before it gives any.
	sendWindow, creditStep int32

	mu      sync.Mutex
	changed sync.Cond
	unread  []byte
	offset  int   // of the first unread byte
	owed    int   // bytes read, for which the peer has no new credit yet
	spent   int   // bytes written, for which this end has none
	eof     bool  // the peer has ended its direction
	err     error // the call has ended; what has arrived can still be read

	take func([]byte) error // if set, it gets the bytes in place of unread
}

func (p *pipe) init(out *sender, id uint32) {
	p.out, p.id, p.changed.L = out, id, &p.mu
	p.sendWindow, p.creditStep = window, window/4
}

// awaitData is called with mu held.
func (p *pipe) awaitData() bool {
	for p.offset == len(p.unread) && !p.eof && p.err == nil {
		p.changed.Wait()
	}
	return p.offset < len(p.unread)
}

func (p *pipe) read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	p.mu.Lock()
	p.awaitData()
	n := copy(b, p.unread[p.offset:])
	p.offset += n
	return n, p.endRead(n)
}

// swap is Pipe.Swap.
func (p *pipe) swap(spent []byte) ([]byte, error) {
	if len(spent) < keptCapacity/2 {
		spent = trimmed(spent) // The stream has become quiet.
	}
	p.mu.Lock()
	p.awaitData()
	arrived := p.unread
	if p.offset > 0 {
		arrived = arrived[:copy(arrived, arrived[p.offset:])]
	}
	p.unread, p.offset = spent[:0], 0
	return arrived, p.endRead(len(arrived))
}

// endRead gives credit for n bytes, and releases mu. If there were none, it says why.
func (p *pipe) endRead(n int) error {
	p.freeIfSpent()
	var credit int
	if p.owed += n; p.owed >= int(p.creditStep) && !p.eof && p.err == nil {
		credit, p.owed = p.owed, 0
	}
	err := p.err
	if p.eof {
		err = io.EOF
	}
	p.mu.Unlock()
	if credit > 0 {
		p.out.control(header{kind: kindWindow, id: p.id, number: int64(credit)}, nil)
	}
	if n > 0 {
		return nil
	}
	return err
}

// write sends head and then b, and returns how much of b it has sent.
func (p *pipe) write(ctx context.Context, head, b []byte) (written int, _ error) {
	for len(head) > 0 || written < len(b) {
		n, err := p.spend(min(len(head)+len(b)-written, maxPayload))
		if err != nil {
			return written, err
		}
		m := outgoing{header: header{kind: kindData, id: p.id}, head: head[:min(n, len(head))]}
		m.rest = b[written : written+n-len(m.head)]
		if _, err := p.out.send(ctx, m, false); err != nil {
			return written, err
		}
		head, written = head[len(m.head):], written+len(m.rest)
	}
	return written, nil
}

// spend waits for credit, and takes up to n bytes of it.
func (p *pipe) spend(n int) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.spent == int(p.sendWindow) && p.err == nil {
		p.changed.Wait()
	}
	if p.err != nil {
		return 0, p.err
	}
	n = min(n, int(p.sendWindow)-p.spent)
	p.spent += n
	return n, nil
}

func (p *pipe) receive(h header, payload []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.err != nil:
	case h.kind == kindData && p.take != nil:
		p.deliver(payload)
		return nil
	case h.kind == kindData && len(p.unread)-p.offset+len(payload) <= window:
		if p.offset >= len(p.unread)/2 || len(p.unread)+len(payload) > cap(p.unread) {
			p.unread, p.offset = p.unread[:copy(p.unread, p.unread[p.offset:])], 0
		}
		p.unread = buffer.Append(p.unread, payload)
	case h.kind == kindWindow && h.number > 0 && h.number <= int64(p.spent):
		p.spent -= int(h.number)
	case h.kind == kindEnd:
		p.eof = true
	default:
		return fmt.Errorf("a frame of kind %d breaks the flow control of its stream", h.kind)
	}
	p.changed.Broadcast()
	return nil
}

func (p *pipe) end(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil {
		p.err = err
		p.freeIfSpent()
		p.changed.Broadcast()
	}
}

// freeIfSpent gives back the buffer of a call that has ended and been read. The caller holds mu.
func (p *pipe) freeIfSpent() {
	if p.err != nil && p.offset == len(p.unread) {
		p.unread, p.offset = trimmed(p.unread), 0
	}
}

func (p *pipe) awaitEnd() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.err == nil {
		p.changed.Wait()
	}
}
