package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

// A deafConn swallows what it reads once it is deaf, and then tells how its connection ended.
type deafConn struct {
	net.Conn
	deaf      atomic.Bool
	swallowed chan struct{}
	ended     chan error
}

func (c *deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.deaf.Swap(false) {
		return n, err
	}
	if close(c.swallowed); err == nil {
		_, err = io.Copy(io.Discard, c.Conn)
	}
	c.ended <- err
	return 0, io.EOF
}

// After an ordinary close, the kernel would deliver the call whenever the network healed.
func TestAConnectionThatIsGivenUpWithCallsInDoubtIsReset(t *testing.T) {
	for name, end := range map[string]func(*Conn){
		"it is closed":      func(c *Conn) { c.Close() },
		"it is long silent": func(c *Conn) { c.GiveUpAfter(time.Millisecond) },
	} {
		server := newServer(t, echo)
		_, authority := listen(server, "tcp")
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		far := &deafConn{swallowed: make(chan struct{}), ended: make(chan error, 1)}
		go func() {
			far.Conn = must.Get(listener.Accept())
			listener.Close()
			server.ServeConn(far)
		}()
		dialer := Dialer{Credential: must.Get(authority.Issue(pki.Node, "client"))}
		conn := must.Have(dialer.Dial(t.Context(), listener.Addr().String(), testTarget))(t)
		far.deaf.Store(true)
		ctx, abandon := context.WithCancel(t.Context())
		go func() {
			<-far.swallowed
			abandon()
		}()
		_, _ = conn.Call(ctx, 1, nil, nil)
		end(conn)
		if err := <-far.ended; !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("when %s, the server reads %v", name, err)
		}
	}
}
