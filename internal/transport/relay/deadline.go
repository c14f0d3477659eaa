package relay

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// deadline is a time that any goroutine may change. The zero value never passes.
type deadline struct{ current atomic.Pointer[alarm] }

type alarm struct {
	at    time.Time
	timer *time.Timer
}

// set replaces the deadline, and calls wake when it has passed. The zero time removes it.
func (d *deadline) set(at time.Time, wake func()) {
	var next *alarm
	if !at.IsZero() {
		next = &alarm{at, time.AfterFunc(time.Until(at), wake)}
	}
	if old := d.current.Swap(next); old != nil {
		old.timer.Stop()
	}
	if d.passed() { // the timer may have fired before the swap
		wake()
	}
}

func (d *deadline) clear() {
	if d.current.Load() != nil {
		d.set(time.Time{}, nil)
	}
}

func (d *deadline) passed() bool {
	a := d.current.Load()
	return a != nil && time.Until(a.at) <= 0
}

// SetReadDeadline bounds reads of a streamed body. Any other has arrived already.
func (x *Exchange) SetReadDeadline(at time.Time) error {
	if x.body != nil {
		x.body.readBy.set(at, x.body.wake)
	}
	return nil
}

// SetWriteDeadline bounds the writing of the response, which fails if it is not whole by then.
func (x *Exchange) SetWriteDeadline(at time.Time) error {
	x.writeBy.set(at, func() {
		if x.flushing.Load() && x.writeBy.passed() {
			rpc.BreakStream(x.call, os.ErrDeadlineExceeded)
		}
	})
	return nil
}
