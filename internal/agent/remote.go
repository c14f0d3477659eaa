package agent

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// leastRoom is the smallest buffer for a call and its reply. MostRoom bounds the buffers that are taken by
// guess, since each call holds them for as long as it waits or runs.
const leastRoom, mostRoom = 4 << 10, 256 << 10

// bufferSizeHint is the size with which a method's buffers start, since a buffer that has to
// grow is not taken from the pool. It is that of the smaller of the last two messages,
// so that one large one does not make each call of a burst hold as much.
type bufferSizeHint struct{ last, size atomic.Int32 }

func (r *bufferSizeHint) note(message []byte) {
	size := int32(min(len(message)+len(message)/16, mostRoom))
	if last := r.last.Load(); size != last || size != r.size.Load() {
		r.last.Store(size)
		r.size.Store(min(size, last))
	}
}

func callRemote[A, R any](c *callState, b *decl.Bound[A, R], key string, arg A) (result R, err error) {
	to := &c.scope.agent.methods[c.site.Method]
	request := buffer.Get(max(leastRoom, int(to.request.size.Load())))
	defer request.Free()
	if request.B, err = c.appendHeader(request.B); err != nil {
		return result, err
	}
	headerSize := len(request.B)
	if request.B, err = b.Arg.Append(request.B, &arg); err != nil {
		return result, travel.Copy(b.BadArg(err), c.scope)
	}
	sent, room := request.B, request // a small reply follows the request in its buffer
	to.request.note(sent)
	if expected := int(to.reply.size.Load()); expected > cap(sent)-len(sent) || len(sent) > leastRoom {
		room = buffer.Get(expected)
		defer room.Free()
	}
	reply, err := c.exchange(sent, room, b.Key != nil, key)
	if err != nil {
		return result, err
	}
	to.reply.note(reply)
	c.site.Edge.SampleBytes(len(sent) - headerSize + len(reply))
	if err := b.Result.Decode(reply, &result); err != nil {
		return result, travel.Copy(b.BadResult(err), c.scope)
	}
	return result, nil
}

func (c *callState) appendHeader(buf []byte) (_ []byte, err error) {
	s, e := c.scope, c.scope.versionState()
	h := header{
		route: c.site.Node.Route.Index, method: int(c.site.Method), version: e.version, cut: e.cut.Load(),
		depth: c.depth, chain: s.request.chain, deadline: rpc.Stamp(s.parent.Deadline()), instant: s.agent.instants.Instant(),
		metadata: s.metadata, span: s.metadata.encodedSpan(), requestID: s.request.failures.id, timed: c.cleanup.timed != nil,
	}
	h.holding = s.holding()
	if s.txn != nil {
		h.txn, err = c.departTransaction()
	}
	return h.append(buf), err
}

// exchange counts and sends a call that leaves the process, and returns its encoded result.
func (c *callState) exchange(request []byte, room *buffer.Buffer, keyed bool, key string) ([]byte, error) {
	site, waits := c.site, &c.from.at.Node.Waits
	site.Edge.CountRemote()
	target := route.Target{Route: site.Node.Route.Index, Method: int(site.Method), Module: int(site.Module), Keyed: keyed, Key: key}
	target.ForTask = target.Route == control.NoRoute && c.scope.metadata.all()[attemptKey] != ""
	target.Independent = c.scope.independentOf(target.Module)
	c.scope.request.begin()
	defer c.scope.request.end() // Only once an unknown outcome is noted may the call cease to count.
	waits.Add(1)
	result, peer, err := c.scope.send(target, request, room, c.cleanup.timed)
	waits.Add(-1)
	if err != nil {
		return nil, c.noteFailed(c.scope.note(err), true, peer)
	}
	return result, nil
}

// send makes a call in another process, and appends the reply to room. It returns the
// encoded result, or the call's error, and then the machine that gave no answer, if one did not.
func (s *scope) send(target route.Target, request []byte, room *buffer.Buffer, timed *timing.Span) (_ []byte, peer string, _ error) {
	a, ctx := s.agent, rpc.QueueAs(s.context(), s.request.origin)
	size := len(room.B)
	err := a.config.Router.Do(ctx, target, func(conn rpc.Coalescing, _ bool) error {
		if !a.lease.valid() { // the router may have waited
			return errNoLease
		}
		filled, err := s.callOn(ctx, conn, request, room.B[:size])
		if err == nil {
			room.B = filled
		}
		return err
	})
	if err != nil {
		if errors.Is(err, outcome.ErrRefused) {
			timed.Undelivered()
			err = s.request.explainClosing(err)
		}
		return nil, route.MachineOf(err), outcome.Timed(s.explain(err))
	}
	reply := room.B[size:]
	if len(reply) < replyEndSize {
		return nil, "", outcome.Unknown("the reply was cut short")
	}
	body, flags := reply[:len(reply)-replyEndSize], reply[len(reply)-1]
	a.instants.Witness(kv.Instant(binary.LittleEndian.Uint64(reply[len(body):])))
	if timed != nil {
		var ok bool
		if body, ok = timed.CutFrom(body); !ok {
			return nil, "", outcome.Unknown("the reply's times were malformed")
		}
	}
	if s.txn != nil {
		if body, err = s.txn.CutReport(body, s); err != nil {
			return nil, "", err
		}
	}
	if flags&replySawUnknown != 0 {
		s.request.SawUnknown()
	}
	if flags&replyLeftRunning != 0 {
		s.request.leftRunning.Store(true)
	}
	if flags&replyRanAway != 0 {
		s.request.ranAway.Store(true)
		a.recursions.halt(s.request.chain.tree)
	}
	if flags&replyUndeclared != 0 {
		s.request.failUndeclared(errUndeclaredElsewhere)
	}
	if flags&replyError == 0 {
		return body, "", nil
	}
	theirs, err := travel.Decode(body, s)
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
