package express

import (
	"errors"
	"os"
	"sync"
	"time"
)

// lookAfter is how long a request runs before a goroutine looks out for its client's leaving.
const lookAfter = 50 * time.Millisecond

// lookout reads a connection while a slow request runs, to learn if the client leaves. The
// read is not interrupted when the request ends, but becomes the connection's next.
type lookout struct {
	timer  *time.Timer
	result chan error

	mu sync.Mutex
	// wanted is set while a request may get a lookout, and reading from when it
	// has one until the result is taken. Only the lookout touches unread meanwhile.
	wanted, reading bool
}

func (c *conn) startLookout() {
	l := &c.lookout
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted = true; l.timer == nil {
		l.timer, l.result = time.AfterFunc(lookAfter, c.lookOut), make(chan error, 1)
	} else {
		l.timer.Reset(lookAfter)
	}
}

// stopLookout lets none begin. The connection's goroutine may then use reading without the lock.
func (c *conn) stopLookout() {
	l := &c.lookout
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted {
		l.wanted = false
		l.timer.Stop()
	}
}

func (c *conn) lookOut() {
	l := &c.lookout
	l.mu.Lock()
	if !l.wanted {
		l.mu.Unlock()
		return
	}
	l.wanted, l.reading, c.idleSince = false, true, time.Time{}
	_ = c.SetReadDeadline(time.Time{})
	l.mu.Unlock()
	err := c.read()
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.life.Cancel()
	}
	l.result <- err
}

// join waits for the lookout's read, if there is one.
func (l *lookout) join() error {
	if !l.reading {
		return nil
	}
	err := <-l.result
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reading = false
	return err
}
