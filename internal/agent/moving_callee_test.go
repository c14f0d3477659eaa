package agent_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/state"
)

// arrivingPeer is a router whose one peer is awaited until it arrives.
type arrivingPeer struct {
	conn    *rpc.Conn
	arrives time.Time
}

func (*arrivingPeer) Owns(int, string) bool { return false }

func (p *arrivingPeer) Do(ctx context.Context, _ route.Target, send func(rpc.Coalescing, bool) error) error {
	if !sleep.For(ctx, time.Until(p.arrives)) {
		return route.ErrAwaited
	}
	return send(rpc.Coalescing{Conn: p.conn}, true)
}

func TestATransactionOutlastsTheMoveOfAModuleThatItCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, modules := memory.New(), []placewell.Module{module(inner, write, placewell.MaxReplicas(1))}
		callee, server := start(t, store, modules...), new(rpc.Server)
		callee.run(stage(control.Alone), 0)
		server.Handle(route.Service, nil, func(context.Context, rpc.Peer) rpc.Handler { return callee.Serve })
		near, far := net.Pipe()
		go server.ServeConn(far)
		defer server.Close()
		peer := &arrivingPeer{conn: must.Have(new(rpc.Dialer).Connect(t.Context(), near, rpc.Target{Service: route.Service}))(t)}
		defer peer.conn.Close()
		caller := startWithRouter(t, store, peer, modules)
		caller.run(stage(control.Alone))
		must.Pass(t, state.Atomically(caller.ctx, call))

		peer.arrives = time.Now().Add(2 * kv.MaxTxnTime)
		knownbug.Expect(t, "transaction-aborts-while-its-callee-moves", state.Atomically(caller.ctx, call))
		time.Sleep(time.Minute)
	})
}
