package relay

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"
)

// tunnelLinger is how long a tunnel stays open once its handler has returned and its client
// has stopped sending. A handler that forgets to close it must not hold its version.
const tunnelLinger = 3 * time.Second

// tunnel is a hijacked connection. The handler has the far ends of two pipes, which give it
// deadlines and let the client's direction end first. Two goroutines join them to the stream.
type tunnel struct {
	in, out net.Conn
	// drained is closed when nothing more comes from the client, and done when nothing more goes to it.
	drained, done chan struct{}
}

func (t *tunnel) close() {
	t.in.Close()
	t.out.Close()
}

// wait is called when the handler has returned.
func (t *tunnel) wait() {
	select {
	case <-t.drained:
		defer time.AfterFunc(tunnelLinger, t.close).Stop()
	case <-t.done:
	}
	<-t.done
}

// Hijack takes over the client's connection. The handler must either have called
// WriteHeader, or begin by writing a response's head.
func (x *Exchange) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	switch {
	case x.err != nil:
		return nil, nil, x.err
	case x.request.atomic:
		return nil, nil, errAtomicUpgrade
	case !x.http1 || x.body != nil || x.Streaming():
		return nil, nil, fmt.Errorf("%w: only HTTP/1 with nothing streamed yet can be hijacked", http.ErrNotSupported)
	}
	t := &tunnel{drained: make(chan struct{}), done: make(chan struct{})}
	remote, _ := netip.ParseAddrPort(x.request.RemoteAddr) // empty, unless it is TCP's
	conn := &hijacked{local: x.request.gatewayAddr(), remote: net.TCPAddrFromAddrPort(remote)}
	t.in, conn.in = net.Pipe()
	t.out, conn.out = net.Pipe()
	x.tunnel, x.err = t, http.ErrHijacked
	x.beginStreaming()
	x.inputOpen.Store(true)
	head := slices.Clone(x.pending.B[:x.headSize])
	stop := context.AfterFunc(x.ctx, func() {
		if x.interrupted.Load() { // the client may still be reading
			context.AfterFunc(x.call, t.close)
		} else {
			t.close()
		}
	})
	go func() {
		defer close(t.done)
		defer stop()
		defer t.close()
		x.splice(t, head)
	}()
	return conn, bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn)), nil
}

// splice runs until the handler closes, or the client is lost. The gateway must add to the
// head, so one that the handler writes by itself is parsed.
func (x *Exchange) splice(t *tunnel, head []byte) {
	from := bufio.NewReader(t.out) // larger reads bypass its buffer
	if len(head) == 0 {
		response, err := http.ReadResponse(from, nil) //nolint:bodyclose // the body is the rest of the tunnel
		if err != nil {
			return
		}
		if response.TransferEncoding != nil {
			response.Header["Transfer-Encoding"] = response.TransferEncoding
		}
		if response.Close && response.StatusCode != http.StatusSwitchingProtocols { // ReadResponse has taken the header out.
			response.Header.Set("Connection", "close")
		}
		head = appendHead(nil, response.StatusCode, response.Header)
	}
	if x.send(appendChunk(nil, chunkUpgrade, head), nil) != nil {
		return
	}
	go func() {
		_, _ = x.receive(t.in.Write) // the handler sees any failure as the end
		t.in.Close()
		close(t.drained)
		x.inputEnded()
	}()
	_ = sendData(from, x.narrow, x.send) // and so does the client
}

// hijacked is the handler's end of a tunnel.
type hijacked struct {
	in, out       net.Conn
	local, remote net.Addr
}

func (c *hijacked) Read(p []byte) (int, error)  { return c.in.Read(p) }
func (c *hijacked) Write(p []byte) (int, error) { return c.out.Write(p) }
func (c *hijacked) LocalAddr() net.Addr         { return c.local }
func (c *hijacked) RemoteAddr() net.Addr        { return c.remote }

func (c *hijacked) Close() error {
	c.in.Close()
	return c.out.Close()
}

func (c *hijacked) SetDeadline(at time.Time) error {
	_ = c.SetReadDeadline(at)
	return c.SetWriteDeadline(at)
}

// SetReadDeadline cannot fail. A pipe's does once its other end is closed, when no read would wait.
func (c *hijacked) SetReadDeadline(at time.Time) error {
	_ = c.in.SetReadDeadline(at)
	return nil
}

func (c *hijacked) SetWriteDeadline(at time.Time) error { return c.out.SetWriteDeadline(at) }
