package rpc

import (
	"context"
	"fmt"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

// Typed messages nest at most 32 deep. A string may hold any bytes, as in Go.
var (
	encoding = must.Get(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	decoding = must.Get(cbor.DecOptions{
		MaxNestedLevels: 32, MaxArrayElements: 1 << 22, MaxMapPairs: 1 << 22, UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode())
)

const noOperation = "the service has no operation %d"

// Op is an operation's number within its service, together with the types of its
// messages. They travel as CBOR with field names, so builds may differ.
type Op[Req, Resp any] uint16

// LackedBy reports whether err is the answer of a server that does not have the operation.
// It goes by the text, which is all that released servers give.
func (o Op[Req, Resp]) LackedBy(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), fmt.Sprintf(noOperation, o))
}

// Call is Conn.Call with typed messages.
func (o Op[Req, Resp]) Call(ctx context.Context, conn *Conn, req Req) (Resp, error) {
	var resp Resp
	request, err := encoding.Marshal(req)
	if err != nil {
		return resp, outcome.Refused("encode %T: %w", req, err)
	}
	reply, err := conn.Call(ctx, uint16(o), request, nil)
	if err != nil {
		return resp, err
	}
	if err := decoding.Unmarshal(reply, &resp); err != nil {
		return resp, outcome.Unknown("decode %T: %w", resp, err)
	}
	return resp, nil
}

// CallOnce is Call on a connection of its own.
func (o Op[Req, Resp]) CallOnce(ctx context.Context, dialer *Dialer, address string, target Target, req Req) (resp Resp, _ error) {
	conn, err := dialer.Dial(ctx, address, target)
	if err != nil {
		return resp, err
	}
	defer conn.Close()
	return o.Call(ctx, conn, req)
}

// CallPooled is Call on a pool's connection to address.
func (o Op[Req, Resp]) CallPooled(ctx context.Context, pool *Pool, address string, req Req) (resp Resp, _ error) {
	conn, err := pool.Get(ctx, address)
	if err != nil {
		return resp, err
	}
	return o.Call(ctx, conn, req)
}

// Open is Conn.Open with a typed request.
func (o Op[Req, Resp]) Open(ctx context.Context, conn *Conn, req Req) (*Stream, error) {
	request, err := encoding.Marshal(req)
	if err != nil {
		return nil, outcome.Refused("encode %T: %w", req, err)
	}
	return conn.Open(ctx, uint16(o), request)
}

// Handle makes mux serve the operation.
func (o Op[Req, Resp]) Handle(mux *Mux, serve func(context.Context, Req) (Resp, error)) {
	mux.Handle(uint16(o), func(ctx context.Context, _ uint16, request, _ []byte) ([]byte, error) {
		var req Req
		if err := decoding.Unmarshal(request, &req); err != nil {
			return nil, outcome.Refused("decode %T: %w", req, err)
		}
		resp, err := serve(ctx, req)
		if err != nil {
			return nil, err
		}
		return encoding.Marshal(resp)
	})
}

// Mux picks a handler by operation. It must be filled before it serves.
type Mux struct{ handlers map[uint16]Handler }

// NewMux returns a Mux without operations.
func NewMux() *Mux { return &Mux{handlers: map[uint16]Handler{}} }

// Handle adds an operation with untyped messages.
func (m *Mux) Handle(op uint16, handler Handler) {
	if m.handlers[op] != nil {
		panic(fmt.Sprintf("rpc: operation %d has two handlers", op))
	}
	m.handlers[op] = handler
}

// Serve is a Handler. It refuses an operation that it does not know.
func (m *Mux) Serve(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	handler := m.handlers[op]
	if handler == nil {
		return nil, outcome.Refused(noOperation, op)
	}
	return handler(ctx, op, request, reply)
}

// Only returns a handler that serves the operations that are allowed, and fails the others with denial.
func (m *Mux) Only(allowed func(op uint16) bool, denial error) Handler {
	return func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
		if !allowed(op) {
			return nil, denial
		}
		return m.Serve(ctx, op, request, reply)
	}
}

// Accept suits Server.Handle, for a service that treats all connections alike.
func (m *Mux) Accept(context.Context, Peer) Handler { return m.Serve }
