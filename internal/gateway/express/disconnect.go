package express

import (
	"errors"
	"os"
	"sync"
	"time"
)

// watchDisconnectAfter is how long a request runs before a goroutine watches for its client to disconnect.
const watchDisconnectAfter = 50 * time.Millisecond

// disconnectWatcher reads a connection while a slow request runs, to learn if the client leaves. The
// read is not interrupted when the request ends, but becomes the connection's next.
type disconnectWatcher struct {
	timer  *time.Timer
	result chan error

	mu sync.Mutex
	// wanted is set while a request may get a background read, and reading from when it
	// has one until the result is taken. Only that read touches unread meanwhile.
	wanted, reading bool
}

func (c *conn) watchDisconnect() {
	l := &c.watcher
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted = true; l.timer == nil {
		l.timer, l.result = time.AfterFunc(watchDisconnectAfter, c.readForDisconnect), make(chan error, 1)
	} else {
		l.timer.Reset(watchDisconnectAfter)
	}
}

// stopDisconnectWatch lets no background read begin. The connection's goroutine may then use reading without the lock.
func (c *conn) stopDisconnectWatch() {
	l := &c.watcher
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted {
		l.wanted = false
		l.timer.Stop()
	}
}

func (c *conn) readForDisconnect() {
	l := &c.watcher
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

// join waits for the background read, if there is one.
func (l *disconnectWatcher) join() error {
	if !l.reading {
		return nil
	}
	err := <-l.result
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reading = false
	return err
}
