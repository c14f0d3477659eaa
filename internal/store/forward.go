package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A follower forwards the calls of clients that cannot reach its leader. That serves
// them whichever of them are cut off, and in whichever direction, and takes no election.
// It costs them a round trip, so a leader that gets most of its calls that way hands over.

const (
	// A leader hands over once most calls have come through followers in each of handOverAfter
	// seconds. Clients take up to three to find it again after a short cut or a restart.
	handOverAfter = 4
	// It then does not do so again for handOverPause, since the next may be no better placed.
	handOverPause = time.Minute
)

var errNoLeader = outcome.Refused("this server follows no leader that it could forward to")

type forwarder struct {
	group replicated
	pool  *rpc.Pool
	// leaders has a connection for each kv.ShardID that callers have named, which names it in turn, so the leader
	// checks a forwarded call as it does any other. Each ends at a member of this server's own group, which led when it was last asked.
	leaders sync.Map

	sent, received, handOvers atomic.Int64
	lately                    atomic.Bool // it has received some in the last second
}

// offer lets mux's callers have the given operations forwarded. The leader takes
// them for a store server's, so each must be one that those callers may use.
func (f *forwarder) offer(mux *rpc.Mux, ops ...uint16) {
	for _, op := range ops {
		mux.Handle(op|kv.ToLeader, f.forward)
	}
}

// await is kv.OpTestify at the leader.
func (f *forwarder) await(ctx context.Context, told kv.Testimony) (d kv.Description, err error) {
	if f.group == nil {
		return d, errNoLeader
	}
	status := f.group.Status()
	if status.Leader == "" || status.Leader == status.Address {
		return d, errNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, awaitFor/2)
	defer cancel()
	conn, err := f.pool.GetFor(ctx, status.Leader, rpc.GroupOf(ctx))
	if err == nil {
		d, err = kv.OpTestify.Call(ctx, conn, told)
	}
	if err != nil {
		return d, refusal(err)
	}
	if d.Group != status.Group {
		conn.Close() // The next one looks the leader's name up again.
		return d, errNoLeader
	}
	// The calls that wait for a former leader end, and their clients send them again.
	if old, had := f.leaders.Swap(rpc.GroupOf(ctx), conn); had && old != conn {
		old.(*rpc.Conn).Close()
	}
	return d, nil
}

// leader returns the connection that forwards the calls of ctx's caller, or nil.
func (f *forwarder) leader(ctx context.Context) *rpc.Conn {
	found, _ := f.leaders.Load(rpc.GroupOf(ctx))
	conn, _ := found.(*rpc.Conn)
	return conn
}

// inspect is kv.OpInspect at the leader.
func (f *forwarder) inspect(ctx context.Context, none struct{}) (kv.Inspection, error) {
	if _, err := f.await(ctx, kv.Testimony{}); err != nil {
		return kv.Inspection{}, err
	}
	return manage.OpInspect.Call(ctx, f.leader(ctx), none)
}

func (f *forwarder) forward(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	conn := f.leader(ctx)
	if conn == nil {
		return nil, errNoLeader
	}
	if op &^= kv.ToLeader; op == kv.OpGet || op == kv.OpSwap {
		op |= kv.FromFollower
	}
	f.sent.Add(1)
	return conn.Call(ctx, op, request, reply)
}

// runHandOvers has this server stop leading when most clients cannot reach it.
func (s *server) runHandOvers(ctx context.Context) {
	f := &s.forwarder
	count := func() (forwarded, all int64) {
		return f.received.Load(), s.read.operations.Load() + s.written.operations.Load() + s.guessed.Load()
	}
	var pausedUntil time.Time
	for seconds := 0; f.group != nil; {
		forwardedBefore, allBefore := count()
		if !sleep.For(ctx, time.Second) {
			return
		}
		forwarded, all := count()
		forwarded, all = forwarded-forwardedBefore, all-allBefore
		f.lately.Store(forwarded > 0)
		if seconds++; 2*forwarded <= all {
			seconds = 0
		}
		if seconds >= handOverAfter && time.Now().After(pausedUntil) && f.group.Resign() {
			s.log.Warn("handing over the lead, since most clients reach this server only through a follower", "forwarded", forwarded, "operations", all)
			f.handOvers.Add(1)
			pausedUntil = time.Now().Add(handOverPause)
		}
	}
}
