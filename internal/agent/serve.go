package agent

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/agent/host"
	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/agent/traffic"
	"github.com/placewell/placewell/internal/agent/travel"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/relay"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Serve is the rpc.Handler of a process's service. It returns a refusal only for
// work that it did not start: a method's own error goes inside the reply.
func (a *Agent) Serve(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	switch op {
	case opCall:
		return a.serveCall(ctx, request, reply, nil)
	case relay.Op:
		return a.serveRequest(ctx, request, reply, nil)
	case ledger.PutOp:
		return ledger.ServePut(ctx, a.config.Store, request, reply, a.putAgain)
	case opSampledCall, relay.SampledOp:
		return a.serveSampled(ctx, op, request, reply)
	case opCopyCall, relay.CopyOp:
		return a.serveCopy(ctx, op, request, reply)
	}
	return nil, outcome.Refused("a process has no operation %d", op)
}

func (a *Agent) serveCall(ctx context.Context, request, reply []byte, undo *scratch.Undo) ([]byte, error) {
	program := a.config.Program
	h, arg, err := parseHeader(request, &program.Description)
	if err != nil {
		return nil, outcome.Refused("%w", err)
	}
	rpc.KeepDeadline(ctx, h.deadline)
	a.instants.Witness(h.instant)
	e := a.enter(h.version, h.cut)
	if e == nil {
		return nil, outcome.Refused("this process has not heard of version %d", h.version)
	}
	var joined *txn.Scope
	if h.txn != nil {
		if joined, err = a.join(ctx, h.txn); err != nil {
			return nil, err
		}
	}
	if stream := rpc.StreamOf(ctx); stream != nil && h.metadata != nil && a.scratch() == nil { // Only the calls of a task or a copy have one.
		h.metadata.tally = &callersTally{stream: stream}
	}
	m := &a.methods[h.method]
	var span spans.Span
	if h.span != "" && program.Tracer != nil {
		span = program.Tracer.Serve(a.work(e, m.name, m.module), h.span)
		h.metadata = h.metadata.in(span)
	}
	reply = rpc.RoomFor(ctx, reply, int(m.reply.size.Load()))
	var result []byte
	var served *frame
	edge := a.graph.Route(h.route).Entry(h.method)
	a.noteDeadline(ctx, edge.To)
	end, err := a.admit(ctx, e, edge, h.depth, m.name, func(f *frame, replica *host.Replica) (err error) {
		r := f.scope.request
		served, f.scope.metadata, f.scope.txn = f, h.metadata.noting(undo), joined
		setID(&r.failures, h.requestID)
		if joined != nil {
			defer joined.Occupy(f).Restore()
		}
		if h.timed {
			f.scope.timed = timing.Start(m.module)
		}
		r.recursive = h.chain.enter(h.method) || h.depth > surelyRecursive
		r.chain = h.chain
		if r.recursive {
			a.recursions.arrive(h.chain.tree)
			defer a.recursions.leave(h.chain.tree, 0)
		}
		result, err = m.binding.Serve(f, replica.Value, arg, reply, &edge.To.Errors)
		return err
	})
	if span != nil {
		endCall(span, cmp.Or(err, end.err))
	}
	if end.late != nil {
		// The caller has the same deadline, but its timer may not have fired yet.
		end.err = abandoned(m.name, end.late)
	}
	a.recordCall(served, end)
	a.workload.noteServed()
	var flags byte
	switch {
	case err != nil:
		return nil, a.locate(err)
	case end.lapsed:
		return nil, a.locate(outcome.Unknown("the process lost its lease while it ran %s", m.name))
	case end.err != nil:
		result, flags = travel.Append(reply, a.location(), end.err), replyError
	}
	if served.scope.request.unknown.Load() {
		flags |= replySawUnknown
	} else if end.unknown {
		flags |= replyLeftRunning
	}
	if end.ranAway {
		flags |= replyRanAway
	}
	if served.scope.request.undeclared.Load() {
		flags |= replyUndeclared
	}
	m.reply.note(result)
	if joined != nil {
		result = joined.AppendReport(result)
	}
	if h.timed {
		result = served.scope.timed.AppendTo(result)
	}
	result = binary.LittleEndian.AppendUint64(result, uint64(a.instants.Instant()))
	result = append(result, flags)
	rpc.RecycleReply(ctx, reply, result)
	return result, nil
}

// locate makes an error that leaves the process name its machine, if the program
// tells causes. A cause then lists every machine that its failure passed through.
func (a *Agent) locate(err error) error {
	if a.location() == "" {
		return err
	}
	return fmt.Errorf("%s%w", a.location(), err)
}

// location is what locate puts before an error's text.
func (a *Agent) location() string {
	if !a.config.Program.Description.TellCauses || a.config.Machine == "" {
		return ""
	}
	return "on " + a.config.Machine + ": "
}

// ending is how admitted work ended.
type ending struct {
	err error
	// unknown is set if a part of the work may have run, or may still be running.
	unknown bool
	// lapsed is set if the work outlived the lease, so that it must not answer.
	lapsed bool
	// late is set if its caller's context had ended before it did.
	late error
	// ranAway is set if a recursion within the work passed a bound.
	ranAway bool
}

// mustTake reports whether a call runs in spite of a refusal that is only advice.
func mustTake(ctx context.Context, edge *traffic.Edge) bool {
	switch room := int(edge.To.Room.Load()); {
	case room == 0:
		return false
	case edge.UnderWay() < room:
		return true
	case rpc.Declinable(ctx):
		return false
	}
	edge.To.Insisted.Store(true)
	return true
}

// admit runs work that enters the process along edge, or else returns a refusal.
func (a *Agent) admit(ctx context.Context, e *versionState, edge *traffic.Edge, depth int, what string, work func(*frame, *host.Replica) error) (end ending, _ error) {
	if !a.lease.valid() {
		return ending{}, errNoLease
	}
	if refusal := edge.To.Refusal.Load(); refusal != nil && !mustTake(ctx, edge) && !edge.To.Probe.Swap(false) {
		return ending{}, *refusal
	}
	replica := a.host.Replica(edge.To.Module)
	if replica == nil || !replica.Enter() {
		return ending{}, outcome.Refused("module %s does not run in this process", a.moduleName(edge.To.Module))
	}
	defer replica.Leave()
	f := a.arrive(ctx, e, edge.To, depth)
	s := f.scope
	defer s.end()
	s.request.owner, s.request.answers = goroutine.Current(), true
	generation, lasted := edge.Generation(), false
	defer func() {
		if end.late == nil && (lasted || s.own.Err() == nil) {
			if end.err != nil {
				s.request.countError(edge.To)
			}
			edge.Finish(generation)
		} else {
			edge.Abandon(generation)
		}
	}()
	if edge.Count() {
		f = s.metered(f.at, depth)
		defer f.meter.Stop()
	}
	err := f.guard(what, func() error { return work(f, replica) })
	if s.txn != nil {
		s.closeTransaction()
	}
	// The scope ends first, so that nothing that heeds it can begin once the calls have been counted.
	late := ctx.Err()
	lasted = s.own.Err() == nil
	if s.txn != nil {
		s.request.excuseTheRest()
	}
	s.end()
	s.request.finish()
	return ending{
		err:     err,
		late:    late,
		unknown: s.request.inDoubt(),
		ranAway: s.request.ranAway.Load(),
		lapsed:  !a.lease.valid() || s.lease.Err() != nil,
	}, nil
}
