// Package tunnel reaches the leading manager through one that follows it, for a
// node or an operator that has no direct path. The follower only copies bytes, and
// TLS runs from end to end. So the leader knows who calls, every service works as it
// does directly, and to a lease a tunnel is only a slower network.
package tunnel

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// opOpen is a stream to the given address. It is part of the managers' services for nodes and operators.
const opOpen = rpc.Op[string, struct{}](102)

const (
	dialTimeout = time.Second
	// mostTunnels bounds what one manager carries. It is one for each machine of the largest fleet.
	mostTunnels = 20_000
	// copyBytes is small because most tunnels carry only a node's leases and statuses.
	copyBytes = 4 << 10
)

// Server is a manager's end of the tunnels that it carries.
type Server struct {
	Dialer *rpc.Dialer
	// Leader returns the manager that this one follows, or "". Nothing else may be reached.
	Leader func() string

	open atomic.Int64
}

// Opens reports whether an operation opens a tunnel.
func Opens(op uint16) bool { return op == uint16(opOpen) }

// Handle lets the callers of a service open tunnels.
func (s *Server) Handle(mux *rpc.Mux) {
	opOpen.Handle(mux, func(ctx context.Context, address string) (struct{}, error) { return struct{}{}, s.carry(ctx, address) })
}

func (s *Server) carry(ctx context.Context, address string) error {
	stream := rpc.StreamOf(ctx)
	defer s.open.Add(-1)
	switch open := s.open.Add(1); {
	case stream == nil:
		return outcome.Refused("a tunnel must be opened as a stream")
	case address == "" || address != s.Leader():
		return outcome.Refused("this manager does not follow %q", address)
	case open > mostTunnels:
		return outcome.Refused("this manager carries %d tunnels, which is the limit", mostTunnels)
	}
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	leader, err := s.Dialer.Reach(dialling, address)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { leader.Close() })()
	// One byte tells the caller that the leader has been reached.
	if _, err = stream.Write([]byte{0}); err != nil {
		leader.Close()
		return err
	}
	join(stream, leader)
	return nil
}

// Dial returns a connection to the leader at address, by way of the manager at the
// other end of carrier. Only the opening is bound to ctx. Every error is a refusal.
func Dial(ctx context.Context, carrier *rpc.Conn, address string) (net.Conn, error) {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, end)()
	stream, err := opOpen.Open(life, carrier, address)
	if err == nil {
		if _, err = io.ReadFull(stream, make([]byte, 1)); err != nil {
			stream.Close()
		}
	}
	if err != nil {
		end()
		return nil, outcome.Refused("no tunnel to %s: %v", address, err)
	}
	// The pipe adds the deadlines that a stream lacks.
	near, far := net.Pipe()
	go func() {
		defer stream.Close()
		defer end()
		join(stream, far)
	}()
	return conn{near, remote(address), end}, nil
}

// join copies both ways until either direction ends, and closes link. The caller must then end the stream.
func join(stream io.ReadWriter, link net.Conn) {
	defer link.Close()
	go func() {
		defer link.Close()
		pour(link, stream)
	}()
	pour(stream, link)
}

// pour hides the ends' own ways to copy, which would ignore the buffer.
func pour(to io.Writer, from io.Reader) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, copyBytes)) // the connection's user sees it end
}

// conn must not pass for a pipe, which package rpc would trust without TLS.
type conn struct {
	net.Conn
	address remote
	end     context.CancelFunc
}

func (c conn) LocalAddr() net.Addr  { return remote("") }
func (c conn) RemoteAddr() net.Addr { return c.address }

// Close also ends a write that waits for a carrier that is silent.
func (c conn) Close() error {
	c.end()
	return c.Conn.Close()
}

type remote string

func (remote) Network() string  { return "tunnel" }
func (r remote) String() string { return string(r) }
