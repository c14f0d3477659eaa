package relay

import (
	"context"
	"io"
	"net/netip"

	"github.com/placewell/placewell/internal/transport/header"
)

// The operations with which a new version is tried on copies of requests. A process of v0.8.0 has neither.
const (
	// SampledOp is Op for a real request that is to be copied. The reply has a last suffix, which says what its writes replaced.
	SampledOp uint16 = 2
	// CopyOp runs a copy. Its stream is for the copy's store, so the request and the answer must each be in one piece.
	CopyOp uint16 = 3
)

// ParseRequest returns what the client sent of a request that Append has encoded with its body, and without wildcards.
func ParseRequest(encoded []byte) (Request, error) {
	h := new(received)
	if _, _, err := h.decode(encoded); err != nil {
		return Request{}, err
	}
	var local netip.AddrPort
	_ = local.UnmarshalBinary([]byte(h.localAddr)) // leaves it empty
	body, err := io.ReadAll(h.Body)
	return Request{HTTP: &h.Request, Header: header.Of(h.Header, nil), Local: local, Body: body}, err
}

// ServeCopy is Serve for a call of CopyOp. The whole answer is held back as if the route were Atomic, and an interim one is dropped.
func ServeCopy(ctx context.Context, request, reply []byte, run Runner) ([]byte, error) {
	return Serve(ctx, request, reply, func(ctx context.Context, x *Exchange) (Result, error) {
		x.request.atomic = true
		x.stream = noStream{}
		return run(ctx, x)
	})
}

// noStream is empty, and drops what it is written.
type noStream struct{}

func (noStream) Swap([]byte) ([]byte, error)  { return nil, io.EOF }
func (noStream) WriteAfter(_, _ []byte) error { return nil }
