package rpc

import (
	"net"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// A gatedConn writes nothing while its gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Write(b []byte) (int, error) {
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.Conn.Write(b)
}

func TestAnswersThatWaitForRoomAreCounted(t *testing.T) {
	const size = 4 * messageLimit
	server, taken, gate := newServer(t, echo), make(chan Taken, 2), new(sync.RWMutex)
	server.Intercept("test", func(call Taken) bool { taken <- call; return true })
	near, far := net.Pipe()
	go server.ServeConn(gatedConn{far, gate})
	conn := must.Get(new(Dialer).Connect(t.Context(), near, testTarget))
	defer conn.Close()
	var callers sync.WaitGroup
	for range cap(taken) {
		callers.Go(func() { _, _ = conn.Call(t.Context(), 1, nil, nil) })
	}
	first, second := <-taken, <-taken
	var replies Replies
	gate.Lock()
	replies.Add(first, make([]byte, size), nil)
	if second.Unsent() != size || UnsentBytes() < size {
		t.Errorf("%d bytes wait on the connection, and %d in all", second.Unsent(), UnsentBytes())
	}
	gate.Unlock()
	must.Eventually(t, "the answer is sent", func() bool { return second.Unsent() == 0 })
	replies.Add(second, nil, nil)
	replies.Flush()
	callers.Wait()
}
