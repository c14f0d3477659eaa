package kv

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/outcome"
	"github.com/placewell/placewell/internal/transport/field"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A node's client is a proxy for the clients of its processes, so a machine has one
// link to each shard, which outlives versions. Like a follower, it sends each call on
// once and unchanged. So a process may turn to a connection of its own at any time,
// and send a write again there.

// proxyService names the protocol between a process's client and its node's.
const proxyService = "store-proxy/1"

// opResolve returns once the proxy has a path to a shard, or after resolveFor. The other operations
// are OpGet, OpSwap and OpList, whose requests follow the encoding of the destination that it gave.
const opResolve = rpc.Op[destination, resolution](17)

const resolveFor = 250 * time.Millisecond

// A destination names a shard, and the history of it that a call is meant for.
type destination struct {
	Generation uint64
	Shard      int
	// Breaks is the proxy's count, as in history.
	Breaks uint64
}

type resolution struct {
	Destination destination
	Description Description
	// Problem, in place of those, says why the proxy has found no path yet.
	Problem string
}

func (d destination) append(buf []byte) []byte {
	return field.AppendUints(buf, d.Generation, uint64(d.Shard), d.Breaks)
}

var errNoPath = outcome.Refused("the node is looking for the shard's serving member")

// ServeProxy offers the client's links to the clients of this machine's other processes.
func (c *Client) ServeProxy(server *rpc.Server) {
	mux := rpc.NewMux()
	opResolve.Handle(mux, c.resolve)
	for _, op := range []uint16{OpGet, OpSwap, OpList} {
		mux.Handle(op, c.forward)
	}
	server.Handle(proxyService, nil, mux.Accept)
}

func (c *Client) linkTo(d destination) (*link, error) {
	r := c.routes.Load()
	if d.Generation != r.Generation() || d.Shard < 0 || d.Shard >= len(r.links) {
		return nil, outcome.Refused("the node's map has no shard %d of store %d", d.Shard, d.Generation)
	}
	return r.links[d.Shard], nil
}

func (c *Client) resolve(ctx context.Context, d destination) (resolution, error) {
	l, err := c.linkTo(d)
	if err != nil {
		return resolution{}, err
	}
	if l.path.Load() == nil {
		sleep.AtMost(ctx, resolveFor, l.search())
	}
	p := l.path.Load()
	if p == nil {
		return resolution{Problem: l.lastProblem().Error()}, nil
	}
	d.Breaks = p.breaks
	return resolution{Destination: d, Description: p.description}, nil
}

func (c *Client) forward(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	in := field.Read(request)
	d := destination{in.Uint(), in.Int(MaxShards), in.Uint()}
	l, err := c.linkTo(d)
	if in.Failed() || err != nil {
		return nil, outcome.Refused("the node knows no such shard")
	}
	if err := l.enter(&attempts{ctx: ctx, closed: c.ctx}); err != nil {
		return nil, err
	}
	defer l.leave()
	p := l.path.Load()
	if p == nil || p.breaks != d.Breaks {
		return nil, errNoPath
	}
	reply, err = p.Call(ctx, op, in.Rest(), reply)
	l.noteOutcome(ctx, p, err)
	return reply, err
}
