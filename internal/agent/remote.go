package agent

import (
	"errors"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/route"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// bufferSizeHint is the size with which a method's buffers start, since a buffer that has to
// grow is not taken from the pool. It is that of the smaller of the last two messages,
// so that one large one does not make each call of a burst hold as much.
type bufferSizeHint struct{ last, size atomic.Int32 }

func (r *bufferSizeHint) get() *buffer.Buffer { return buffer.Get(max(4<<10, int(r.size.Load()))) }

func (r *bufferSizeHint) free(b *buffer.Buffer) {
	r.note(b.B)
	b.Free()
}

func (r *bufferSizeHint) note(message []byte) {
	size := int32(len(message) + len(message)/16)
	if last := r.last.Load(); size != last || size != r.size.Load() {
		r.last.Store(size)
		r.size.Store(min(size, last))
	}
}

func callRemote[A, R any](c *callState, b *decl.Bound[A, R], key string, arg A) (zero R, _ error) {
	s, to, edge := c.scope, c.to, c.edge
	values := struct { // one allocation for both
		arg    A
		result R
	}{arg: arg}
	request, reply := to.request.get(), to.reply.get()
	defer to.request.free(request)
	defer to.reply.free(reply)

	e := s.versionState()
	h := header{
		route: edge.To.Route.Index, method: to.index, version: e.version, cut: e.cut.Load(),
		depth: c.depth, chain: s.request.chain, deadline: rpc.Stamp(s.parent.Deadline()),
		metadata: s.metadata, span: s.metadata.encodedSpan(), requestID: s.request.failures.id, timed: c.cleanup.timed != nil,
	}
	request.B = h.append(request.B)
	headerSize := len(request.B)
	var err error
	if request.B, err = b.Arg.Append(request.B, &values.arg); err != nil {
		return zero, b.BadArg(err)
	}
	edge.CountRemote()
	target := route.Target{Route: h.route, Method: to.index, Module: to.module, Keyed: b.Key != nil, Key: key}
	c.from.Waits.Add(1)
	result, peer, err := s.send(target, request.B, reply, c.cleanup.timed)
	c.from.Waits.Add(-1)
	if err != nil {
		return zero, c.noteFailed(s.note(err), true, peer)
	}
	edge.SampleBytes(len(request.B) - headerSize + len(result))
	if err := b.Result.Decode(result, &values.result); err != nil {
		return zero, b.BadResult(err)
	}
	return values.result, nil
}

// send makes a call in another process. It returns the encoded result, which lies
// in reply, or the call's error, and then the machine that gave no answer, if one did not.
func (s *scope) send(target route.Target, request []byte, reply *buffer.Buffer, timed *timing.Span) (_ []byte, peer string, _ error) {
	a, ctx := s.agent, s.context()
	s.request.calls.Add(1)
	defer s.request.calls.Add(-1)
	err := a.config.Router.Do(ctx, target, func(conn rpc.Coalescing, _ bool) error {
		if !a.lease.valid() { // the router may have waited
			return errNoLease
		}
		answer, err := conn.Call(ctx, opCall, request, reply.B[:0])
		if err == nil {
			reply.B = answer
		}
		return err
	})
	if err != nil {
		if errors.Is(err, outcome.ErrRefused) {
			timed.Undelivered()
		}
		return nil, route.MachineOf(err), s.explain(err)
	}
	if len(reply.B) == 0 {
		return nil, "", outcome.Unknown("the reply was empty")
	}
	body, flags := reply.B[:len(reply.B)-1], reply.B[len(reply.B)-1]
	if timed != nil {
		var ok bool
		if body, ok = timed.CutFrom(body); !ok {
			return nil, "", outcome.Unknown("the reply's times were malformed")
		}
	}
	if flags&replySawUnknown != 0 {
		s.request.SawUnknown()
	}
	if flags&replyRanAway != 0 {
		s.request.ranAway.Store(true)
		a.recursions.halt(s.request.chain.tree)
	}
	if flags&replyError == 0 {
		return body, "", nil
	}
	theirs, err := travel.Decode(body)
	if err != nil {
		return nil, "", outcome.Unknown("%w", err)
	}
	return nil, "", theirs
}

// explain gives a failure of the transport the meaning that it has for a local call.
func (s *scope) explain(err error) error {
	refused, late := errors.Is(err, outcome.ErrRefused), s.context().Err()
	switch {
	case late == nil || errors.Is(err, late):
	case refused:
		return errors.Join(err, late)
	default:
		return outcome.Unknown("%w", late)
	}
	if !refused && !errors.Is(err, outcome.ErrUnknown) {
		return outcome.Unknown("%w", err)
	}
	return err
}
