package express

import (
	"errors"
	"os"
	"sync"
	"time"
)

// disconnectWatcher reads a connection while a slow request runs, to learn if the client leaves. The
// read is not interrupted when the request ends, but becomes the connection's next.
type disconnectWatcher struct {
	mu sync.Mutex
	// allowed is set while a request may get a background read.
	allowed bool
	// result is set from when it has one until the result is taken. Only that read touches unread
	// meanwhile. While no read is allowed, the connection's goroutine may use result without the lock.
	result chan error
}

func (w *disconnectWatcher) allow(allowed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.allowed = allowed
}

// WatchClient makes the request's context end when its client leaves. That takes a goroutine,
// so it is for a request that has turned out to be slow. Any goroutine may call it while the handler runs.
func (x *Exchange) WatchClient() {
	c, w := x.conn, &x.conn.watcher
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.allowed {
		return
	}
	result := make(chan error, 1)
	w.allowed, w.result, c.idleSince = false, result, time.Time{}
	_ = c.SetReadDeadline(time.Time{})
	go func() {
		err := c.read()
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.life.Cancel()
		}
		result <- err
	}()
}

// join waits for the background read, if there is one.
func (w *disconnectWatcher) join() error {
	if w.result == nil {
		return nil
	}
	err := <-w.result
	w.result = nil
	return err
}
