package agent

import (
	"cmp"
	"context"
	"errors"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A real request that is to be copied notes what its writes replace. Each reply carries those notes back, as its last suffix.

// opSampledCall is opCall for a part of such a request.
const opSampledCall = 19

// noting returns md with an undo, if that is not nil.
func (md *metadata) noting(undo *scratch.Undo) *metadata {
	if undo == nil {
		return md
	}
	with := *cmp.Or(md, new(metadata))
	with.undo = undo
	return &with
}

func (md *metadata) undoLog() *scratch.Undo {
	if md == nil {
		return nil
	}
	return md.undo
}

// serveSampled is Serve for relay.SampledOp and opSampledCall.
func (a *Agent) serveSampled(ctx context.Context, op uint16, request, reply []byte) (_ []byte, err error) {
	undo := new(scratch.Undo)
	if op == opSampledCall {
		reply, err = a.serveCall(ctx, request, reply, undo)
	} else {
		reply, err = a.serveRequest(ctx, request, reply, undo)
	}
	if err != nil {
		return nil, err
	}
	return field.EndSuffix(undo.Append(reply), len(reply)), nil
}

// serveRequest runs a real request. Undo is nil unless that is to be copied.
func (a *Agent) serveRequest(ctx context.Context, request, reply []byte, undo *scratch.Undo) ([]byte, error) {
	rpc.KeepDeadline(ctx, 0)
	return ledger.Serve(ctx, a.config.Store, request, reply, func(ctx context.Context, x *relay.Exchange) (relay.Result, error) {
		return a.serveHTTP(ctx, x, undo)
	})
}

// callSampled is conn.Call for a part of a request that is to be copied.
func callSampled(ctx context.Context, conn rpc.Coalescing, request, reply []byte, undo *scratch.Undo) ([]byte, error) {
	began := undo.Len()
	reply, err := conn.Call(ctx, opSampledCall, request, reply)
	if err != nil {
		if !errors.Is(err, outcome.ErrRefused) {
			undo.Lose()
		}
		return nil, err
	}
	reply, notes, ok := field.CutSuffix(reply)
	if !ok {
		undo.Lose()
		return nil, outcome.Unknown("the reply was cut short")
	}
	undo.Merge(notes, began)
	return reply, nil
}
